#pragma once

// The backup stream of a volume (docs/internals/formats.md): a header, extents or versions in ascending order, and an
// end record. The checksum of each record covers all bytes before it, so a stream is valid only whole and in order.
// This file performs no I/O.

#include <functional>
#include <optional>
#include <string>

#include "base/error.h"
#include "ownership/configuration.h"
#include "volume/bucket/import_commands.h"

namespace fhv::backup {

inline constexpr std::size_t kMaxExtentDataSize = 4 * kMiB;

struct SnapshotLabel {
  std::string name;
  std::uint64_t id = 0;  // The same in every cluster into which the snapshot is imported.
  bool operator==(const SnapshotLabel&) const = default;
};

struct StreamHeader {
  std::string volume_name;
  SnapshotLabel snapshot;
  std::optional<SnapshotLabel> base;  // Absent in a full stream, whose base is a disk of zeros.
  std::uint64_t size_bytes = 0;
  std::uint64_t shard_size = 0;  // As in VolumeProperties.
  std::uint64_t created_unix_ms = 0;
  // As in VolumeProperties, at the time of the export. A stream of version 0.3 or 0.4 has none.
  std::string tenant;
  std::uint64_t iops_limit = 0;
  std::uint64_t bandwidth_limit = 0;
  VolumeKind kind = VolumeKind::block;  // For the other kinds, `size_bytes` is the quota.
  std::uint64_t id_bound = 0;           // Of a file tree, as in snapshot::TreeChanges.
  // Of a bucket. The first is an estimate, from which an import derives the number of data shards.
  std::uint64_t large_object_bytes = 0;
  bucket::ImportSettings bucket_settings;
  bool is_kept_whole = false;  // As in VolumeProperties. A stream of version 0.5 has none.
  bool operator==(const StreamHeader&) const = default;
};

// A range, or one of a file tree's records, that differs from the base. Records precede all ranges.
struct StreamExtent {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  Bytes data;               // `length` bytes, at most kMaxExtentDataSize, or none if the range is deallocated.
  std::uint64_t inode = 0;  // Of a range in a file tree.
  std::string key;          // Of a record, which has no range. `data` is its value, or empty if it is deleted.
  bool operator==(const StreamExtent&) const = default;
};

// A bucket's changes are ordered by ascending key and descending ordinal. One that has_chunks is followed by the bytes
// of each part, in chunks of bucket::kChunkSize and a shorter last one.
using BucketItem = std::variant<bucket::VersionChange, Bytes>;

// Counts the key and the data.
std::size_t get_item_size(const BucketItem& item);

// Each call appends the next part of one stream to `output`.
class StreamEncoder {
 public:
  // Fails if a bucket's settings exceed a record.
  Status append_header(ByteChain& output, const StreamHeader& header);
  // Precondition: `extent` is not empty, and starts at or after the end of the previous one.
  void append_extent(ByteChain& output, StreamExtent extent);
  void append_item(ByteChain& output, const BucketItem& item);
  void append_end(ByteChain& output);

 private:
  std::uint64_t checksum_ = 0;
  std::uint64_t inode_ = 0;
};

// Fails with `corrupt` on any stream that StreamEncoder did not produce, and with `unsupported` on a later version.
class StreamDecoder {
 public:
  // Returns the next `length` bytes, or fewer at the end of the input.
  using ReadFunction = std::function<Result<Bytes>(std::size_t length)>;

  explicit StreamDecoder(ReadFunction read_input) : read_input_(std::move(read_input)) {}

  // Call it first, and once.
  Result<StreamHeader> read_header();
  // Returns nullopt once the stream has proved complete, which includes that no byte follows it.
  Result<std::optional<StreamExtent>> read_extent();
  // The same for the stream of a bucket.
  Result<std::optional<BucketItem>> read_item();

 private:
  struct Record;
  Result<Record> read_record();
  Result<StreamExtent> parse_tree_record(const Record& record, std::uint64_t start);
  Status check_order(const bucket::VersionChange& change, std::uint64_t start);
  Status check_input_end();
  Result<Bytes> read_exactly(std::size_t length);

  ReadFunction read_input_;
  std::uint64_t position_ = 0;  // In the input.
  std::uint64_t checksum_ = 0;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t extent_end_ = 0;
  bool is_tree_ = false;
  bool is_increment_ = false;
  std::string last_key_;
  std::uint64_t inode_ = 0;
  // Of the changes of a bucket's last_key_.
  struct KeyHistory {
    std::uint64_t last_ordinal = 0;
    bool has_version = false;
    bool has_null_version = false;
  } key_history_;
  std::vector<std::uint64_t> unread_part_sizes_;  // The next part is the last element. None is 0.
};

}  // namespace fhv::backup
