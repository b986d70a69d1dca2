// What becomes of the data on a node that is no longer a copy.

#include "node/copy_release.h"
#include "node/destination.h"
#include "placement/topology.h"

namespace fhv {
namespace {

// A returning node stays in contact for this long, doubled for each recent failover, before it takes its role back.
constexpr Duration kInitialHoldDown = 500ms;
constexpr int kMaxHoldDownDoublings = 9;
constexpr std::uint64_t kFailoverMemoryMs = 3600 * 1000;
constexpr Duration kSeedRetention = 10min;

}  // namespace

Task<> Destination::reclaim_role() {
  const Configuration& configuration = volume_.get_configuration();
  if (!configuration.displacement || configuration.displacement->node != node_.self.id) co_return;
  // The owner can have moved to this node's host since.
  const Topology topology(node_.transport.list_nodes(), configuration, {node_.self.name});
  if (topology.is_same_host(node_.self.name, configuration.owner.name)) co_return;
  const Displacement& displacement = *configuration.displacement;
  const std::uint64_t now_ms = get_unix_milliseconds();
  const int failover_count =
      count_failovers(configuration, node_.self.name, now_ms - std::min(now_ms, kFailoverMemoryMs));
  const Duration hold_down = displacement.is_planned
                                 ? 0ms
                                 : kInitialHoldDown * (1 << std::clamp(failover_count - 1, 0, kMaxHoldDownDoublings));

  Backoff backoff(100ms, 5s);
  for (Instant contact_start = get_time();;) {
    // Leaving maintenance restarts this task.
    if (!node_.has_hung_disk() && !node_.can_host_copy()) co_return;
    // A disk that has stalled for less than the limit must not get a copy either.
    co_await node_.store.sync();
    if (node_.has_hung_disk() || !co_await volume_.get_peers().notify_peer(configuration.owner)) {
      co_await sleep_for(backoff.draw_delay());
      contact_start = get_time();
    } else if (get_time() < contact_start + hold_down) {
      co_await sleep_for(kInitialHoldDown);
    } else {
      break;
    }
  }
  if (!node_.can_host_copy()) co_return;
  begin_move({.id = draw_id<MoveId>(),
              .source = configuration.mirror.id,
              .source_name = configuration.mirror.name,
              .destination_name = node_.self.name,
              .hands_off_when_ready = true,
              .makes_owner = displacement.role == Role::owner,
              .is_repair = true,
              .initiator = node_.self.name,
              .keeps_detached = true},
             volume_.get_copy().allocated_bytes);
}

// An orchestrator aborts a move whose destination is unresponsive, and may choose the same one when it returns. The
// seed is therefore kept, for that move to resume, while the copy that it was to replace exists and the space is not
// needed.
Task<> Destination::retain_partial_seed() {
  if (!last_plan_ || !last_plan_->keeps_seed) co_return;
  if (!retention_end_) retention_end_ = get_time() + kSeedRetention;
  const Configuration& configuration = volume_.get_configuration();
  for (Backoff backoff(200ms, 5s); get_time() < *retention_end_ && node_.can_host_copy() &&
                                   volume_.get_copy().get_last_sequence() > 0 &&
                                   is_copy(find_role(configuration, last_plan_->source));) {
    co_await sleep_for(backoff.draw_delay());
    co_await find_later_generation();
  }
  last_plan_.reset();
}

Task<> Destination::delete_superseded_copy() {
  if (volume_.get_copy().get_last_sequence() == 0) co_return;
  co_await delete_when_released(volume_, {volume_.get_configuration().volume});
  node_.observe_step("cleanup");
}

}  // namespace fhv
