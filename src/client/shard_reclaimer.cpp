#include "client/shard_reclaimer.h"

#include "base/try.h"
#include "io/task_pool.h"

namespace fhv::bucket {
namespace {

constexpr Duration kPassInterval = 500ms;

Task<Status> free_batches(const BucketRange& range, std::uint32_t shard_index, const StepObserver& observer) {
  FHV_TRY_VALUE(co_return, shard, co_await open_bucket_shard(*range.root, shard_index));
  FHV_TRY_VALUE(co_return, last_restore, co_await fetch_last_restore(*shard));
  while (true) {
    FHV_TRY_VALUE(co_return, releases, co_await run_operation(*range.volume, ListReleases{shard_index}));
    if (releases.ids.empty() || releases.shard != shard_index) co_return Status();
    observer.report_step("released");
    FHV_TRY(co_return, co_await free_shard_blobs(*shard, releases.ids, last_restore));
    observer.report_step("freed");
    FHV_TRY(co_return, co_await report_freed_blobs(*range.root, *shard));
    FHV_TRY(co_return, co_await run_operation(*range.volume, ConfirmReleases{releases}));
  }
}

Task<Status> refresh_shard(VolumeClient& root, std::uint32_t index, bool& has_found_room) {
  FHV_TRY_VALUE(co_return, shard, co_await open_bucket_shard(root, index));
  FHV_TRY_VALUE(co_return, has_room, co_await report_shard_usage(root, *shard));
  has_found_room |= has_room;
  co_return Status();
}

Task<Status> refresh_shards(VolumeClient& root, bool& has_found_room) {
  std::vector<Task<Status>> refreshes;
  ListRetainingShards command;
  do {
    FHV_TRY_VALUE(co_return, page, co_await run_operation(root, command));
    for (const std::uint32_t index : page.shards) refreshes.push_back(refresh_shard(root, index, has_found_room));
    command.first_shard = page.next_shard;
  } while (command.first_shard != 0);
  co_return co_await await_first_failure(std::move(refreshes), kMaxConcurrentShardCount);
}

Task<Result<bool>> send_usage(VolumeClient& root, VolumeClient& shard, const BucketInfo& info) {
  const ReportShardUsage report{get_shard_index(shard.get_configuration().properties), info.used_bytes,
                                info.snapshot_bytes};
  FHV_TRY_VALUE(co_return, reply, co_await run_operation(root, report));
  co_return reply.has_room;
}

}  // namespace

Task<Result<bool>> report_shard_usage(VolumeClient& root, VolumeClient& shard) {
  FHV_TRY_VALUE(co_return, info, co_await run_operation(shard, GetBucket{}));
  co_return co_await send_usage(root, shard, info);
}

Task<Status> report_freed_blobs(VolumeClient& root, VolumeClient& shard) {
  if (!is_data_shard(shard.get_configuration().properties)) co_return Status();
  FHV_TRY_VALUE(co_return, info, co_await run_operation(shard, GetBucket{}));
  // Otherwise the root's own count is right.
  if (has_range_shards(root.get_configuration().properties) || info.snapshot_bytes != 0)
    FHV_TRY(co_return, co_await send_usage(root, shard, info));
  co_return Status();
}

Task<bool> refresh_retaining_shards(VolumeClient& root, Duration timeout) {
  bool has_found_room = false;
  std::ignore = co_await await_with_timeout(refresh_shards(root, has_found_room), timeout);
  co_return has_found_room;
}

Task<Result<std::uint64_t>> fetch_last_restore(VolumeClient& shard) {
  FHV_TRY_VALUE(co_return, info, co_await run_operation(shard, GetBucket{}));
  co_return info.last_restore;
}

Task<Status> free_shard_blobs(VolumeClient& shard, std::vector<ShardBlobId> ids, std::uint64_t last_restore) {
  for (auto first = ids.begin(); first != ids.end();) {
    const auto last = first + std::min<std::ptrdiff_t>(ids.end() - first, kMaxReleaseCount);
    auto freed = co_await execute_operation(shard, FreeShardBlobs{{first, last}, last_restore});
    if (freed && freed->outcome == Outcome::restored) {
      co_return make_error(ErrorCode::busy, "shard '{}' was restored from a snapshot meanwhile",
                           get_display_name(shard.get_configuration().properties));
    }
    // A range also reports the blobs of its own keys, which can last for days.
    while (freed && (is_data_shard(shard.get_configuration().properties) ? freed->reclaim_delay_ms.has_value()
                                                                         : freed->reclaim_delay_ms == 0)) {
      co_await sleep_for(std::min<Duration>(std::chrono::milliseconds(*freed->reclaim_delay_ms), kPassInterval));
      freed = co_await execute_operation(shard, ReclaimSpace{});
    }
    FHV_TRY(co_return, freed);
    first = last;
  }
  co_return Status();
}

Task<Status> free_all_releases(BucketRange range) {
  const StepObserver observer;
  for (ListReleases command;;) {
    FHV_TRY_VALUE(co_return, releases, co_await run_operation(*range.volume, command));
    if (releases.ids.empty()) co_return Status();
    FHV_TRY(co_return, co_await free_batches(range, releases.shard, observer));
    command.first_shard = releases.shard + 1;
  }
}

void ShardReclaimer::start_reclamation(const BucketRange& range) {
  notified_ranges_.insert(range.get_id());
  if (running_.emplace(range.get_id(), kMaxShardCount).second) scope_.spawn(dispatch_releases(range));
}

Task<> ShardReclaimer::dispatch_releases(BucketRange range) {
  const VolumeId id = range.get_id();
  while (notified_ranges_.erase(id) != 0) {
    for (std::uint32_t first_shard = 0;;) {
      auto listed = co_await execute_operation(*range.volume, ListReleases{first_shard});
      // A pass that finds work is followed by another, which repeats what has failed.
      if (listed ? !listed->reply.ids.empty() : is_retryable(listed.error())) notified_ranges_.insert(id);
      if (!listed || listed->reply.ids.empty()) break;
      first_shard = listed->reply.shard + 1;
      if (running_.emplace(id, listed->reply.shard).second) scope_.spawn(free_releases(range, listed->reply.shard));
    }
    co_await sleep_for(kPassInterval);
  }
  running_.erase({id, kMaxShardCount});
}

Task<> ShardReclaimer::free_releases(BucketRange range, std::uint32_t shard_index) {
  std::ignore = co_await free_batches(range, shard_index, observer_);
  running_.erase({range.get_id(), shard_index});
}

}  // namespace fhv::bucket
