#pragma once

// A file tree's data shards (R29, R30). One holds blobs: immutable runs of bytes that the root's remote extents refer
// to by address. An address is never used again, and a range of a blob is freed by punching it.
//
// A clone's data shard starts with all blobs of its source's, also those that the clone's snapshot does not refer to.
// It serves none of these inherited blobs until the clone's first sweep has freed the latter.
//
// The commands are alternatives of snapshot::Command, and part of the wire format: append only.

#include "volume/snapshot/access.h"
#include "volume/transaction.h"

namespace fhv::file {

// Part of the stored format. An address is the shard's index, the sequence of the blob's mutation there, and the offset
// in the blob. The last two are the offset in the shard's object 0.
inline constexpr std::uint64_t kMaxBlobSize = 4 * kMiB;
inline constexpr std::uint64_t kShardOffsetLimit = 1ULL << 48;

inline std::uint64_t make_address(std::uint32_t shard_index, std::uint64_t offset) {
  return shard_index * kShardOffsetLimit + offset;
}
inline std::uint32_t get_address_shard(std::uint64_t address) {
  return static_cast<std::uint32_t>(address / kShardOffsetLimit);
}
inline std::uint64_t get_address_offset(std::uint64_t address) { return address % kShardOffsetLimit; }

inline bool is_data_shard(const VolumeProperties& properties) {
  return properties.kind == VolumeKind::file && properties.parent;
}
inline bool has_data_shards(const VolumeProperties& properties) {
  return properties.kind == VolumeKind::file && !properties.shard_groups.empty();
}

// In the root. Its value is the encoded end offset of the last blob in that shard to which the root has referred.
std::string make_blob_end_key(std::uint32_t shard_index);

struct BlobRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};
inline constexpr std::size_t kMaxBlobRangeCount = 256;  // In one command.

struct DataShardStatus {
  Sequence sequence = 0;  // It covers every blob that was acknowledged before the request.
  std::uint64_t allocated_bytes = 0;
  std::uint64_t free_bytes = 0;  // Of its copies' nodes.
  bool has_unused_addresses = false;
  bool has_inherited_blobs = false;
};

// `min_offset` is the value of the root's make_blob_end_key. A shard that has lost writes could reuse those addresses.
struct DescribeDataShard {
  static constexpr snapshot::Access kAccess = snapshot::Access::administrator_read;
  using Reply = DataShardStatus;
  std::uint64_t min_offset = 0;
};

// Stores IoRequest::data. Fails with `no_space` unless the shard has unused addresses.
struct AppendBlob {
  static constexpr snapshot::Access kAccess = snapshot::Access::administrator_write;
  using Reply = std::uint64_t;  // The blob's offset.
  std::uint64_t min_offset = 0;
};

// IoReply::data has one element per range, unless the reply is false: a byte of them is then freed or lost.
// Fails with `busy` while the shard has inherited blobs.
struct ReadBlobRanges {
  static constexpr snapshot::Access kAccess = snapshot::Access::tenant_read;
  using Reply = bool;
  std::vector<BlobRange> ranges;
};

// Returns the first allocated ranges from `start` on, and none only at the end. The last one can be empty.
struct ListBlobRanges {
  static constexpr snapshot::Access kAccess = snapshot::Access::administrator_read;
  using Reply = std::vector<BlobRange>;
  std::uint64_t start = 0;
};

struct FreeBlobRanges {
  static constexpr snapshot::Access kAccess = snapshot::Access::administrator_write;
  using Reply = std::uint64_t;  // The sum of the lengths.
  std::vector<BlobRange> ranges;
  bool adopts_inherited_blobs = false;  // The root refers to all that remains of them.
};

// Precondition: is_data_shard holds for the transaction's volume.
Result<DataShardStatus> run_command(Transaction& transaction, const DescribeDataShard& command);
Result<std::uint64_t> run_command(Transaction& transaction, const AppendBlob& command, const Bytes& data);
Result<bool> run_command(Transaction& transaction, const ReadBlobRanges& command);
Result<std::vector<BlobRange>> run_command(Transaction& transaction, const ListBlobRanges& command);
Result<std::uint64_t> run_command(Transaction& transaction, const FreeBlobRanges& command);

template <typename Command>
inline constexpr bool kIsDataShardCommand =
    std::is_same_v<Command, DescribeDataShard> || std::is_same_v<Command, AppendBlob> ||
    std::is_same_v<Command, ReadBlobRanges> || std::is_same_v<Command, ListBlobRanges> ||
    std::is_same_v<Command, FreeBlobRanges>;

}  // namespace fhv::file
