// What becomes of the data on a node that is no longer a copy.

#include "base/log.h"
#include "node/destination.h"
#include "placement/topology.h"

namespace fhv {
namespace {

// A returning node stays in contact for this long, doubled for each recent failover, before it takes its role back.
constexpr Duration kInitialHoldDown = 500ms;
constexpr int kMaxHoldDownDoublings = 9;
constexpr std::uint64_t kFailoverMemoryMs = 3600 * 1000;
constexpr Duration kSeedRetention = 10min;
constexpr Duration kReleaseTimeout = 30s;
constexpr Duration kSupplyTimeout = 3s;  // The owner continues after it, so a further request has less to do.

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

// Lets the owner take the sectors that it has lost; the mirror then repairs its own from the owner. Fails only if the
// owner does not answer, since a refusal must not keep a move from restoring redundancy.
Task<Status> Destination::supply_lost_sectors() {
  if (volume_.get_copy().allocated_bytes == 0 || volume_.get_record().needs_rebuild) co_return Status{};
  const Configuration& configuration = volume_.get_configuration();
  const ReleaseCopyRequest request{{configuration.volume, configuration.owner.id, configuration.generation},
                                   node_.self};
  Result<EmptyReply> reply =
      co_await node_.transport.call(configuration.owner.name, request, {.timeout = kSupplyTimeout});
  if (reply || (!is_outcome_unknown(reply.error().code) && reply.error().code != ErrorCode::unreachable))
    co_return Status{};
  co_return std::unexpected(std::move(reply.error()));
}

// Yields true if neither current copy needs anything from this one. Those of version 0.2 store no lost extents.
Task<bool> Destination::request_release() {
  // Such a copy may hold discarded mutations under stamps that are in use again.
  if (volume_.get_record().needs_rebuild) co_return true;
  const Configuration& configuration = volume_.get_configuration();
  bool is_released = true;
  for (const Member& copy : {configuration.owner, configuration.mirror}) {
    const ReleaseCopyRequest request{{configuration.volume, copy.id, configuration.generation}, node_.self};
    const Result<EmptyReply> reply = co_await node_.transport.call(copy.name, request, {.timeout = kReleaseTimeout});
    is_released &= reply || reply.error().code == ErrorCode::unsupported;
  }
  co_return is_released;
}

// Both copies must report, just now, that they are complete under a generation that excludes this node (R6). An install
// or a new move cancels this task, so the decision cannot be outdated when it runs.
Task<> Destination::delete_superseded_copy() {
  const Configuration& configuration = volume_.get_configuration();
  for (Backoff backoff(50ms, 10s); volume_.get_copy().get_last_sequence() > 0;) {
    co_await sleep_for(backoff.draw_delay());
    const Result<ExchangeReply> owner = co_await volume_.get_peers().notify_peer(configuration.owner);
    const Result<ExchangeReply> mirror = co_await volume_.get_peers().notify_peer(configuration.mirror);
    if (!owner || !mirror || !owner->is_complete || !mirror->is_complete) continue;
    if (!co_await request_release()) continue;
    log_message(LogLevel::debug, "volume '{}': deleting the superseded copy", volume_.get_name());
    node_.store.drop(configuration.volume);
    co_await node_.store.sync();
    node_.observe_step("cleanup");
  }
}

}  // namespace fhv
