#include "backup/bucket_writer.h"

#include <deque>

#include "base/codec.h"
#include "base/try.h"
#include "io/future.h"
#include "ownership/shards.h"

namespace fhv::backup {
namespace {

using namespace bucket;

// One mutation takes the owner's event loop about as long as a DeleteObjects.
constexpr std::size_t kMaxBatchChangeCount = kMaxDeleteCount;
constexpr std::size_t kMaxBatchBytes = 256 * kKiB;

// Where the bytes of an object or a part go.
struct Destination {
  std::uint32_t shard = 0;
  std::uint64_t object = 0;
  std::uint64_t offset = 0;
};

// Unlike co_await, it leaves the value to other readers.
template <typename T>
Task<Result<T>> copy_result(Future<Result<T>> future) {
  co_await future.wait_until(Instant::max());
  co_return future.get_value();
}

template <typename T>
Task<Status> await_success(Future<Result<T>> future) {
  FHV_TRY(co_return, co_await copy_result(std::move(future)));
  co_return Status();
}

// No command waits for more than the replies that it needs, so the writes of many objects overlap.
class BucketWriter {
 public:
  BucketWriter(BucketTarget& target, WriteWindow window, bool bypasses_governance)
      : target_(target), window_(window), bypasses_governance_(bypasses_governance) {}

  Task<Status> add_change(VersionChange change) {
    const std::uint32_t range = target_.find_range(change.version.key);
    if (range != range_) FHV_TRY(co_return, co_await send_batch());
    range_ = range;
    const bool needs_blob_id = change.needs_blob_id();
    if (change.has_chunks()) {
      std::ranges::copy_if(compute_blob_layout(change), std::back_inserter(segments_),
                           [](const Segment& segment) { return segment.length != 0; });
    }
    batch_bytes_ += change.version.key.size() + change.data.size() + change.part_digests.size();
    for (const Header& header : change.version.attributes.headers) batch_bytes_ += header.value.size();
    batch_.push_back(std::move(change));
    if (needs_blob_id || batch_.size() >= kMaxBatchChangeCount || batch_bytes_ >= kMaxBatchBytes)
      FHV_TRY(co_return, co_await send_batch());
    co_return Status();
  }

  // The chunk continues the latest change.
  Task<Status> add_chunk(Bytes data) {
    const std::size_t size = data.size();
    if (segments_.empty() || size > segments_.front().length - segment_position_)
      co_return make_error(ErrorCode::corrupt, "a chunk of {} bytes belongs to no object", size);
    FHV_TRY(co_return, co_await wait_for_window());
    if (segment_position_ == 0) destination_ = start_task(scope_, choose_destination(range_, blob_, segments_.front()));
    track_write(write_chunk(destination_, segment_position_, std::move(data)), size);
    segment_position_ += size;
    if (segment_position_ == segments_.front().length) {
      segments_.pop_front();
      segment_position_ = 0;
    }
    co_return Status();
  }

  Task<Status> finish_writes() {
    if (!segments_.empty()) co_return make_error(ErrorCode::corrupt, "an object lacks some of its chunks");
    FHV_TRY(co_return, co_await send_batch());
    for (const auto& [result, size] : writes_) FHV_TRY(co_return, co_await result);
    co_return Status();
  }

 private:
  template <typename Command>
  Task<Result<typename Command::Reply>> execute_command(std::uint32_t shard, Command command, Bytes data = {}) {
    FHV_TRY_VALUE(co_return, reply, co_await target_.execute_command(shard, std::move(command), std::move(data)));
    co_return decode<typename Command::Reply>(reply);
  }

  Task<Status> wait_for_window() {
    while (!writes_.empty() && (writing_bytes_ >= window_.byte_count || writes_.size() >= window_.command_count ||
                                writes_.front().first.is_ready())) {
      FHV_TRY(co_return, co_await writes_.front().first);
      writing_bytes_ -= writes_.front().second;
      writes_.pop_front();
    }
    co_return Status();
  }

  void track_write(Task<Status> write, std::size_t size) {
    writes_.emplace_back(start_task(scope_, std::move(write)), size);
    writing_bytes_ += size;
  }

  Task<Status> send_batch() {
    if (batch_.empty()) co_return Status();
    FHV_TRY(co_return, co_await wait_for_window());
    ImportVersions command{std::exchange(batch_, {}), {get_unix_milliseconds(), bypasses_governance_}};
    blob_ = start_task(scope_, execute_command(range_, std::move(command)));
    track_write(await_success(blob_), std::exchange(batch_bytes_, 0));
    co_return Status();
  }

  Task<Result<Destination>> choose_destination(std::uint32_t range, Future<Result<BlobId>> blob, Segment segment) {
    FHV_TRY_VALUE(co_return, id, co_await copy_result(std::move(blob)));
    const Destination local{range, id, segment.offset};
    if (segment.length <= kMaxRootOnlySize || !target_.has_data_shards()) co_return local;
    FHV_TRY_VALUE(co_return, assigned, co_await execute_command(0, ImportAssignment{segment.length}));
    if (!assigned) co_return local;
    const ImportLocation location{{id, segment.offset, segment.length}, *assigned};
    FHV_TRY(co_return, co_await execute_command(range, location));
    const ImportShardBlob creation{assigned->id, segment.length};
    FHV_TRY_VALUE(co_return, object, co_await execute_command(assigned->shard, creation));
    co_return Destination{assigned->shard, object};
  }

  Task<Status> write_chunk(Future<Result<Destination>> chosen, std::uint64_t position, Bytes data) {
    FHV_TRY_VALUE(co_return, destination, co_await copy_result(std::move(chosen)));
    const ImportChunk command{destination.object, destination.offset + position};
    FHV_TRY(co_return, co_await execute_command(destination.shard, command, std::move(data)));
    co_return Status();
  }

  BucketTarget& target_;
  const WriteWindow window_;
  const bool bypasses_governance_;
  std::uint32_t range_ = 0;  // Of the latest change.
  std::vector<VersionChange> batch_;
  std::size_t batch_bytes_ = 0;
  Future<Result<BlobId>> blob_;   // The reply to the latest batch.
  std::deque<Segment> segments_;  // Of that blob, which still lack chunks.
  std::uint64_t segment_position_ = 0;
  Future<Result<Destination>> destination_;
  std::deque<std::pair<Future<Status>, std::size_t>> writes_;  // Each with its size.
  std::size_t writing_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace

Task<Status> write_bucket_items(BucketSource source, BucketTarget& target, WriteWindow window,
                                bool bypasses_governance) {
  for (BucketWriter writer(target, window, bypasses_governance);;) {
    FHV_TRY_VALUE(co_return, items, co_await source());
    if (items.empty()) co_return co_await writer.finish_writes();
    for (BucketItem& item : items) {
      VersionChange* change = std::get_if<VersionChange>(&item);
      FHV_TRY(co_return, co_await (change != nullptr ? writer.add_change(std::move(*change))
                                                     : writer.add_chunk(std::move(std::get<Bytes>(item)))));
    }
  }
}

std::uint32_t count_needed_data_shards(const VolumeProperties& properties, std::uint64_t large_object_bytes) {
  const std::uint64_t shard_size = get_shard_size(properties);
  if (properties.is_kept_whole || large_object_bytes <= (has_range_shards(properties) ? 0 : shard_size)) return 0;
  // Range shards need indexes too.
  return static_cast<std::uint32_t>(
      std::min<std::uint64_t>((large_object_bytes - 1) / shard_size + 1, kMaxShardCount / 2));
}

}  // namespace fhv::backup
