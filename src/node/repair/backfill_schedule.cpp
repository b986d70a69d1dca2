#include "node/repair/backfill_schedule.h"

#include "node/health/rack_neighbours.h"
#include "node/volume.h"
#include "placement/placement.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

// Applies to NodeOptions::backfill_delay while moves need the link, so that a brief outage costs a drain no bytes.
constexpr int kBusyDelayFactor = 5;
constexpr Duration kDelayPollInterval = 250ms;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 5s;

Task<bool> is_rack_silent(NodeContext& node, const std::vector<std::string>& neighbour_names) {
  std::vector<Future<Result<ProbeReply>>> probes;
  probes.reserve(neighbour_names.size());
  for (const std::string& name : neighbour_names) probes.push_back(node.monitor.share_probe(name));
  for (const Future<Result<ProbeReply>>& probe : probes) {
    co_await probe.wait_until(Instant::max());
    if (probe.get_value()) co_return false;
  }
  co_return !probes.empty();
}

}  // namespace

void BackfillSchedule::observe_successor(const Configuration& next) {
  const Configuration& current = volume_.get_configuration();
  if (next.displacement != current.displacement) absence_ = {};
  absence_.has_lost_witness_role |= is_displaced(current, current.witness.id) &&
                                    is_displaced(next, current.witness.id) && next.witness.id != current.witness.id;
}

void BackfillSchedule::end_grace() {
  absence_.is_backfill_urgent = true;
  volume_.get_change_signal().notify_all();
}

// Once both copies have been complete, the displaced node is no backfill source, and has no data to wait for.
const Member* BackfillSchedule::find_awaited_node() const {
  const Configuration& configuration = volume_.get_configuration();
  const std::optional<Displacement>& displacement = configuration.displacement;
  if (!displacement || absence_.is_backfill_urgent || volume_.get_node().is_banned(displacement->node)) return nullptr;
  const auto source = std::ranges::find(configuration.backfill_sources, displacement->node, &Member::id);
  return source == configuration.backfill_sources.end() ? nullptr : &*source;
}

Instant BackfillSchedule::get_grace_end() const {
  if (absence_.has_lost_witness_role) return absence_.start_time;
  const int factor = volume_.get_configuration().displacement->is_planned ? kMaintenanceGraceFactor : 1;
  return absence_.start_time + volume_.get_node().options.backfill_grace * factor;
}

// A node that would accept a copy can still fail to take its role back, so it gets one grace period for that.
Task<bool> BackfillSchedule::is_node_returning(const Member& displaced) {
  NodeContext& node = volume_.get_node();
  if (absence_.return_time && get_time() >= *absence_.return_time + node.options.backfill_grace) co_return false;
  const Future<Result<ProbeReply>> probe = node.monitor.share_probe(displaced.name);
  co_await probe.wait_until(Instant::max());
  const Result<ProbeReply>& reply = probe.get_value();
  if (!reply || reply->node.id != displaced.id || !reply->can_host_copy) co_return false;
  if (!absence_.return_time) absence_.return_time = get_time();
  co_return true;
}

// A backfill beside that move would make the owner send everything twice.
Task<bool> BackfillSchedule::is_mirror_being_replaced() const {
  if (volume_.get_record().started_moves.empty()) co_return false;
  const Configuration& configuration = volume_.get_configuration();
  const Result<VolumeStatus> owner = co_await volume_.get_node().transport.call(
      configuration.owner.name, LocateRequest{.volume = configuration.volume}, {.timeout = kProbeInterval});
  co_return owner && owner->move && owner->move->plan.hands_off_when_ready &&
      owner->move->plan.source != configuration.owner.id;
}

Task<> BackfillSchedule::wait_for_start() {
  NodeContext& node = volume_.get_node();
  // The failover of a slow node has reserved the copy's space. That node is not awaited even if its mark ends, since
  // it takes only a few roles back at a time.
  const std::optional<Displacement>& displacement = volume_.get_configuration().displacement;
  if (displacement && !displacement->is_planned &&
      node.store.get_ledger().get_reservation(volume_.get_configuration().volume) > 0)
    end_grace();
  std::optional<std::vector<std::string>> neighbour_names;
  for (Backoff backoff(kProbeInterval, kMaxProbeInterval); const Member* displaced = find_awaited_node();) {
    Instant check_time = get_grace_end();
    if (get_time() >= check_time) co_return;
    if (!volume_.get_configuration().displacement->is_planned) {
      const Instant idle_time = absence_.start_time + node.options.backfill_delay;
      const Instant busy_time = absence_.start_time + node.options.backfill_delay * kBusyDelayFactor;
      if (get_time() < (node.seeded_volumes.empty() ? idle_time : busy_time)) {
        check_time = std::min(check_time, std::max(idle_time, get_time() + kDelayPollInterval));
      } else {
        if (!neighbour_names)
          neighbour_names = choose_rack_neighbours(node.transport, displaced->name, node.self.id.value);
        bool must_wait = co_await is_rack_silent(node, *neighbour_names);
        if (!must_wait) must_wait = co_await is_node_returning(*displaced);
        if (!must_wait) must_wait = co_await is_mirror_being_replaced();
        if (!must_wait) co_return;
        check_time = std::min(check_time, get_time() + backoff.draw_delay());
      }
    }
    co_await volume_.get_change_signal().wait_until(check_time);
  }
}

// The headroom is for a copy that has no other node to go to. One that does not fit at all would only take the space of
// the node's tenants.
Task<> BackfillSchedule::follow_displaced_node(TransferJob& job) {
  const auto capacity_bytes = static_cast<double>(volume_.get_node().store.get_usage().capacity_bytes);
  const auto headroom_bytes = static_cast<std::uint64_t>((1 - kMaxPlacedFill) * capacity_bytes);
  job.min_free_bytes = headroom_bytes;
  while (const Member* displaced = find_awaited_node()) {
    job.is_paused = co_await is_node_returning(*displaced);
    const bool may_move = get_time() < get_grace_end() || (job.is_deferred && co_await is_mirror_being_replaced());
    job.min_free_bytes = may_move ? headroom_bytes : 0;
    co_await volume_.get_change_signal().wait_for(kProbeInterval);
  }
  job.is_paused = false;
  job.min_free_bytes.reset();
}

}  // namespace fhv
