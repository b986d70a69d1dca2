// What becomes of the data on a node that is no longer a copy.

#include "node/moves/copy_release.h"
#include "node/moves/destination.h"
#include "placement/topology.h"

namespace fhv {
namespace {

// A returning node stays in contact for this long, doubled for each recent failover, before it takes its role back.
constexpr Duration kInitialHoldDown = 500ms;
constexpr int kMaxHoldDownDoublings = 9;
// Each attempt to hand off to a slow disk stalls the tenant. This is doubled for each return that has failed so.
constexpr Duration kStalledReturnHoldDown = 15s;
constexpr std::uint64_t kFailoverMemoryMs = 3600 * 1000;
constexpr Duration kSeedRetention = 10min;

}  // namespace

bool Destination::can_reclaim_role() const {
  const Configuration& configuration = volume_.get_configuration();
  // A node that still stores its copy receives only the changes.
  const bool has_space =
      !has_return_failed_ && (volume_.get_copy().get_last_sequence() > 0 || node_.has_space_for_copy());
  // The owner can have moved to this node's host since.
  return has_space && !Topology(node_.transport.list_nodes(), configuration, {node_.self.name})
                           .is_same_host(node_.self.name, configuration.owner.name);
}

// Ends a displacement that only delays the backfill, and that planners and `maintenance --end` would wait for.
Task<> Destination::run_displacement_watch() {
  const Configuration& configuration = volume_.get_configuration();
  const VerbRequest request{.target = {configuration.volume, configuration.owner.id, configuration.generation},
                            .verb = Verb::end_displacement,
                            .initiator = node_.self.name};
  const bool is_planned = configuration.displacement->is_planned;
  // A volume has one displacement at a time, so a node that stays slow must not keep it.
  const Instant slowness_deadline = get_time() + kMaintenanceGraceFactor * node_.options.backfill_grace;
  for (Backoff backoff(kInitialHoldDown, 5s);;) {
    co_await sleep_for(backoff.draw_delay());
    const bool is_only_cordoned = node_.intent.is_cordoned && !node_.intent.is_in_maintenance;
    // The long grace period of a planned displacement must not outlast the maintenance.
    bool must_end = node_.intent.is_draining || !can_reclaim_role() || (is_only_cordoned && is_planned);
    must_end |= is_slow(node_.intent) && get_time() >= slowness_deadline;
    // Until the backfill has ended, the end of a cordon would save it.
    if (!must_end && is_only_cordoned) {
      const Result<ExchangeReply> mirror = co_await volume_.get_peers().notify_peer(configuration.mirror);
      must_end = mirror && mirror->is_complete;
    }
    if (!must_end) continue;
    co_await node_.transport.call(configuration.owner.name, request);
    co_await find_later_generation();
  }
}

Task<> Destination::reclaim_role(TaskScope& admitted_return) {
  const Configuration& configuration = volume_.get_configuration();
  if (!is_displaced(configuration, node_.self.id)) co_return;
  const Displacement& displacement = *configuration.displacement;
  const std::uint64_t now_ms = get_unix_milliseconds();
  const int failover_count =
      count_failovers(configuration, node_.self.name, now_ms - std::min(now_ms, kFailoverMemoryMs));
  Duration hold_down = displacement.is_planned
                           ? 0ms
                           : kInitialHoldDown * (1 << std::clamp(failover_count - 1, 0, kMaxHoldDownDoublings));
  if (std::exchange(has_started_return_, false) && has_disk_stalled_) ++stalled_return_count_;
  if (stalled_return_count_ > 0)
    hold_down += kStalledReturnHoldDown * (1 << std::min(stalled_return_count_ - 1, kMaxHoldDownDoublings));

  Backoff backoff(100ms, 5s);
  for (Instant contact_start = get_time();;) {
    // The end of a maintenance or of a slowness restarts this task.
    if (node_.refuses_copies()) co_return;
    // A disk that has stalled for less than the limit must not get a copy either.
    co_await node_.store.sync();
    Result<ExchangeReply> owner = make_error(ErrorCode::wrong_state, "this node cannot host the copy");
    if (!node_.has_hung_disk() && can_reclaim_role())
      owner = co_await volume_.get_peers().notify_peer(configuration.owner);
    if (!owner) {
      co_await sleep_for(backoff.draw_delay());
      contact_start = get_time();
    } else if (get_time() < contact_start + hold_down) {
      co_await sleep_for(kInitialHoldDown);
    } else {
      if (owner->copy.last_sequence > volume_.get_copy().get_last_sequence()) node_.admission.expect_tenants();
      break;
    }
  }
  co_await node_.admission.admit_operation(WorkClass::role_return, admitted_return);
  if (node_.refuses_copies()) co_return;
  has_started_return_ = true;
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
