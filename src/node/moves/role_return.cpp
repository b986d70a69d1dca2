#include "node/moves/role_return.h"

#include <ranges>

#include "io/timeouts.h"
#include "placement/placement.h"
#include "placement/topology.h"
#include "replication/copy.h"

namespace fhv {
namespace {

// A returning node stays in contact for this long, doubled for each recent failover, before it takes its role back.
constexpr Duration kInitialHoldDown = 500ms;
constexpr int kMaxHoldDownDoublings = 9;
// Each attempt to hand off to a slow disk stalls the tenant. This is doubled for each return that has failed so.
constexpr Duration kStalledReturnHoldDown = 15s;
// A node with longer round trips is overloaded, or its host is. The volume's clients would then wait for several of
// them to connect, and a return's own calls would add to the overload (journal/decisions/role-returns.md).
constexpr Duration kMaxRoundTrip = 250ms;
constexpr int kMirrorRoundTripFactor = 2;  // That limit grows by this multiple of the mirror's round trip.
// Once the replacement is complete, a return gains no redundancy, and a relapse after it costs the whole copy again. So
// the node first stays in contact for as long as that copy would take at this rate, up to the backfill's grace period.
constexpr std::uint64_t kProbationBytesPerSecond = 2 * kMiB;
constexpr Duration kProbationPollInterval = 2s;
constexpr std::uint64_t kFailoverMemoryMs = 3600 * 1000;
// How long a displaced node waits for garbage collection to make room for the changes that it missed.
constexpr Duration kReturnSpaceTimeout = 30s;

Task<bool> is_replacement_complete(Volume& volume) {
  const Result<ExchangeReply> mirror = co_await volume.get_peers().notify_peer(volume.get_configuration().mirror);
  co_return mirror && mirror->is_complete;
}

}  // namespace

void RoleReturn::reset() {
  has_failed_ = has_started_ = is_overloaded_ = false;
  stalled_count_ = 0;
  deferral_time_.reset();
}

// The return of a volume that has two complete copies is no reason to use the headroom.
void RoleReturn::check_space(TransferJob& job) {
  job.min_free_bytes.reset();
  if (!is_displaced(volume_.get_configuration(), node_.self.id)) return;
  const std::uint64_t growth_bytes = job.total_bytes - std::min(job.total_bytes, volume_.get_copy().allocated_bytes);
  const StoreUsage usage = node_.store.get_usage(volume_.get_configuration().volume);
  const double headroom_bytes = (1 - kMaxPlacedFill) * static_cast<double>(usage.capacity_bytes);
  job.min_free_bytes = job.is_repair() || growth_bytes == 0 ? 0 : static_cast<std::uint64_t>(headroom_bytes);
  const bool lacks_space = growth_bytes + *job.min_free_bytes > usage.free_bytes;
  // The stream's start, and with it the transfer's, precedes the reply that states the size.
  if (job.is_running && lacks_space) job.is_deferred = true;
  // A job is also deferred behind other jobs, which is no reason to give up the role.
  deferral_time_ = job.is_deferred && lacks_space ? std::optional(deferral_time_.value_or(get_time())) : std::nullopt;
  has_failed_ |= deferral_time_ && get_time() > *deferral_time_ + kReturnSpaceTimeout;
}

void RoleReturn::record_transfer_failure(const Error& error, Duration idle_time) {
  has_failed_ |= is_displaced(volume_.get_configuration(), node_.self.id) && error.code == ErrorCode::no_space &&
                 idle_time > kReturnSpaceTimeout;
}

Sequence RoleReturn::find_retained_sequence() const {
  const Configuration& configuration = volume_.get_configuration();
  if (!configuration.displacement || configuration.displacement->node != node_.self.id) return 0;
  Sequence sequence = std::min(volume_.get_copy().applied, get_copy_report(volume_.get_copy()).complete_through);
  for (const HistoryEntry& entry : configuration.history | std::views::reverse) {
    if (entry.owner == node_.self.name || entry.mirror == node_.self.name) return sequence;
    sequence = std::min(sequence, entry.start_sequence);
  }
  return 0;
}

bool RoleReturn::can_reclaim_role() const {
  const Configuration& configuration = volume_.get_configuration();
  // A node that still stores its copy receives only the changes.
  const bool has_space = !has_failed_ && (volume_.get_copy().get_last_sequence() > 0 || node_.has_space_for_copy());
  // The owner can have moved to this node's host since.
  return has_space && !Topology(node_.transport.list_nodes(), configuration, {node_.self.name})
                           .is_same_host(node_.self.name, configuration.owner.name);
}

Task<> RoleReturn::run_displacement_watch() {
  const Configuration& configuration = volume_.get_configuration();
  VerbRequest request{.target = {configuration.volume, configuration.owner.id, configuration.generation},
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
    must_end |= (is_slow(node_.intent) || is_overloaded_) && get_time() >= slowness_deadline;
    // Until the backfill has ended, the end of a cordon would save it.
    if (!must_end && is_only_cordoned) must_end = co_await is_replacement_complete(volume_);
    // A slow mark that follows the maintenance postpones the return, but not the backfill.
    request.allows_return = !must_end && is_planned && is_slow(node_.intent) && !node_.intent.is_in_maintenance;
    if (!must_end && !request.allows_return) continue;
    co_await node_.transport.call(configuration.owner.name, request);
    co_await volume_.get_peers().find_later_generation();
  }
}

Duration RoleReturn::compute_hold_down() const {
  const Configuration& configuration = volume_.get_configuration();
  const std::uint64_t now_ms = get_unix_milliseconds();
  const int failover_count =
      count_failovers(configuration, node_.self.name, now_ms - std::min(now_ms, kFailoverMemoryMs));
  Duration hold_down = configuration.displacement->is_planned
                           ? 0ms
                           : kInitialHoldDown * (1 << std::clamp(failover_count - 1, 0, kMaxHoldDownDoublings));
  if (stalled_count_ > 0)
    hold_down += kStalledReturnHoldDown * (1 << std::min(stalled_count_ - 1, kMaxHoldDownDoublings));
  return hold_down;
}

// A queue on the owner's side delays the current mirror just as much, and is no reason to keep that one.
Task<bool> RoleReturn::check_round_trip(Duration round_trip) {
  const Configuration& configuration = volume_.get_configuration();
  bool is_late = round_trip > kMaxRoundTrip && is_displaced(configuration, node_.self.id);
  if (is_late) {
    const ProbeRequest request{.relayed_names = {configuration.owner.name}};
    const Result<ProbeReply> mirror = co_await node_.transport.call(configuration.mirror.name, request);
    is_late = !mirror || round_trip > kMaxRoundTrip + kMirrorRoundTripFactor * mirror->relay_duration_us * 1us;
  }
  is_overloaded_ = is_late;
  co_return !is_late;
}

// Fails with `busy` if the owner's reply is late. After a success, `admitted_check` keeps a slot of the node's window.
Task<Result<ExchangeReply>> RoleReturn::check_contact(TaskScope& admitted_check) {
  const Member owner = volume_.get_configuration().owner;
  co_await node_.return_admission.admit_operation(WorkClass::role_return, admitted_check);
  const Instant start_time = get_time();
  Result<ExchangeReply> reply = co_await volume_.get_peers().notify_peer(owner);
  if (reply && co_await check_round_trip(get_time() - start_time)) co_return reply;
  admitted_check.cancel();
  if (reply)
    co_return make_error(ErrorCode::busy, "the round trip to {} exceeds {} ms", owner.name, kMaxRoundTrip / 1ms);
  // A node without a role or a copy hears of no later generation, which can have another owner.
  TaskScope search;
  search.spawn(volume_.get_peers().find_later_generation());
  // The volumes of a silent owner would otherwise occupy the window.
  if (is_connection_failure(reply.error().code)) {
    co_await node_.monitor.wait_for_answer(owner);
  } else {
    co_await search.join();
  }
  co_return reply;
}

// Yields false if the node refuses copies. The end of a maintenance or of a slowness restarts the caller.
Task<bool> RoleReturn::wait_for_stable_contact(Duration hold_down, Duration probation) {
  Backoff backoff(100ms, 5s);
  for (Instant contact_start = get_time(); !node_.refuses_copies();) {
    // A disk that has stalled for less than the limit must not get a copy either.
    co_await node_.store.sync();
    Result<ExchangeReply> owner = make_error(ErrorCode::wrong_state, "this node cannot host the copy");
    if (TaskScope admitted_check; !node_.has_hung_disk() && can_reclaim_role())
      owner = co_await check_contact(admitted_check);
    if (!owner) {
      co_await sleep_for(backoff.draw_delay());
      contact_start = get_time();
    } else if (get_time() < contact_start + hold_down) {
      co_await sleep_for(kInitialHoldDown);
    } else if (get_time() < contact_start + probation && co_await is_replacement_complete(volume_)) {
      const Instant wake_time = get_time() + kProbationPollInterval;
      co_await sleep_until(wake_time);
      if (get_time() > wake_time + kSilentPeerTimeout) contact_start = get_time();  // This process has been paused.
    } else {
      if (owner->copy.last_sequence > volume_.get_copy().get_last_sequence()) node_.admission.expect_tenants();
      co_return true;
    }
  }
  co_return false;
}

Task<std::optional<MovePlan>> RoleReturn::wait_for_turn(TaskScope& admitted_return, bool has_disk_stalled) {
  const Configuration& configuration = volume_.get_configuration();
  if (!is_displaced(configuration, node_.self.id)) co_return std::nullopt;
  if (std::exchange(has_started_, false) && has_disk_stalled) ++stalled_count_;
  const Duration grace = node_.options.backfill_grace;
  const Duration copy_duration = 1s * (volume_.get_copy().allocated_bytes / kProbationBytesPerSecond);
  Duration probation = configuration.displacement->is_planned ? 0s : std::min(copy_duration, grace);
  std::optional<Instant> saturation_deadline;
  for (Duration hold_down = compute_hold_down();; hold_down = std::min(hold_down, kInitialHoldDown)) {
    if (!co_await wait_for_stable_contact(hold_down, std::exchange(probation, {}))) co_return std::nullopt;
    co_await node_.admission.admit_operation(WorkClass::role_return, admitted_return);
    // The volume's tenant would wait for a saturated host. The pauses end before the copies stop waiting for this node.
    if (!saturation_deadline) saturation_deadline = get_time() + grace / 2;
    if (get_time() < *saturation_deadline && node_.options.measure_saturation && node_.options.measure_saturation()) {
      admitted_return.cancel();
      co_await sleep_for(Duration(draw_random() % (grace / 4 + 1ms).count()));
      continue;
    }
    // The returns that were admitted meanwhile can have overloaded the node.
    if (co_await check_contact(admitted_return)) break;
  }
  if (node_.refuses_copies()) co_return std::nullopt;
  has_started_ = true;
  co_return MovePlan{.id = draw_id<MoveId>(),
                     .source = configuration.mirror.id,
                     .source_name = configuration.mirror.name,
                     .destination_name = node_.self.name,
                     .hands_off_when_ready = true,
                     .makes_owner = configuration.displacement->role == Role::owner,
                     .is_repair = true,
                     .initiator = node_.self.name,
                     .keeps_detached = true};
}

}  // namespace fhv
