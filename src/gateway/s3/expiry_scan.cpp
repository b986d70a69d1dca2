#include "gateway/s3/expiry_scan.h"

#include "base/try.h"
#include "client/routed_volume.h"
#include "fleet/scan.h"
#include "io/task_pool.h"
#include "naming/hint_holders.h"
#include "ownership/shards.h"
#include "protocol/hint_messages.h"

namespace fhv::s3 {
namespace {

constexpr Duration kFirstScanDelay = 1min;
constexpr Duration kScanInterval = 1h;
constexpr Duration kMaxRefusalTime = 500ms;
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

// A scan contacts every node and bucket, so the gateways of a large fleet share theirs. Yields false if another has
// begun within `max_age`, or if every holder is too busy to tell.
Task<bool> claim_scan(Transport& transport, Duration max_age) {
  const ClaimExpiryScanRequest request{static_cast<std::uint32_t>(max_age / 1ms)};
  bool has_timed_out = false;
  for (const std::string& name : HintHolders(transport.list_nodes()).select_by_id({})) {
    const Instant send_time = get_time();
    const Result<ClaimExpiryScanReply> reply = co_await transport.call(name, request);
    if (reply) co_return reply->is_granted;
    if (reply.error().code == ErrorCode::permission_denied) co_return false;  // The scan would be refused too.
    has_timed_out |= get_time() > send_time + kMaxRefusalTime;
  }
  co_return !has_timed_out;
}

}  // namespace

// An unavailable bucket is left to the next scan.
Task<> run_expiry_scans(Gateway& gateway) {
  Scan scan{gateway};
  for (Duration delay = kFirstScanDelay;; delay = kScanInterval) {
    co_await sleep_for(delay);
    // The first scan frees what this gateway's predecessor has left, so any that began since its start will do.
    if (!co_await claim_scan(gateway.transport, std::min(delay, kScanInterval / 2))) continue;
    const FleetView view =
        co_await scan_fleet(gateway.transport, {.includes_residual = false, .selects_buckets = true});
    std::vector<Task<Status>> checks;
    for (const VolumeView* volume : list_live_volumes(view)) {
      const VolumeProperties& properties = volume->configuration.properties;
      if (properties.kind == VolumeKind::bucket && !has_parent(properties) && volume->state != VolumeState::unknown)
        checks.push_back(check_bucket(scan, volume->configuration));
    }
    std::ignore = co_await await_first_failure(std::move(checks), kConcurrentBucketCount);
  }
}

}  // namespace fhv::s3
