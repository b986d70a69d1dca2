#pragma once

// The backup stream of a disk or a file tree (docs/internals/formats.md): a header, extents in ascending order, and an
// end record. The checksum of each record covers all bytes before it, so a stream is valid only whole and in order.
// This file performs no I/O.

#include <functional>
#include <optional>
#include <string>

#include "base/error.h"
#include "ownership/configuration.h"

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
  VolumeKind kind = VolumeKind::block;  // For a file tree, `size_bytes` is the quota.
  std::uint64_t id_bound = 0;           // Of a file tree, as in snapshot::TreeChanges.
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

// Each call appends the next part of one stream to `output`.
class StreamEncoder {
 public:
  void append_header(ByteChain& output, const StreamHeader& header);
  // Precondition: `extent` is not empty, and starts at or after the end of the previous one.
  void append_extent(ByteChain& output, StreamExtent extent);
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

 private:
  struct Record;
  Result<Record> read_record();
  Result<StreamExtent> parse_tree_record(const Record& record, std::uint64_t start);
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
};

}  // namespace fhv::backup
