#include "client/shard_reclaimer.h"

#include "base/try.h"

namespace fhv::bucket {
namespace {

constexpr Duration kPassInterval = 500ms;

// Yields the further releases of the same shard.
Task<Result<Releases>> free_batch(const BucketRange& range, const Releases& releases, const StepObserver& observer) {
  observer.report_step("released");
  FHV_TRY_VALUE(co_return, shard, co_await open_bucket_shard(*range.root, releases.shard));
  FHV_TRY(co_return, co_await free_shard_blobs(*shard, releases.ids));
  observer.report_step("freed");
  FHV_TRY(co_return, co_await report_shard_usage(*range.root, *shard));
  FHV_TRY(co_return, co_await execute_operation(*range.volume, ConfirmReleases{releases}));
  FHV_TRY_VALUE(co_return, next, co_await execute_operation(*range.volume, ListReleases{releases.shard}));
  co_return next.reply.shard == releases.shard ? std::move(next.reply) : Releases{releases.shard};
}

}  // namespace

Task<Status> report_shard_usage(VolumeClient& root, VolumeClient& shard) {
  if (!has_range_shards(root.get_configuration().properties) || !is_data_shard(shard.get_configuration().properties))
    co_return Status();
  FHV_TRY_VALUE(co_return, info, co_await run_operation(shard, GetBucket{}));
  const ReportShardUsage report{get_shard_index(shard.get_configuration().properties), info.used_bytes};
  FHV_TRY(co_return, co_await run_operation(root, report));
  co_return Status();
}

Task<Status> free_shard_blobs(VolumeClient& shard, std::vector<ShardBlobId> ids) {
  for (auto first = ids.begin(); first != ids.end();) {
    const auto last = first + std::min<std::ptrdiff_t>(ids.end() - first, kMaxReleaseCount);
    auto freed = co_await execute_operation(shard, FreeShardBlobs{{first, last}});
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
      if (running_.emplace(id, listed->reply.shard).second)
        scope_.spawn(free_releases(range, std::move(listed->reply)));
    }
    co_await sleep_for(kPassInterval);
  }
  running_.erase({id, kMaxShardCount});
}

Task<> ShardReclaimer::free_releases(BucketRange range, Releases releases) {
  while (!releases.ids.empty()) {
    Result<Releases> next = co_await free_batch(range, releases, observer_);
    if (!next) break;
    releases = std::move(*next);
  }
  running_.erase({range.get_id(), releases.shard});
}

}  // namespace fhv::bucket
