#include "orchestrator/plan.h"

#include <algorithm>

#include "fleet/intent.h"
#include "fleet/move.h"
#include "fleet/volumes.h"

namespace fhv {
namespace {

// A restarted destination resumes from its cursor, so the wait for it grows with what an abort would discard.
constexpr Duration kDestinationTimeout = 1500ms;
constexpr std::uint64_t kCopiedBytesPerTimeoutSecond = 256 * kMiB;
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
    : input_(input), placement_(input.view.nodes, input.draining_nodes), maintenance_nodes_(input.maintenance_nodes) {
  for (const NodeView& node : input.view.nodes) {
    if (node.status)
      retired_nodes_.insert(node.status->intent.retired_nodes.begin(), node.status->intent.retired_nodes.end());
  }
  for (const auto& [id, volume] : input.view.volumes) {
    const Configuration& configuration = volume.configuration;
    // A stopped node cannot report its intent, but the volumes that it was rotated out of do.
    if (is_live(volume) && is_witness_displaced(configuration) && configuration.displacement->is_planned &&
        is_silent(configuration.witness)) {
      maintenance_nodes_.insert(configuration.witness.name);
    }
    if (!volume.move) continue;
    if (Candidate* destination = placement_.find_candidate(volume.move->plan.destination_name)) {
      Placement::add_incoming_bytes(*destination, get_uncopied_bytes(volume));
    }
  }
  typical_rate_ = estimate_receive_rates(placement_, input.link_rates);
}

Plan Planner::finish() && {
  std::vector<Transfer> transfers;
  std::vector<MovePlan*> new_plans;
  std::set<VolumeId> seeded_volumes;
  for (PlannedAction& action : plan_.actions) {
    if (auto* seed = std::get_if<SeedRequest>(&action.request)) {
      new_plans.push_back(&seed->plan);
      seeded_volumes.insert(action.volume);
      transfers.push_back(make_transfer(placement_, input_.view.volumes.at(action.volume), seed->plan));
    }
  }
  if (new_plans.empty()) return std::move(plan_);
  for (const auto& [id, volume] : input_.view.volumes) {
    if (volume.move && !seeded_volumes.contains(id))
      transfers.push_back(make_transfer(placement_, volume, volume.move->plan));
  }
  balance_senders(transfers);
  for (std::size_t index = 0; index < new_plans.size(); ++index) {
    if (!transfers[index].is_fixed) new_plans[index]->source_share_permille = transfers[index].source_share_permille;
  }
  return std::move(plan_);
}

bool Planner::has_new_moves() const {
  return std::ranges::any_of(
      plan_.actions, [](const PlannedAction& action) { return std::holds_alternative<SeedRequest>(action.request); });
}

bool Planner::is_drain_limited() const {
  return std::ranges::any_of(input_.view.nodes, [&](const NodeView& node) {
    return node.status && is_draining(node.entry.name) &&
           (node.status->intent.is_drain_paused || node.status->intent.drain_rate_limit > 0);
  });
}

Duration Planner::get_silence(const Member& member) const {
  const NodeView* node = input_.view.nodes.find_node(member.name);
  if (node == nullptr) return Duration::max();
  if (retired_nodes_.contains(member.id)) return Duration::max();
  if (node->status) return node->status->node.id == member.id ? Duration() : Duration::max();
  const auto found = input_.silences.find(member.name);
  return found == input_.silences.end() ? Duration() : found->second;
}

const AttemptHistory& Planner::get_attempts(const VolumeView& volume) const {
  static const AttemptHistory kNone;
  const auto found = input_.attempts.find(volume.configuration.volume);
  return found == input_.attempts.end() ? kNone : found->second;
}

int Planner::count_shared_racks(std::string_view witness_name, std::string_view first_name,
                                std::string_view second_name) const {
  return int{placement_.is_same_rack(witness_name, first_name)} +
         int{placement_.is_same_rack(witness_name, second_name)};
}

Candidate* Planner::choose_destination(const VolumeView& volume, Role source_role) {
  const Configuration& configuration = volume.configuration;
  const Separation separations[] = {{get_other_copy(configuration, source_role).name},
                                    {get_member(configuration, source_role).name, 0}};
  return placement_.choose_destination(configuration.volume, get_planned_bytes(volume), separations);
}

bool Planner::add_move(const VolumeView& volume, Role source_role, Candidate* destination, std::string_view initiator) {
  if (destination == nullptr) return false;
  const Configuration& configuration = volume.configuration;
  const Member& source = get_member(configuration, source_role);
  const std::string& staying_name = get_other_copy(configuration, source_role).name;
  const std::string& destination_name = destination->get_name();
  MovePlan plan{.source = source.id,
                .source_name = source.name,
                .destination_name = destination_name,
                .hands_off_when_ready = true,
                .is_repair = source_role == Role::mirror && volume.complete_copies.size() < 2,
                .initiator = std::string(initiator),
                .keeps_detached = true};

  // Without a new witness, a move to the witness makes the source the witness.
  const std::string& default_witness =
      destination_name == configuration.witness.name ? source.name : configuration.witness.name;
  Candidate* witness = placement_.choose_witness(configuration.volume, staying_name, destination_name);
  if (witness == nullptr && is_draining(default_witness)) return false;
  // A witness in maintenance takes its copy's role back only if it is still the witness.
  const bool keeps_witness = is_in_maintenance(configuration.witness) && !is_draining(default_witness);
  if (witness != nullptr && !keeps_witness &&
      (is_draining(default_witness) || count_shared_racks(witness->get_name(), staying_name, destination_name) <
                                           count_shared_racks(default_witness, staying_name, destination_name))) {
    plan.new_witness_name = witness->get_name();
    ++witness->witness_count;
  }
  Placement::assign_copy(*destination, get_planned_bytes(volume));
  const Target target{configuration.volume, destination->node->status->node.id, configuration.generation};
  plan_.actions.push_back(
      {configuration.volume, destination_name, SeedRequest{target, plan, configuration.owner},
       fmt::format("move the {} from {} to {}{}", get_role_name(source_role), source.name, destination_name,
                   plan.new_witness_name.empty() ? "" : " and the witness to " + plan.new_witness_name)});
  return true;
}

bool Planner::add_redirect(const VolumeView& volume, Candidate& destination) {
  const MovePlan& plan = volume.move->plan;
  if (!add_move(volume, find_role(volume.configuration, plan.source), &destination, plan.initiator)) return false;
  PlannedAction& action = plan_.actions.back();
  action.preceding_abort = make_abort(volume);
  action.description =
      fmt::format("abort {}, whose host would finish late, and {}", describe_move(plan), action.description);
  return true;
}

bool Planner::add_witness_change(const VolumeView& volume, std::string_view initiator, bool needs_better_rack) {
  const Configuration& configuration = volume.configuration;
  const std::string& owner_name = configuration.owner.name;
  const std::string& mirror_name = configuration.mirror.name;
  const std::string& witness_name = configuration.witness.name;
  // A new node under the name of the old witness is a candidate.
  Candidate* witness = placement_.choose_witness(configuration.volume, owner_name, mirror_name,
                                                 is_silent(configuration.witness) ? "" : witness_name);
  if (witness == nullptr || (needs_better_rack && count_shared_racks(witness->get_name(), owner_name, mirror_name) >=
                                                      count_shared_racks(witness_name, owner_name, mirror_name))) {
    return false;
  }
  ++witness->witness_count;
  add_verb(volume,
           {.verb = Verb::replace_witness, .node_name = witness->get_name(), .initiator = std::string(initiator)},
           fmt::format("move the witness from {} to {}", witness_name, witness->get_name()));
  return true;
}

bool Planner::add_silence_report(const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  if (is_silent(configuration.owner) == is_silent(configuration.mirror)) return false;
  const Role silent_role = is_silent(configuration.owner) ? Role::owner : Role::mirror;
  const Member& survivor = get_other_copy(configuration, silent_role);
  plan_.actions.push_back(
      {configuration.volume, survivor.name,
       ReportSilentRequest{{configuration.volume, survivor.id, configuration.generation}},
       fmt::format("report to {} that {} is silent", survivor.name, get_member(configuration, silent_role).name)});
  return true;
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

std::string Planner::supervise_move(const VolumeView& volume) {
  const MoveStatus& move = *volume.move;
  const MovePlan& plan = move.plan;
  const std::string move_name = describe_move(plan);
  if (is_draining(plan.destination_name)) {
    add_abort(volume, "which is draining");
    return {};
  }
  const NodeView* destination = input_.view.nodes.find_node(plan.destination_name);
  if (destination == nullptr || !destination->status) {
    const Duration timeout =
        kDestinationTimeout + static_cast<std::int64_t>(move.copied_bytes / kCopiedBytesPerTimeoutSecond) * 1s;
    if (get_silence({.name = plan.destination_name}) >=
        (is_planned_move(plan) ? std::min(timeout, input_.grace) : input_.grace)) {
      add_abort(volume, "which is unreachable");
    }
    return "the destination of " + move_name + " is unreachable";
  }

  if (!plan.hands_off_when_ready)
    return fmt::format("{}, seeded by {}, waits for a handoff or an abort", move_name, plan.initiator);
  if (is_planned_move(plan) && move.phase == MovePhase::ready && move.idle_ms >= kReadyTimeoutMs) {
    add_verb(volume, {.verb = Verb::handoff, .move = plan.id, .initiator = "orchestrator"}, "commit " + move_name);
  }
  return move.last_error.empty() || move.idle_ms < kReadyTimeoutMs ? "" : move_name + " is stalled: " + move.last_error;
}

void Planner::add_pending(const VolumeView& volume, std::string cause, bool is_permanent) {
  plan_.pending.push_back({volume.configuration.volume, std::move(cause), is_permanent});
}

void Planner::add_verb(const VolumeView& volume, VerbRequest request, std::string description) {
  const Configuration& configuration = volume.configuration;
  request.target = get_owner_target(configuration);
  plan_.actions.push_back({configuration.volume, configuration.owner.name, std::move(request), std::move(description)});
}

const Member& get_other_copy(const Configuration& configuration, Role role) {
  return role == Role::owner ? configuration.mirror : configuration.owner;
}

std::uint64_t get_planned_bytes(const VolumeView& volume) {
  // At most 1/64 of the size, or 256 KiB.
  const std::uint64_t unit = std::max(256 * kKiB, std::bit_floor(volume.allocated_bytes) / 64);
  return (volume.allocated_bytes / unit + 1) * unit;
}

std::uint64_t get_uncopied_bytes(const VolumeView& volume) {
  const std::uint64_t planned_bytes = get_planned_bytes(volume);
  return planned_bytes - std::min(planned_bytes, volume.move ? volume.move->copied_bytes : 0);
}

Transfer make_transfer(const Placement& placement, const VolumeView& volume, const MovePlan& plan) {
  const Configuration& configuration = volume.configuration;
  return {.source_host = placement.find_host(plan.source_name),
          .other_host = placement.find_host(get_other_copy(configuration, find_role(configuration, plan.source)).name),
          .byte_count = plan.id ? get_uncopied_bytes(volume) : get_planned_bytes(volume),
          .source_share_permille =
              volume.complete_copies == std::vector{plan.source_name} ? 1000 : plan.source_share_permille.value_or(500),
          .is_fixed = static_cast<bool>(plan.id) || volume.complete_copies.size() < 2};
}

void sort_largest_first(std::vector<const VolumeView*>& volumes) {
  std::ranges::sort(volumes, std::greater(), [](const VolumeView* volume) {
    return std::pair(get_planned_bytes(*volume), volume->configuration.volume);
  });
}

bool is_planned_move(const MovePlan& plan) {
  return plan.hands_off_when_ready && (plan.initiator == kDrainInitiator || plan.initiator == kRepairInitiator ||
                                       plan.initiator == kRebalanceInitiator);
}

}  // namespace fhv
