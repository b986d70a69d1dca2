#pragma once

#include "backup/descriptor_io.h"
#include "backup/export.h"
#include "backup/stream.h"
#include "io/descriptor.h"
#include "store/store.h"
#include "volume/file/consistency.h"

namespace fhv::backup {

// Extents of one shard, with offsets within it.
struct ShardBatch {
  std::uint32_t shard_index = 0;
  std::vector<Operation> operations;  // Each write_extent has `length` instead of `data`.
  ByteChain payload;                  // Their data, in order.
  std::size_t record_bytes = 0;       // Of the keys and values in `operations`.
};

// Reads and verifies a stream on a worker thread. It needs an EventLoop, and its tasks must not be cancelled.
class StreamInput {
 public:
  StreamInput(int descriptor, StreamObserver observer);
  StreamInput(const StreamInput&) = delete;

  // Call it first, and once.
  Task<Result<StreamHeader>> read_header();
  // Verifies the next `byte_count` bytes, or the rest of a shorter stream, and keeps them in a temporary file for
  // copy_extents. Call it at most once.
  Task<Status> verify_ahead(std::uint64_t byte_count);

  using BatchWriter = std::function<Task<Status>(ShardBatch)>;
  // Passes the extents to `write_batch`, split by the shard map of `root`, with about `window_bytes` in progress.
  // Success means that the stream is complete and every write has succeeded. Call it at most once.
  // `final_extent` follows those of the stream.
  Task<Status> copy_extents(const VolumeProperties& root, std::size_t window_bytes, BatchWriter write_batch,
                            std::optional<StreamExtent> final_extent = std::nullopt);
  // Takes the place of copy_extents for a bucket. Yields none once the stream has proved complete.
  Task<Result<std::vector<BucketItem>>> read_bucket_items();

 private:
  Result<Bytes> read_bytes(std::size_t length);
  Result<std::vector<StreamExtent>> read_extents();
  Status check_tree_extent(const std::optional<StreamExtent>& extent);
  Result<std::vector<BucketItem>> read_items();

  BufferedReader reader_;
  const StreamObserver observer_;
  StreamDecoder decoder_{[this](std::size_t length) { return read_bytes(length); }};
  std::optional<file::TreeValidator> tree_validator_;
  bool is_bucket_ = false;
  bool has_ended_ = false;
  std::uint64_t copied_bytes_ = 0;
  UniqueDescriptor temporary_file_;
  BufferedReader temporary_reader_;
  bool is_recording_ = false;
  std::uint64_t recorded_bytes_ = 0;  // In the temporary file, and not read from there yet.
};

}  // namespace fhv::backup
