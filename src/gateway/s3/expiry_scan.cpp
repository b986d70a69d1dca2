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
  Transport& transport;
  Client& client;
  bucket::Reclaimer& reclaimer;
  RoutingContext routing{transport};
};

// `client` would search the fleet for each bucket and keep its handle, so it opens only those that have work.
Task<Status> check_bucket(Scan& scan, const Configuration& configuration) {
  RoutedVolume probe(scan.routing, {}, configuration);
  const bucket::RangeVisitor check_range = [&](std::uint32_t index, VolumeClient& probed_range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, state, co_await bucket::execute_operation(probed_range, bucket::GetBucket{}));
    if (!state.reclaim_delay_ms && !state.has_releases) co_return Status();
    FHV_TRY_VALUE(co_return, root, co_await scan.client.open_volume_by_id(configuration.volume));
    FHV_TRY_VALUE(co_return, range, co_await bucket::open_bucket_shard(*root, index));
    scan.reclaimer.observe_result({root, range.get()}, state);
    co_return Status();
  };
  co_return co_await bucket::visit_ranges(probe, check_range);
}

}  // namespace

// An unavailable bucket is left to the next scan.
Task<> run_expiry_scans(Transport& transport, Client& client, bucket::Reclaimer& reclaimer) {
  Scan scan{transport, client, reclaimer};
  for (Duration delay = kFirstScanDelay;; delay = kScanInterval) {
    co_await sleep_for(delay);
    const Result<std::vector<Configuration>> volumes = co_await list_volumes(transport);
    if (!volumes) continue;
    std::vector<Task<Status>> checks;
    for (const Configuration& volume : *volumes) {
      if (volume.properties.kind == VolumeKind::bucket) checks.push_back(check_bucket(scan, volume));
    }
    std::ignore = co_await await_first_failure(std::move(checks), kConcurrentBucketCount);
  }
}

}  // namespace fhv::s3
