#pragma once

#include <variant>

#include "store/frame.h"
#include "store/store.h"

namespace fhv::store {

// In a record, a write_extent operation has `length` instead of `data`. The data of a record's operations is stored
// contiguously: after the record for an append, and in the bulk stream for a merge.

struct AppendRecord {
  VolumeId volume;
  Mutation mutation;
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
// Has no effect. Its frames prove that the earlier ones were durable, which exposes later damage to them (F23).
struct MarkerRecord {};

// Part of the stored format: append only.
using LogRecord = std::variant<AppendRecord, ApplyRecord, TruncateRecord, SkipRecord, GapsRecord, HorizonRecord,
                               MergeRecord, DropRecord, MetadataRecord, MarkerRecord>;

// Precedes each encoded record. A zero byte in place of `tag` starts padding up to the next block.
struct [[gnu::packed]] RecordHeader {
  static constexpr std::uint8_t kTag = 1;
  std::uint8_t tag = kTag;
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
