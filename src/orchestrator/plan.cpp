#include "orchestrator/plan.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "fleet/intent.h"
#include "fleet/move.h"
#include "fleet/volumes.h"

namespace fhv {
namespace {

// A restarted destination resumes from its cursor, so the wait for it grows with what an abort would discard.
constexpr Duration kUrgentDestinationTimeout = 1500ms;
constexpr std::uint64_t kCopiedBytesPerTimeoutSecond = 256 * kMiB;
// A crashed node gets this multiple of the time that the fleet needs to copy its data again. The factor is above 1
// because a second copy costs bytes as well as time (journal/decisions/drain-outages.md).
constexpr double kRecopyTimeFactor = 3;
// It follows the timeout of a probe, and so ends about when the new mirrors begin their backfills during a drain. The
// whole wait and the repeated moves are to fit into kBriefOutageDuration.
constexpr Duration kSilenceTimeout = 5s;
constexpr std::size_t kMassOutageHostCount = 2;
constexpr Duration kRebootTimeout = 15min;
constexpr std::uint64_t kReadyTimeoutMs = 10'000;

std::string describe_move(const MovePlan& plan) {
  return fmt::format("move {} to {}", format_id(plan.id.value), plan.destination_name);
}

VerbRequest make_abort(const VolumeView& volume) {
  return {.target = get_owner_target(volume.configuration),
          .verb = Verb::abort,
          .move = volume.move->plan.id,
          .initiator = "orchestrator"};
}

}  // namespace

Planner::Planner(const PlanInput& input)
    : input_(input),
      active_volumes_(input.active_volumes ? input.active_volumes
                                           : std::make_shared<ActiveVolumes>(input.view, input.draining_nodes)),
      placement_(input.view.nodes, input.draining_nodes),
      maintenance_nodes_(input.maintenance_nodes) {
  for (const NodeView& node : input.view.nodes) {
    if (!node.status) continue;
    const NodeIntent& intent = node.status->intent;
    retired_nodes_.insert(intent.retired_nodes.begin(), intent.retired_nodes.end());
    retired_nodes_.insert(intent.excluded_nodes.begin(), intent.excluded_nodes.end());
  }
  infer_maintenance_nodes();
  has_mass_outage_ = count_silent_hosts() >= kMassOutageHostCount;
  count_copies();
  if (!input.crashed_nodes.empty()) count_recopied_bytes();
  if (!is_drain_limited(input)) typical_rate_ = set_receive_rates(placement_, input.receive_rates);
}

// A stopped node cannot report its intent, but the volumes that it was rotated out of do. They also show a node that
// has failed after the end of its maintenance.
void Planner::infer_maintenance_nodes() {
  std::set<std::string> names, returned_names;
  for (const VolumeView* volume : active_volumes_->get_volumes()) {
    const Configuration& configuration = volume->configuration;
    const Member& witness = configuration.witness;
    if (!is_live(*volume) || !is_witness_displaced(configuration) || !configuration.displacement->is_planned ||
        !is_unresponsive(witness))
      continue;
    const bool has_returned = input_.return_delays.contains(configuration.volume) || has_repair_to(*volume, witness);
    (has_returned ? returned_names : names).insert(witness.name);
  }
  std::ranges::set_difference(names, returned_names, std::inserter(maintenance_nodes_, maintenance_nodes_.end()));
}

// A node's status can predate the moves that earlier passes started, and omits what its backfills still lack.
void Planner::count_copies() {
  const std::span<Candidate> candidates = placement_.get_candidates();
  std::vector<CopyLoad> loads;
  loads.reserve(candidates.size());
  for (const Candidate& candidate : candidates)
    loads.push_back(active_volumes_->get_settled_load(candidate.get_name()));
  active_volumes_->add_settled_shares(placement_);
  const auto count_copy = [&](const std::string& node_name, const VolumeView& volume) {
    Candidate* candidate = placement_.find_candidate(node_name);
    if (candidate != nullptr) loads[candidate - candidates.data()].add_load(get_copy_load(volume));
    return candidate;
  };
  for (const VolumeView* active : active_volumes_->get_volumes()) {
    const VolumeView& volume = *active;
    if (!is_live(volume)) continue;
    const Configuration& configuration = volume.configuration;
    count_copy(configuration.owner.name, volume);
    count_copy(configuration.mirror.name, volume);
    const auto [first_name, second_name] = get_final_copies(volume);
    placement_.add_rack_shares(first_name, second_name, get_copy_load(volume));
    for (const std::string_view name : {first_name, second_name})
      placement_.count_shard_copy(find_shard_root(configuration), name);
    if (const std::uint64_t byte_count = get_backfill_bytes(volume); byte_count > 0) {
      if (!volume.move) backfill_bytes_[configuration.mirror.name] += byte_count;
      // A backfill takes its host's link before any move does.
      Candidate* mirror = placement_.find_candidate(configuration.mirror.name);
      if (mirror != nullptr && get_running_backfill_bytes(input_.view.nodes, volume) > 0)
        Placement::add_incoming_bytes(*mirror, byte_count);
    }
    if (Candidate* destination = volume.move ? count_copy(volume.move->plan.destination_name, volume) : nullptr)
      Placement::add_incoming_bytes(*destination, get_uncopied_bytes(volume));
  }
  for (std::size_t index = 0; index < candidates.size(); ++index)
    placement_.raise_load(candidates[index], loads[index]);
}

void Planner::count_recopied_bytes() {
  for (const auto& [id, volume] : input_.view.volumes) {
    if (!is_live(volume)) continue;
    const Configuration& configuration = volume.configuration;
    const auto count_copy = [&](const std::string& name) {
      if (has_crashed(name)) recopied_bytes_ += volume.allocated_bytes;
    };
    // The owner's report of a seed can be two seconds old, so the seed counts as complete.
    if (volume.move) count_copy(volume.move->plan.destination_name);
    count_copy(configuration.owner.name);
    count_copy(configuration.mirror.name);
    if (is_witness_displaced(configuration)) count_copy(configuration.witness.name);
  }
}

std::size_t Planner::count_silent_hosts() const {
  std::set<std::string> host_names;
  for (const NodeView& node : input_.view.nodes) {
    const Member member{.name = node.entry.name};
    if (!node.status && !has_crashed(member.name) && !is_draining(member.name) && !is_in_maintenance(member) &&
        get_unresponsive_duration(member) < input_.grace) {
      host_names.insert(get_host_name(node.entry));
    }
  }
  return host_names.size();
}

// A freeze or a partition usually ends within kSilenceTimeout. A crashed process is known to have stopped, and
// nothing tells when it restarts, so the timeout follows the cost of copying its data again. One wait covers all
// crashed nodes, such as those of one host, so that cost is their total.
Duration Planner::get_outage_timeout(const std::string& node_name) const {
  if (has_mass_outage_ && !is_draining(node_name)) return input_.grace;
  const Duration limit = std::min(kBriefOutageDuration, input_.grace);
  if (!has_crashed(node_name)) return std::min(kSilenceTimeout, limit);
  if (input_.peak_fleet_rate == 0) return limit;
  const std::chrono::duration<double> timeout(kRecopyTimeFactor * static_cast<double>(recopied_bytes_) /
                                              input_.peak_fleet_rate);
  return timeout < limit ? std::chrono::duration_cast<Duration>(timeout) : limit;
}

void Planner::limit_move_rates(std::uint64_t bytes_per_second) {
  const auto get_bytes = [&](const PlannedAction& action) {
    return static_cast<double>(get_planned_bytes(input_.view.volumes.at(action.volume)));
  };
  std::map<NodeId, double> source_bytes;
  for (const PlannedAction& action : plan_.actions) {
    if (const auto* seed = std::get_if<SeedRequest>(&action.request))
      source_bytes[seed->plan.source] += get_bytes(action);
  }
  for (PlannedAction& action : plan_.actions) {
    auto* seed = std::get_if<SeedRequest>(&action.request);
    if (seed == nullptr) continue;
    const double rate = static_cast<double>(bytes_per_second) * get_bytes(action) / source_bytes[seed->plan.source];
    seed->plan.rate_limit = static_cast<std::uint64_t>(std::clamp(rate, 1.0, 0x1p63));
  }
}

Duration Planner::get_unresponsive_duration(const Member& member) const {
  const NodeView* node = input_.view.nodes.find_node(member.name);
  if (node == nullptr) return Duration::max();
  if (node->is_retired || retired_nodes_.contains(member.id)) return Duration::max();
  if (node->status) return node->status->node.id == member.id ? Duration() : Duration::max();
  const auto found = input_.unresponsive_durations.find(member.name);
  return found == input_.unresponsive_durations.end() ? Duration() : found->second;
}

const AttemptHistory& Planner::get_attempts(const VolumeView& volume) const {
  static const AttemptHistory kNone;
  const auto found = input_.attempts.find(volume.configuration.volume);
  return found == input_.attempts.end() ? kNone : found->second;
}

PlacementLimits Planner::get_separation_limits(const VolumeView& volume) const {
  return {.max_sharing_cost = get_topology().get_sharing_cost(MemberNames::from_configuration(volume.configuration))};
}

PlacementLimits Planner::get_drain_limits(const VolumeView& volume) const {
  const Configuration& configuration = volume.configuration;
  const auto keeps_racks_apart = [&](const Member* member) {
    const NodeStatus* status = input_.view.nodes.find_status(*member);
    return status != nullptr && status->intent.keeps_racks_apart && is_draining(member->name);
  };
  const std::array members{&configuration.owner, &configuration.mirror, &configuration.witness};
  return keeps_racks_apart_ || std::ranges::any_of(members, keeps_racks_apart) ? get_separation_limits(volume)
                                                                               : PlacementLimits();
}

PlacementRequest Planner::make_request(const VolumeView& volume, Purpose purpose) const {
  const auto peers = input_.unreachable_peers.find(volume.configuration.owner.name);
  return {.purpose = purpose,
          .volume = volume.configuration.volume,
          .copy = get_copy_load(volume),
          .root = find_shard_root(volume.configuration),
          .avoided_nodes = peers == input_.unreachable_peers.end() ? nullptr : &peers->second};
}

std::optional<Relocation> Planner::choose_relocation(const VolumeView& volume, const MemberNames& members, Role role,
                                                     const PlacementLimits& limits) {
  const Topology& topology = get_topology();
  const Member& witness = volume.configuration.witness;
  Relocation relocation{.role = role, .members = members};
  MemberNames& result = relocation.members;
  const auto choose_witness = [&](std::string_view excluded_name) {
    PlacementRequest request = make_request(volume, Purpose::witness);
    request.copy_name = result.owner;
    request.other_member_name = result.mirror;
    request.excluded_name = excluded_name;
    if (role == Role::witness) request.limits.scope = limits.scope;
    request.limits.max_sharing_cost =
        limits.max_sharing_cost - topology.get_sharing_cost({.owner = result.owner, .mirror = result.mirror});
    return placement_.choose_node(request);
  };
  if (role == Role::witness) {
    // A new node under the name of the old witness is a candidate.
    relocation.destination = choose_witness(is_unresponsive(witness) ? "" : members.witness);
    if (relocation.destination == nullptr) return std::nullopt;
    result.witness = relocation.destination->get_name();
    return relocation;
  }

  // A witness in maintenance takes its copy's role back only if it is still the witness.
  const bool keeps_witness =
      members.witness == witness.name && is_in_maintenance(witness) && !is_draining(witness.name);
  const std::string_view source_name = result.get_name(role);
  PlacementRequest request = make_request(volume, Purpose::moved_copy);
  request.copy_name = members.get_other_copy(role);
  if (keeps_witness) request.other_member_name = members.witness;
  request.excluded_name = source_name;
  request.limits = limits;
  for (const RecordSummary& record : volume.records) {
    const bool is_seed = volume.move && volume.move->plan.destination_name == record.node.name;
    if (is_seed || is_copy(find_role(volume.configuration, record.node.id)) ||
        record.allocated_bytes <= request.retained_bytes)
      continue;
    request.retaining_name = record.node.name;
    request.retained_bytes = record.allocated_bytes;
  }
  relocation.destination = placement_.choose_node(request);
  if (relocation.destination == nullptr) return std::nullopt;
  result.get_name(role) = relocation.destination->get_name();
  if (topology.is_same_host(result.witness, result.get_name(role))) result.witness = source_name;
  const bool is_witness_draining = is_draining(std::string(result.witness));
  const bool may_replace_witness = !keeps_witness && (is_witness_draining || topology.get_sharing_cost(result) > 0);
  if (Candidate* other = may_replace_witness ? choose_witness({}) : nullptr) {
    const MemberNames alternative{result.owner, result.mirror, other->get_name()};
    if (is_witness_draining || topology.get_sharing_cost(alternative) < topology.get_sharing_cost(result)) {
      relocation.new_witness = other;
      result = alternative;
    }
  } else if (is_witness_draining) {
    return std::nullopt;
  }
  return topology.get_sharing_cost(result) <= limits.max_sharing_cost ? std::optional(relocation) : std::nullopt;
}

void Planner::assign_relocation(const VolumeView& volume, const Relocation& relocation) {
  if (relocation.new_witness != nullptr) ++relocation.new_witness->witness_count;
  if (relocation.role == Role::witness) {
    ++relocation.destination->witness_count;
    return;
  }
  placement_.assign_copy(*relocation.destination, get_copy_load(volume));
  const VolumeId root = find_shard_root(volume.configuration);
  placement_.remove_shard_copy(
      root, volume.move ? volume.move->plan.destination_name : get_member(volume.configuration, relocation.role).name);
  placement_.count_shard_copy(root, relocation.destination->get_name());
  placement_.add_rack_shares(relocation.members.owner, relocation.members.mirror, get_copy_load(volume));
  Placement::add_incoming_bytes(*relocation.destination, get_planned_bytes(volume));
}

bool Planner::add_relocation(const VolumeView& volume, const std::optional<Relocation>& relocation,
                             std::string_view initiator) {
  if (!relocation) return false;
  assign_relocation(volume, *relocation);
  ++relocation_counts_[get_member(volume.configuration, relocation->role).name];
  const std::string& name = relocation->destination->get_name();
  if (relocation->role == Role::witness) {
    const auto may_return = [&](const Member& source) {
      return is_displaced(volume.configuration, source.id) && !is_draining(source.name) &&
             get_unresponsive_duration(source) != Duration::max();
    };
    add_verb(volume,
             {.verb = Verb::replace_witness,
              .node_name = name,
              .initiator = std::string(initiator),
              .allows_return = std::ranges::any_of(volume.configuration.backfill_sources, may_return)},
             fmt::format("move the witness from {} to {}", volume.configuration.witness.name, name));
  } else {
    add_move(volume, *relocation, initiator);
  }
  return true;
}

void Planner::add_move(const VolumeView& volume, const Relocation& relocation, std::string_view initiator) {
  const Configuration& configuration = volume.configuration;
  const Member& source = get_member(configuration, relocation.role);
  const std::string& destination_name = relocation.destination->get_name();
  MovePlan plan{.source = source.id,
                .source_name = source.name,
                .destination_name = destination_name,
                .hands_off_when_ready = true,
                .is_repair = relocation.role == Role::mirror && volume.complete_copies.size() < 2,
                .initiator = std::string(initiator),
                .keeps_detached = true,
                .keeps_seed = true};
  // Without a new witness, a move to the witness makes the source the witness.
  const std::string& default_witness =
      destination_name == configuration.witness.name ? source.name : configuration.witness.name;
  if (relocation.members.witness != default_witness) plan.new_witness_name = relocation.members.witness;
  const Target target{configuration.volume, relocation.destination->node->status->node.id, configuration.generation};
  plan_.actions.push_back(
      {configuration.volume, destination_name, SeedRequest{target, plan, configuration.owner},
       fmt::format("move the {} from {} to {}{}", get_role_name(relocation.role), source.name, destination_name,
                   plan.new_witness_name.empty() ? "" : " and the witness to " + plan.new_witness_name)});
}

void Planner::add_redirect(const VolumeView& volume, const Relocation& relocation) {
  const MovePlan& plan = volume.move->plan;
  add_relocation(volume, relocation, plan.initiator);
  PlannedAction& action = plan_.actions.back();
  action.preceding_abort = make_abort(volume);
  action.description =
      fmt::format("abort {}, whose host would finish late, and {}", describe_move(plan), action.description);
}

bool Planner::add_backfill_relocation(const VolumeView& volume, std::string_view initiator,
                                      const PlacementLimits& limits) {
  const Member& mirror = volume.configuration.mirror;
  const std::uint64_t byte_count = get_backfill_bytes(volume);
  const NodeStatus* status = input_.view.nodes.find_status(mirror);
  if (byte_count == 0 || volume.move || volume.state == VolumeState::detached || status == nullptr ||
      backfill_bytes_[mirror.name] <= get_placeable_bytes(*status) ||
      !add_relocation(volume, choose_relocation(volume, Role::mirror, limits), initiator)) {
    return false;
  }
  backfill_bytes_[mirror.name] -= byte_count;
  return true;
}

bool Planner::add_unresponsive_report(const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  const bool has_owner_failed = is_unresponsive(configuration.owner) || is_owner_isolated(volume);
  if (has_owner_failed == is_unresponsive(configuration.mirror)) return false;
  const Role unresponsive_role = has_owner_failed ? Role::owner : Role::mirror;
  const Member& survivor = get_other_copy(configuration, unresponsive_role);
  plan_.actions.push_back({configuration.volume, survivor.name,
                           ReportUnresponsiveRequest{{configuration.volume, survivor.id, configuration.generation},
                                                     /*is_from_planner=*/true},
                           fmt::format("report to {} that {} is unresponsive", survivor.name,
                                       get_member(configuration, unresponsive_role).name)});
  return true;
}

void Planner::add_failover(const VolumeView& volume, Role role) {
  const Configuration& configuration = volume.configuration;
  const Member& survivor = get_other_copy(configuration, role);
  plan_.actions.push_back(
      {configuration.volume, survivor.name,
       VerbRequest{.target = {configuration.volume, survivor.id, configuration.generation},
                   .verb = Verb::failover,
                   .initiator = "orchestrator"},
       fmt::format("fail over from {} to {}", get_member(configuration, role).name, survivor.name)});
}

bool Planner::add_informs(const VolumeView& volume) {
  const auto requests = list_inform_requests(volume, input_.view.nodes);
  for (const auto& [name, request] : requests) {
    plan_.actions.push_back({request.volume, name, request,
                             fmt::format("inform {} of generation {}", name, volume.configuration.generation)});
  }
  return !requests.empty();
}

void Planner::add_abort(const VolumeView& volume, std::string_view reason) {
  add_verb(volume, make_abort(volume), fmt::format("abort {}, {}", describe_move(volume.move->plan), reason));
}

bool Planner::has_draining_member(const VolumeView& volume) const {
  const Configuration& configuration = volume.configuration;
  return is_draining(configuration.owner.name) || is_draining(configuration.mirror.name) ||
         is_draining(configuration.witness.name);
}

// A failover can put the copy that stays into the destination's rack. Separating them after the handoff would copy
// the whole volume again, and later. The displaced node's return would undo that, so it has its time first.
bool Planner::needs_other_rack(const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  const Role role = find_role(configuration, volume.move->plan.source);
  if (!configuration.displacement || !is_copy(role) || !is_planned_move(volume.move->plan)) return false;
  const auto shares_rack = [&](std::string_view name) {
    return get_topology().get_proximity(name, get_other_copy(configuration, role).name) != Proximity::different_racks;
  };
  if (!shares_rack(volume.move->plan.destination_name)) return false;
  const Member& witness = configuration.witness;
  if (is_witness_displaced(configuration) && (is_in_maintenance(witness) || !has_outlasted_brief_outage(witness)))
    return false;
  const std::optional<Relocation> relocation = choose_relocation(volume, role, get_drain_limits(volume));
  return relocation && !shares_rack(relocation->destination->get_name());
}

Duration Planner::get_destination_timeout(const VolumeView& volume) const {
  const MoveStatus& move = *volume.move;
  const MovePlan& plan = move.plan;
  const bool is_urgent = plan.is_offline || plan.is_repair;
  if (move.copied_bytes > 0 && !is_urgent && is_in_maintenance({.name = plan.destination_name})) return Duration::max();
  // Nobody would start a user's move again, so it outlasts a reboot unless something else waits for its end.
  if (!is_planned_move(plan))
    return is_urgent || has_draining_member(volume) ? input_.grace : std::max(input_.grace, kRebootTimeout);
  Duration base = get_outage_timeout(plan.destination_name);
  if (is_urgent) base = std::min(base, kUrgentDestinationTimeout);
  const Duration copy_time = static_cast<std::int64_t>(move.copied_bytes / kCopiedBytesPerTimeoutSecond) * 1s;
  return std::min(base + copy_time, kRebootTimeout);
}

std::string Planner::supervise_move(const VolumeView& volume) {
  const MoveStatus& move = *volume.move;
  const MovePlan& plan = move.plan;
  const std::string move_name = describe_move(plan);
  if (is_draining(plan.destination_name)) {
    add_abort(volume, "which is draining");
    return {};
  }
  if (plan.initiator == kSenderBalanceInitiator && has_draining_member(volume) && !is_draining(plan.source_name)) {
    add_abort(volume, "which would delay a drain");
    return {};
  }
  if (needs_other_rack(volume)) {
    add_abort(volume, "which now shares a rack with the other copy");
    return {};
  }
  const NodeView* destination = input_.view.nodes.find_node(plan.destination_name);
  if (destination == nullptr || !destination->status) {
    if (get_unresponsive_duration({.name = plan.destination_name}) >= get_destination_timeout(volume))
      add_abort(volume, "which is unreachable");
    return "the destination of " + move_name + " is unreachable";
  }

  if (input_.cut_off_moves.contains(plan.id)) {
    // A user has chosen that destination, and a returning node would only start its move again.
    if (is_planned_move(plan) && !has_mass_outage_) add_abort(volume, "which the owner cannot reach");
    return fmt::format("the owner {} cannot reach the destination of {}", volume.configuration.owner.name, move_name);
  }
  if (!plan.hands_off_when_ready)
    return fmt::format("{}, seeded by {}, waits for a handoff or an abort", move_name, plan.initiator);
  // A destination in maintenance postpones the handoff without a time limit.
  if (destination->status->intent.is_in_maintenance && (is_planned_move(plan) || has_draining_member(volume)) &&
      std::chrono::milliseconds(move.idle_ms) >= get_maintenance_timeout()) {
    add_abort(volume, "which is still in maintenance");
    return {};
  }
  if (is_planned_move(plan) && move.phase == MovePhase::ready && move.idle_ms >= kReadyTimeoutMs) {
    add_verb(volume, {.verb = Verb::handoff, .move = plan.id, .initiator = "orchestrator"}, "commit " + move_name);
  }
  if (move.last_error.empty() || move.idle_ms < kReadyTimeoutMs) return {};
  // The free bytes exclude what the incoming moves still need, so the next placement chooses another node or none.
  if (is_planned_move(plan) && move.phase < MovePhase::ready && get_placeable_bytes(*destination->status) == 0)
    add_abort(volume, "which has run out of space");
  return move_name + " is stalled: " + move.last_error;
}

void Planner::add_pending(const VolumeView& volume, std::string cause, bool is_permanent, bool lacks_space) {
  plan_.pending.push_back({volume.configuration.volume, std::move(cause), is_permanent, {}, lacks_space});
}

bool Planner::defer_relocation(const VolumeView& volume, Role role) {
  const std::string& name = get_member(volume.configuration, role).name;
  const auto limit = input_.relocation_limits.find(name);
  if (limit == input_.relocation_limits.end() || relocation_counts_[name] < limit->second) return false;
  plan_.pending.push_back(
      {.volume = volume.configuration.volume, .deferred_bytes = is_copy(role) ? volume.allocated_bytes : 0});
  return true;
}

void Planner::add_verb(const VolumeView& volume, VerbRequest request, std::string description) {
  const Configuration& configuration = volume.configuration;
  request.target = get_owner_target(configuration);
  plan_.actions.push_back({configuration.volume, configuration.owner.name, std::move(request), std::move(description)});
}

bool is_drain_limited(const PlanInput& input) {
  return std::ranges::any_of(input.view.nodes, [&](const NodeView& node) {
    return node.status && input.draining_nodes.contains(node.entry.name) &&
           (node.status->intent.is_drain_paused || node.status->intent.drain_rate_limit > 0);
  });
}

const Member& get_other_copy(const Configuration& configuration, Role role) {
  return role == Role::owner ? configuration.mirror : configuration.owner;
}

bool Planner::is_owner_isolated(const VolumeView& volume) {
  const RecordSummary* owner = find_record(volume, volume.configuration.owner.id);
  const RecordSummary* mirror = find_record(volume, volume.configuration.mirror.id);
  return owner != nullptr && mirror != nullptr && owner->generation == mirror->generation &&
         owner->state == LocalState::recovering && mirror->state == LocalState::attached;
}

std::uint64_t get_uncopied_bytes(const VolumeView& volume) {
  const std::uint64_t planned_bytes = get_planned_bytes(volume);
  return planned_bytes - std::min(planned_bytes, volume.move ? volume.move->copied_bytes : 0);
}

const Member* find_displaced_member(const VolumeView& volume) {
  for (const Member& source : volume.configuration.backfill_sources) {
    if (is_displaced(volume.configuration, source.id) && volume.complete_copies.size() < 2) return &source;
  }
  return nullptr;
}

bool has_repair_to(const VolumeView& volume, const Member& destination) {
  return volume.move && volume.move->plan.is_repair && volume.move->plan.destination_name == destination.name;
}

std::uint64_t get_running_backfill_bytes(const NodeTable& nodes, const VolumeView& volume) {
  const Member* member = find_displaced_member(volume);
  const NodeStatus* displaced = member != nullptr ? nodes.find_status(*member) : nullptr;
  const bool is_waiting =
      displaced != nullptr ? !is_slow(displaced->intent) : is_witness_displaced(volume.configuration);
  const bool is_replaced = volume.move && volume.move->plan.source == volume.configuration.mirror.id;
  return is_waiting || is_replaced ? 0 : get_backfill_bytes(volume);
}

std::pair<std::string_view, std::string_view> get_final_copies(const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  if (!volume.move) return {configuration.owner.name, configuration.mirror.name};
  const MovePlan& plan = volume.move->plan;
  return {plan.destination_name,
          plan.source == configuration.owner.id ? configuration.mirror.name : configuration.owner.name};
}

void sort_largest_first(std::vector<const VolumeView*>& volumes) {
  std::ranges::sort(volumes, std::greater(), [](const VolumeView* volume) {
    return std::pair(get_planned_bytes(*volume), volume->configuration.volume);
  });
}

std::string describe_unknown_state(const VolumeView& volume) {
  return fmt::format("its state is unknown without {}", fmt::join(volume.needed_nodes, ", "));
}

bool is_planned_move(const MovePlan& plan) {
  return plan.hands_off_when_ready &&
         (plan.initiator == kDrainInitiator || plan.initiator == kRepairInitiator ||
          plan.initiator == kRebalanceInitiator || plan.initiator == kSenderBalanceInitiator);
}

}  // namespace fhv
