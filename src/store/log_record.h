#pragma once

#include <variant>

#include "store/extent.h"
#include "store/frame.h"
#include "store/store.h"

namespace fhv::store {

// In a record, a write_extent operation has `length` instead of `data`. The data of a record's operations is stored
// contiguously: after the record for an append, and in the bulk stream for a merge.

struct AppendRecord {
  VolumeId volume;
  Mutation mutation;
  WriteChecksums checksums;
};
struct ApplyRecord {
  VolumeId volume;
  Sequence through = 0;
};
struct TruncateRecord {
  VolumeId volume;
  Sequence last_kept = 0;
};
struct SkipRecord {
  VolumeId volume;
  Sequence through = 0;
};
struct GapsRecord {
  VolumeId volume;
  std::vector<Gap> gaps;
};
struct HorizonRecord {
  VolumeId volume;
  Sequence horizon = 0;
};
struct MergeRecord {
  VolumeId volume;
  std::vector<Change> changes;
  Position data_position = 0;
};
struct DropRecord {
  VolumeId volume;
};
struct MetadataRecord {
  std::string key;
  Bytes value;
};
// Has no effect. Its write proves that the earlier ones were durable, and carries the duplicates of their records.
struct MarkerRecord {};
struct RenameRecord {
  VolumeId volume;
  VolumeId target;
};

// Part of the stored format: append only.
using LogRecord = std::variant<AppendRecord, ApplyRecord, TruncateRecord, SkipRecord, GapsRecord, HorizonRecord,
                               MergeRecord, DropRecord, MetadataRecord, MarkerRecord, RenameRecord>;

// Precedes each encoded record. A zero byte in place of `tag` starts padding up to the next block.
struct [[gnu::packed]] RecordHeader {
  static constexpr std::uint8_t kTag = 1, kDuplicatesTag = 2;
  std::uint8_t tag = kTag;
  std::uint32_t encoded_size = 0;
};

// Precedes `record.encoded_size` bytes of duplicates of earlier records. After damage, recovery finds it by the salt.
struct [[gnu::packed]] DuplicateBatchHeader {
  RecordHeader record;
  std::uint64_t salt = 0;
  Position position = 0;  // Of this header.
};

// Precedes each duplicate. The `covered_size` bytes of log before `end` hold no other record, and end with this one and
// its extent data. If `encoded_size` is 0, they hold no record at all.
struct [[gnu::packed]] DuplicateHeader {
  Position end = 0;
  std::uint32_t covered_size = 0;
  std::uint32_t encoded_size = 0;
};

// The extent bytes that `operation` writes, whether it has its data or not.
inline std::uint64_t get_extent_size(const Operation& operation) {
  if (operation.type != Operation::Type::write_extent) return 0;
  return operation.data.empty() ? operation.length : operation.data.size();
}

inline std::uint64_t get_extent_size(const Mutation& mutation) {
  std::uint64_t size = 0;
  for (const Operation& operation : mutation.operations) size += get_extent_size(operation);
  return size;
}

// Converts `operation` to its form in a record, and moves its extent data to `data`.
inline void detach_extent_data(Operation& operation, ByteChain& data) {
  if (operation.type != Operation::Type::write_extent) return;
  operation.length = operation.data.size();
  data.push_back(std::exchange(operation.data, {}));
}

// Reverses detach_extent_data on each operation. `get_data` returns the next operation's data, given its size.
template <typename DataSource>
void attach_extent_data(Mutation& mutation, DataSource get_data) {
  for (Operation& operation : mutation.operations) {
    if (operation.type == Operation::Type::write_extent) operation.data = get_data(std::exchange(operation.length, 0));
  }
}

}  // namespace fhv::store
