#include <algorithm>

#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "io/timeouts.h"
#include "orchestrator/clearance.h"
#include "orchestrator/drain_admission.h"
#include "orchestrator/planners.h"
#include "orchestrator/separation.h"

namespace fhv {
namespace {

// A drain does not give an unresponsive witness of its volumes the grace period, since it cannot end without one.
constexpr Duration kWitnessTimeout = 1500ms;
// A copy that is still unresponsive after this long, although it was reported, answers the other members.
constexpr Duration kIneffectiveReportTimeout = 8s;
constexpr std::uint32_t kMaxSeparationAttemptCount = 3;  // A shared rack does not block a drain.

bool has_uninformed_copy(const Planner& planner, const VolumeView& volume) {
  return std::ranges::any_of(
      std::array{&volume.configuration.owner, &volume.configuration.mirror},
      [&](const Member* copy) { return !planner.is_unresponsive(*copy) && is_member_uninformed(volume, *copy); });
}

// Names the first member whose drain is paused, or is empty. Another command's drain counts only for `move_source`.
std::string describe_pause(const Planner& planner, const Configuration& configuration, NodeId move_source = {}) {
  for (const Member* member : {&configuration.owner, &configuration.mirror, &configuration.witness}) {
    const NodeStatus* status = planner.get_input().view.nodes.find_status(*member);
    if (status == nullptr || !status->intent.is_drain_paused) continue;
    if (planner.is_draining(member->name) || member->id == move_source)
      return fmt::format("the drain of {} is paused", member->name);
  }
  return {};
}

// The other volumes are pending too, so that their views and the cleared node's status are refreshed.
void plan_clearance(Planner& planner, const VolumeView& volume, const Clearance& clearance) {
  for (const auto& [evicted, relocation] : clearance.evictions) {
    if (!planner.get_attempts(*evicted).is_waiting) planner.add_relocation(*evicted, relocation, kDrainInitiator);
    planner.add_pending(*evicted);
  }
  for (const VolumeView* leaving : clearance.leaving_volumes) {
    const bool is_supervised = leaving->move && !planner.get_attempts(*leaving).is_waiting;
    planner.add_pending(*leaving, is_supervised ? planner.supervise_move(*leaving) : "");
  }
  planner.assign_relocation(volume, clearance.relocation);
  planner.add_pending(
      volume, fmt::format("it waits for smaller copies to leave {}", clearance.relocation.destination->get_name()));
}

void plan_relocation(Planner& planner, ClearanceSearch& clearances, const VolumeView& volume, Role role,
                     const PlacementLimits& limits) {
  if (planner.defer_relocation(volume, role)) return;
  if (planner.add_relocation(volume, planner.choose_relocation(volume, role, limits), kDrainInitiator))
    return planner.add_pending(volume);
  const MemberNames members = MemberNames::from_configuration(volume.configuration);
  const Obstacle obstacle = find_obstacle(planner, volume, members, role, limits);
  const std::optional<Clearance> clearance =
      obstacle == Obstacle::no_space ? clearances.find_clearance(volume, members, role, limits) : std::nullopt;
  if (clearance) return plan_clearance(planner, volume, *clearance);
  planner.add_pending(volume, describe_obstacle(planner, volume, role, obstacle), true, obstacle == Obstacle::no_space);
}

void plan_witness(Planner& planner, ClearanceSearch& clearances, const VolumeView& volume) {
  // A volume needs a witness that answers more than it needs a third rack.
  const Member& witness = volume.configuration.witness;
  const bool is_lost = planner.is_unresponsive(witness) && !planner.is_draining(witness.name);
  plan_relocation(planner, clearances, volume, Role::witness,
                  is_lost ? PlacementLimits() : planner.get_drain_limits(volume));
}

void plan_copy(Planner& planner, ClearanceSearch& clearances, const VolumeView& volume, Role role) {
  if (volume.state == VolumeState::detached) {
    return planner.add_pending(volume,
                               "it is detached, and a handoff would attach it: attach it or move it with fhv move");
  }
  // An incomplete mirror does not hold up the owner's move, because the old copy stays as a backfill source (R6).
  if (role == Role::owner && !std::ranges::count(volume.complete_copies, volume.configuration.owner.name)) {
    return planner.add_pending(volume,
                               fmt::format("its owner {} is not complete yet", volume.configuration.owner.name));
  }
  plan_relocation(planner, clearances, volume, role, planner.get_drain_limits(volume));
}

// The volume has no role left on a draining node.
void plan_confirmation(Planner& planner, const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  if (planner.add_backfill_relocation(volume, kDrainInitiator, planner.get_drain_limits(volume)))
    return planner.add_pending(volume);
  if (volume.complete_copies.size() < 2) {
    // A spare has replaced that node, so no change of the witness ends the mirror's wait for it.
    for (const Member& source : configuration.backfill_sources) {
      const NodeStatus* status = planner.get_input().view.nodes.find_status(source);
      const bool stays_away = planner.is_draining(source.name) || (status != nullptr && is_slow(status->intent));
      if (is_displaced(configuration, source.id) && stays_away) {
        planner.add_verb(volume, {.verb = Verb::end_displacement, .initiator = std::string(kDrainInitiator)},
                         fmt::format("start the backfill without {}", source.name));
      }
    }
    return planner.add_pending(
        volume, fmt::format("it waits for a backfill, with {} of 2 copies complete", volume.complete_copies.size()));
  }
  if (planner.is_unresponsive(configuration.witness)) {
    return planner.add_pending(volume, fmt::format("its witness {} is unreachable", configuration.witness.name));
  }
  planner.add_informs(volume);
  planner.add_pending(volume);
}

// Handles a copy that the other members reach while this process does not. Returns false if there is none.
bool plan_unreachable_copy(Planner& planner, const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  const Role role = planner.is_unresponsive(configuration.owner) ? Role::owner : Role::mirror;
  const Member& copy = get_member(configuration, role);
  const Member& other_copy = get_other_copy(configuration, role);
  const RecordSummary* other_record = find_record(volume, other_copy.id);
  const AttemptHistory& attempts = planner.get_attempts(volume);
  if (planner.get_unresponsive_duration(copy) < kIneffectiveReportTimeout || attempts.count < 3 ||
      volume.state != VolumeState::degraded || other_record == nullptr || other_record->state != LocalState::attached) {
    return false;
  }
  if (planner.is_draining(copy.name) && !attempts.is_waiting) {
    planner.add_failover(volume, role);
    planner.add_pending(volume, attempts.last_error);
    return true;
  }
  if (planner.is_draining(copy.name) || planner.get_unresponsive_duration(copy) < kUnreachableCopyTimeout) return false;
  if (!attempts.is_waiting) planner.add_unresponsive_report(volume);
  planner.add_pending(
      volume,
      fmt::format("its {} {} answers {}, but not this process", get_role_name(role), copy.name, other_copy.name), true);
  return true;
}

// The replacement of a displaced witness starts a backfill of the whole volume.
bool is_witness_overdue(const Planner& planner, const VolumeView& volume) {
  const Member& witness = volume.configuration.witness;
  const bool has_failed = planner.get_unresponsive_duration(witness) >= kWitnessTimeout ||
                          (planner.is_unresponsive(witness) && planner.has_crashed(witness.name));
  if (!has_failed || planner.is_in_maintenance(witness)) return false;
  if (planner.has_mass_outage() && !planner.is_draining(witness.name))
    return planner.has_outlasted_brief_outage(witness);
  if (!is_witness_displaced(volume.configuration)) return true;
  // The move of the copy that it held replaces the incomplete mirror instead.
  if (planner.is_draining(witness.name)) return !volume.move || volume.move->plan.source != witness.id;
  return planner.has_outlasted_brief_outage(witness);
}

// A return lasts as long as its host is overloaded or unreachable, and saves no bytes once both copies are complete.
// Returns false if the volume has no such move.
bool end_needless_return(Planner& planner, const VolumeView& volume) {
  if (!volume.move || !is_return(volume.move->plan)) return false;
  constexpr std::string_view kReason = "whose return would delay a drain";
  // An owner of 0.5 refuses the verb below during any move. An unreachable node starts no further return.
  const bool is_verb_refused = volume.complete_copies.size() >= 2 && planner.get_attempts(volume).count > 0 &&
                               !planner.get_input().view.nodes.get_status(volume.move->plan.destination_name);
  if (!volume.configuration.displacement || is_verb_refused) {
    planner.add_abort(volume, kReason);
  } else if (volume.complete_copies.size() >= 2) {
    // After an abort, the node would start the next return.
    planner.add_verb(volume, {.verb = Verb::end_displacement, .initiator = std::string(kDrainInitiator)},
                     fmt::format("end the displacement of {}, {}", volume.move->plan.destination_name, kReason));
  } else {
    return false;
  }
  return true;
}

void plan_volume(Planner& planner, ClearanceSearch& clearances, const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  const Member& witness = configuration.witness;
  if (plan_unreachable_copy(planner, volume)) return;
  if (const AttemptHistory& attempts = planner.get_attempts(volume); attempts.is_waiting) {
    // A first refusal is routine: another planner was faster, or the generation changed.
    return planner.add_pending(volume, attempts.count > 2 ? attempts.last_error : "");
  }
  if (has_uninformed_copy(planner, volume) && planner.add_informs(volume)) return planner.add_pending(volume);
  if (volume.state == VolumeState::unknown) return planner.add_pending(volume, describe_unknown_state(volume));
  if (volume.lost_mutation_count > 0) {
    return planner.add_pending(
        volume, "it is STOPPED with lost writes: return a current disk, or run fhv volume accept-loss", true);
  }
  if (volume.state == VolumeState::moving ||
      (planner.is_failover_due(volume) && planner.add_unresponsive_report(volume)))
    return planner.add_pending(volume);
  if (is_witness_overdue(planner, volume)) return plan_witness(planner, clearances, volume);
  if (const std::string cause = describe_pause(planner, configuration); !cause.empty())
    return planner.add_pending(volume, cause);
  if (end_needless_return(planner, volume)) return planner.add_pending(volume);
  if (volume.move) {
    std::string cause = planner.supervise_move(volume);
    if (cause.empty()) cause = describe_pause(planner, configuration, volume.move->plan.source);
    return planner.add_pending(volume, std::move(cause));
  }
  // An incomplete mirror waits for the displaced node while that is the witness.
  const bool is_witness_first = planner.is_draining(witness.name) && is_witness_displaced(configuration);
  if (!is_witness_first && planner.is_draining(configuration.mirror.name))
    return plan_copy(planner, clearances, volume, Role::mirror);
  if (!is_witness_first && planner.is_draining(configuration.owner.name))
    return plan_copy(planner, clearances, volume, Role::owner);
  if (planner.is_draining(witness.name)) return plan_witness(planner, clearances, volume);
  plan_confirmation(planner, volume);
}

// Another drain or a failover can change one member while a move replaces another, so that both end in one rack.
// Returns true while the drain separates them. Copies that share a rack without a failover did so before the drain, and
// are left to the repair.
bool plan_separation(Planner& planner, const VolumeView& volume) {
  if (!can_separate_members(volume)) return false;
  const bool has_failed_over = volume.configuration.displacement.has_value();
  if (volume.move) {
    if (!has_failed_over || volume.move->plan.initiator != kRepairInitiator) return false;
    planner.add_pending(volume, planner.get_attempts(volume).is_waiting ? "" : planner.supervise_move(volume));
    return true;
  }
  std::optional<Relocation> relocation = has_failed_over ? choose_separate_mirror(planner, volume) : std::nullopt;
  if (!relocation) relocation = choose_separate_witness(planner, volume);
  const AttemptHistory& attempts = planner.get_attempts(volume);
  if (!relocation || attempts.count >= kMaxSeparationAttemptCount) return false;
  if (!attempts.is_waiting) planner.add_relocation(volume, relocation, kRepairInitiator);
  planner.add_pending(volume);
  return true;
}

}  // namespace

void plan_drain(Planner& planner, std::set<VolumeId>& tracked) {
  const std::set<VolumeId> previous = std::exchange(tracked, {});
  if (planner.get_input().draining_nodes.empty()) return;
  std::vector<const VolumeView*> volumes;
  const FleetView& view = planner.get_input().view;
  std::vector<const VolumeView*> visited = planner.get_active_volumes().get_volumes();
  for (const VolumeId id : previous) {
    if (!planner.get_active_volumes().contains(id) && view.volumes.contains(id))
      visited.push_back(&view.volumes.at(id));
  }
  for (const VolumeView* visited_volume : visited) {
    const VolumeView& volume = *visited_volume;
    const VolumeId id = volume.configuration.volume;
    const bool is_unconfirmed = previous.contains(id) && !volume.configuration.is_deleted && !is_redundant(volume) &&
                                !is_stranded_orphan(view, volume);
    if (!is_unconfirmed && !depends_on_nodes(view, volume, planner.get_input().draining_nodes)) {
      if (previous.contains(id) && is_live(volume) && plan_separation(planner, volume)) tracked.insert(id);
      continue;
    }
    tracked.insert(id);
    if (volume.configuration.generation > 0) {
      volumes.push_back(&volume);
    } else if (volume.state == VolumeState::unknown) {
      planner.add_pending(volume, describe_unknown_state(volume));
    } else {
      planner.add_pending(volume, "it is being created");
    }
  }
  sort_largest_first(volumes);
  ClearanceSearch clearances(planner);
  for (const VolumeView* volume : volumes) plan_volume(planner, clearances, *volume);
}

}  // namespace fhv
