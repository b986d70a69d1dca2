#include "gateway/s3/expiry_scan.h"

#include "base/try.h"
#include "client/routed_volume.h"
#include "fleet/volumes.h"
#include "io/task_pool.h"

namespace fhv::s3 {
namespace {

constexpr Duration kFirstScanDelay = 1min;
constexpr Duration kScanInterval = 1h;
constexpr std::size_t kConcurrentBucketCount = 8;

struct Scan {
  Gateway& gateway;
  RoutingContext routing{gateway.transport};
};

// The gateway's client would search the fleet for each bucket and keep its handle, so it opens only those that have
// work.
Task<Status> check_bucket(Scan& scan, const Configuration& configuration) {
  RoutedVolume probe(scan.routing, {}, configuration);
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor check_range = [&](std::uint32_t index, VolumeClient& probed_range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, state, co_await bucket::execute_operation(probed_range, bucket::GetBucket{}));
    const std::optional<std::uint64_t> lifecycle_delay_ms = state.reply.lifecycle_delay_ms;
    if (!state.reclaim_delay_ms && !state.has_releases && lifecycle_delay_ms.value_or(UINT64_MAX) > kScanInterval / 1ms)
      co_return Status();
    FHV_TRY_VALUE(co_return, root, co_await scan.gateway.client.open_volume_by_id(configuration.volume));
    FHV_TRY_VALUE(co_return, range, co_await bucket::open_bucket_shard(*root, index));
    scan.gateway.reclaimer.observe_result({root, range.get()}, state);
    if (lifecycle_delay_ms) scan.gateway.lifecycle.schedule_pass({root, range.get()}, *lifecycle_delay_ms);
    co_return Status();
  };
  co_return co_await bucket::visit_ranges(probe, check_range);
}

}  // namespace

// An unavailable bucket is left to the next scan.
Task<> run_expiry_scans(Gateway& gateway) {
  Scan scan{gateway};
  for (Duration delay = kFirstScanDelay;; delay = kScanInterval) {
    co_await sleep_for(delay);
    const Result<std::vector<Configuration>> volumes = co_await list_volumes(gateway.transport);
    if (!volumes) continue;
    std::vector<Task<Status>> checks;
    for (const Configuration& volume : *volumes) {
      if (volume.properties.kind == VolumeKind::bucket) checks.push_back(check_bucket(scan, volume));
    }
    std::ignore = co_await await_first_failure(std::move(checks), kConcurrentBucketCount);
  }
}

}  // namespace fhv::s3
