#include "backup/input.h"

#include <fcntl.h>

#include <deque>

#include "base/try.h"
#include "ownership/shards.h"

namespace fhv::backup {
namespace {

constexpr std::uint64_t kBatchBytes = kMiB;
constexpr std::size_t kMaxBatchExtentCount = 256;
constexpr std::size_t kMaxBatchItemCount = 1024;
constexpr std::size_t kMaxWriteCount = 64;
// Bounds the index changes of one mutation.
constexpr std::uint64_t kMaxPunchLength = 256 * kMiB;

// Removes a prefix of `extents` that lies in one shard and fits one mutation. Precondition: it is not empty.
ShardBatch take_batch(const VolumeProperties& root, std::span<StreamExtent>& extents) {
  ShardBatch batch{find_shard_range(root, extents.front().offset, 1).index};
  for (std::uint64_t punch_length = 0; !extents.empty() && punch_length < kMaxPunchLength;) {
    StreamExtent& extent = extents.front();
    const bool is_hole = extent.data.empty();
    const ShardRange range =
        find_shard_range(root, extent.offset, is_hole ? std::min(extent.length, kMaxPunchLength) : extent.length);
    if (range.index != batch.shard_index) break;
    batch.operations.push_back({.type = is_hole ? Operation::Type::punch_extent : Operation::Type::write_extent,
                                .offset = range.offset,
                                .length = range.length});
    if (is_hole) {
      punch_length += range.length;
    } else {
      batch.payload.push_back(extent.data.slice(0, range.length));
      extent.data = extent.data.slice(range.length);
    }
    extent.offset += range.length;
    extent.length -= range.length;
    if (extent.length == 0) extents = extents.subspan(1);
  }
  return batch;
}

// The same for a file tree, whose root takes all writes.
ShardBatch take_tree_batch(std::span<StreamExtent>& extents) {
  using Type = Operation::Type;
  ShardBatch batch;
  for (StreamExtent& extent : std::exchange(extents, {})) {
    const bool is_removal = extent.data.empty();
    if (extent.key.empty()) {
      batch.operations.push_back(
          {is_removal ? Type::punch_extent : Type::write_extent, {}, extent.inode, extent.offset, extent.length});
      if (!is_removal) batch.payload.push_back(std::move(extent.data));
    } else {
      batch.record_bytes += extent.key.size() + extent.data.size();
      batch.operations.push_back({.type = is_removal ? Type::delete_key : Type::put_key,
                                  .key = std::move(extent.key),
                                  .data = std::move(extent.data)});
    }
  }
  return batch;
}

}  // namespace

StreamInput::StreamInput(int descriptor, StreamObserver observer)
    : reader_(descriptor), observer_(std::move(observer)) {
  enlarge_pipe(descriptor);
}

Task<Result<StreamHeader>> StreamInput::read_header() {
  Result<StreamHeader> header = co_await run_on_worker([this] { return decoder_.read_header(); });
  is_bucket_ = header && header->kind == VolumeKind::bucket;
  if (header && header->kind == VolumeKind::file)
    tree_validator_.emplace(header->id_bound, header->base.has_value(), draw_random());
  co_return header;
}

Task<Status> StreamInput::verify_ahead(std::uint64_t byte_count) {
  // Unlike /tmp, /var/tmp is seldom in memory.
  const char* variable = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
  const std::string directory = variable != nullptr && *variable != '\0' ? variable : "/var/tmp";
  temporary_file_ = UniqueDescriptor(::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!temporary_file_) co_return make_system_error(errno, fmt::format("create a temporary file in {}", directory));
  const StreamDecoder initial_decoder = decoder_;
  const std::optional<file::TreeValidator> initial_validator = tree_validator_;
  is_recording_ = true;
  while (!has_ended_ && recorded_bytes_ < byte_count) {
    if (is_bucket_) {
      FHV_TRY(co_return, co_await run_on_worker([this] { return read_items(); }));
    } else {
      FHV_TRY(co_return, co_await run_on_worker([this] { return read_extents(); }));
    }
  }
  is_recording_ = has_ended_ = false;
  decoder_ = initial_decoder;
  tree_validator_ = initial_validator;
  temporary_reader_ = BufferedReader(temporary_file_.get());
  if (::lseek(temporary_file_.get(), 0, SEEK_SET) != 0) co_return make_system_error(errno, "rewind the temporary file");
  co_return Status();
}

Task<Status> StreamInput::copy_extents(const VolumeProperties& root, std::size_t window_bytes, BatchWriter write_batch,
                                       std::optional<StreamExtent> final_extent) {
  std::deque<std::pair<Future<Status>, std::size_t>> writes;  // Each with its size.
  std::size_t writing_bytes = 0;
  TaskScope scope;
  while (!has_ended_) {
    FHV_TRY_VALUE(co_return, extents, co_await run_on_worker([this] { return read_extents(); }));
    if (has_ended_ && final_extent) extents.push_back(*final_extent);
    const bool is_tree = root.kind == VolumeKind::file;
    if (is_tree) observer_(copied_bytes_, 0);
    if (!is_tree && !extents.empty()) observer_(extents.back().offset + extents.back().length, root.size_bytes);
    for (std::span<StreamExtent> rest = extents; !rest.empty(); writing_bytes += writes.back().second) {
      for (; writing_bytes >= window_bytes || writes.size() >= kMaxWriteCount; writes.pop_front()) {
        FHV_TRY(co_return, co_await writes.front().first);
        writing_bytes -= writes.front().second;
      }
      ShardBatch batch = is_tree ? take_tree_batch(rest) : take_batch(root, rest);
      const std::size_t size = get_total_size(batch.payload) + batch.record_bytes;
      copied_bytes_ += size;
      writes.emplace_back(start_task(scope, write_batch(std::move(batch))), size);
    }
  }
  for (const auto& [result, size] : writes) {
    FHV_TRY(co_return, co_await result);
  }
  co_return Status();
}

Task<Result<std::vector<BucketItem>>> StreamInput::read_bucket_items() {
  FHV_TRY_VALUE(co_return, items, co_await run_on_worker([this] { return read_items(); }));
  for (const BucketItem& item : items) copied_bytes_ += get_item_size(item);
  observer_(copied_bytes_, 0);
  co_return std::move(items);
}

// The decoder repeats the same reads, so none spans the end of the temporary file.
Result<Bytes> StreamInput::read_bytes(std::size_t length) {
  if (!is_recording_ && recorded_bytes_ > 0) {
    recorded_bytes_ -= length;
    return temporary_reader_.read_bytes(length);
  }
  Result<Bytes> bytes = reader_.read_bytes(length);
  if (!bytes || !is_recording_) return bytes;
  recorded_bytes_ += bytes->size();
  if (Status written = write_fully(temporary_file_.get(), {&*bytes, 1}); !written)
    return make_error(written.error().code, "{}, in a temporary file; $TMPDIR selects its directory",
                      written.error().message);
  return bytes;
}

Result<std::vector<StreamExtent>> StreamInput::read_extents() {
  std::vector<StreamExtent> extents;
  for (std::uint64_t size = 0; !has_ended_ && size < kBatchBytes && extents.size() < kMaxBatchExtentCount;) {
    FHV_TRY_VALUE(return, extent, decoder_.read_extent());
    if (tree_validator_) FHV_TRY(return, check_tree_extent(extent));
    has_ended_ = !extent;
    if (extent) size += extents.emplace_back(std::move(*extent)).data.size();
  }
  return extents;
}

Status StreamInput::check_tree_extent(const std::optional<StreamExtent>& extent) {
  if (!extent) return tree_validator_->check_references();
  if (!extent->key.empty()) return tree_validator_->check_record(extent->key, extent->data);
  if (extent->data.empty()) return {};
  return tree_validator_->check_written_range({extent->inode, extent->offset, extent->length});
}

Result<std::vector<BucketItem>> StreamInput::read_items() {
  std::vector<BucketItem> items;
  for (std::uint64_t size = 0; !has_ended_ && size < kBatchBytes && items.size() < kMaxBatchItemCount;) {
    FHV_TRY_VALUE(return, item, decoder_.read_item());
    has_ended_ = !item;
    if (item) size += get_item_size(items.emplace_back(std::move(*item)));
  }
  return items;
}

}  // namespace fhv::backup
