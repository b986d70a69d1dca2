#include "gateway/s3/shard_reclaimer.h"

#include "base/try.h"

namespace fhv::s3 {
namespace {

constexpr Duration kPassInterval = 500ms;

// Yields the further releases of the same shard.
Task<Result<bucket::Releases>> free_batch(VolumeClient& root, const bucket::Releases& releases,
                                          const StepObserver& observer) {
  observer.report_step("released");
  FHV_TRY_VALUE(co_return, shard, co_await bucket::open_data_shard(root, releases.shard));
  FHV_TRY(co_return, co_await free_shard_blobs(*shard, releases.ids));
  observer.report_step("freed");
  FHV_TRY(co_return, co_await bucket::execute_operation(root, bucket::ConfirmReleases{releases}));
  FHV_TRY_VALUE(co_return, next, co_await bucket::execute_operation(root, bucket::ListReleases{releases.shard}));
  co_return next.reply.shard == releases.shard ? std::move(next.reply) : bucket::Releases{releases.shard};
}

}  // namespace

Task<Status> free_shard_blobs(VolumeClient& shard, std::vector<bucket::ShardBlobId> ids) {
  for (auto first = ids.begin(); first != ids.end();) {
    const auto last = first + std::min<std::ptrdiff_t>(ids.end() - first, bucket::kMaxReleaseCount);
    auto freed = co_await bucket::execute_operation(shard, bucket::FreeShardBlobs{{first, last}});
    while (freed && freed->reclaim_delay_ms) {
      co_await sleep_for(std::min<Duration>(std::chrono::milliseconds(*freed->reclaim_delay_ms), kPassInterval));
      freed = co_await bucket::execute_operation(shard, bucket::ReclaimSpace{});
    }
    FHV_TRY(co_return, freed);
    first = last;
  }
  co_return Status();
}

void ShardReclaimer::start_reclamation(const std::shared_ptr<VolumeClient>& root) {
  notified_roots_.insert(root->get_configuration().volume);
  if (running_.emplace(root->get_configuration().volume, 0).second) scope_.spawn(dispatch_releases(root));
}

Task<> ShardReclaimer::dispatch_releases(std::shared_ptr<VolumeClient> root) {
  const VolumeId id = root->get_configuration().volume;
  while (notified_roots_.erase(id) != 0) {
    for (std::uint32_t first_shard = 1;;) {
      auto listed = co_await bucket::execute_operation(*root, bucket::ListReleases{first_shard});
      // A pass that finds work is followed by another, which repeats what has failed.
      if (listed ? !listed->reply.ids.empty() : is_retryable(listed.error())) notified_roots_.insert(id);
      if (!listed || listed->reply.ids.empty()) break;
      first_shard = listed->reply.shard + 1;
      if (running_.emplace(id, listed->reply.shard).second) scope_.spawn(free_releases(root, std::move(listed->reply)));
    }
    co_await sleep_for(kPassInterval);
  }
  running_.erase({id, 0});
}

Task<> ShardReclaimer::free_releases(std::shared_ptr<VolumeClient> root, bucket::Releases releases) {
  while (!releases.ids.empty()) {
    Result<bucket::Releases> next = co_await free_batch(*root, releases, observer_);
    if (!next) break;
    releases = std::move(*next);
  }
  running_.erase({root->get_configuration().volume, releases.shard});
}

}  // namespace fhv::s3
