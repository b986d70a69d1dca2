// Derives one volume's state from the reports of the nodes. Pure: no I/O and no clock.

#include <algorithm>
#include <array>

#include "fleet/view.h"

namespace fhv {
namespace {

// What one member of the latest generation said.
struct MemberAnswer {
  const Member* member = nullptr;
  const NodeStatus* node = nullptr;      // nullptr if the member is unresponsive.
  const VolumeStatus* report = nullptr;  // nullptr unless it holds the latest generation.

  bool is_in(LocalState state) const { return report != nullptr && report->state == state; }
  // A restarted node may have lost a vote, or a whole generation, with its disk (R13).
  bool may_have_old_disk() const {
    if (node == nullptr) return false;
    return report != nullptr ? report->state == LocalState::catching_up : node->node.boot != member->boot;
  }
  bool may_have_voted() const {
    return node == nullptr || may_have_old_disk() || is_in(LocalState::moving) || is_in(LocalState::recovering);
  }
};

// The owner, the mirror and the witness.
using Answers = std::array<MemberAnswer, 3>;

MemberAnswer find_answer(const Member& member, Generation generation, const std::vector<VolumeStatus>& reports,
                         const NodeTable& nodes) {
  MemberAnswer answer{.member = &member, .node = nodes.find_status(member)};
  for (const VolumeStatus& report : reports) {
    if (answer.node != nullptr && report.node.id == member.id && report.configuration.generation == generation) {
      answer.report = &report;
    }
  }
  return answer;
}

// True if no successor of the generation can be in effect.
bool is_generation_current(const Answers& answers) {
  const auto& [owner, mirror, witness] = answers;
  if (std::ranges::none_of(answers, &MemberAnswer::report)) return false;
  if (owner.report != nullptr && owner.report->is_authoritative) return true;
  // A successor needs the votes of two members (R1).
  if (std::ranges::count_if(answers, &MemberAnswer::may_have_voted) < 2) return true;
  // Only a copy declares a successor chosen, and it would then report that successor.
  if (owner.node == nullptr || mirror.node == nullptr) return false;
  return witness.node != nullptr || !(owner.may_have_old_disk() || mirror.may_have_old_disk());
}

VolumeState derive_state(const Answers& answers) {
  const auto& [owner, mirror, witness] = answers;
  if (!is_generation_current(answers)) return VolumeState::unknown;
  if (owner.report != nullptr && owner.report->lost_mutation_count > 0) return VolumeState::degraded;
  if (owner.is_in(LocalState::moving) || mirror.is_in(LocalState::moving)) return VolumeState::moving;
  if (owner.is_in(LocalState::detached)) return VolumeState::detached;
  const bool is_healthy = owner.is_in(LocalState::attached) && owner.report->is_complete &&
                          mirror.is_in(LocalState::attached) && mirror.report->is_complete;
  return is_healthy ? VolumeState::attached : VolumeState::degraded;
}

// Prefers the destination's report, which has the progress.
std::optional<MoveStatus> select_move(const Configuration& latest, const std::vector<VolumeStatus>& reports) {
  std::optional<MoveStatus> move;
  bool has_owner_report = false;
  for (const VolumeStatus& report : reports) {
    if (report.node.id == latest.owner.id && report.configuration.generation == latest.generation) {
      has_owner_report = true;
      move = report.move;
    }
  }
  for (const VolumeStatus& report : reports) {
    if (!report.move || report.move->plan.destination_name != report.node.name) continue;
    const bool has_ended =
        is_copy(find_role(latest, report.node.id)) && report.configuration.generation < latest.generation;
    // A destination that is cut off from the owner does not hear of an abort.
    if (has_owner_report && !move && report.move->disconnected_ms >= kMoveDisconnectionLimitMs) continue;
    if (!has_ended && (!move || move->plan.id == report.move->plan.id)) return report.move;
  }
  return move;
}

std::vector<std::string> list_needed_nodes(const Answers& answers) {
  const bool has_unresponsive_member = !std::ranges::all_of(answers, &MemberAnswer::node);
  std::vector<std::string> names;
  for (const MemberAnswer& answer : answers) {
    if (answer.node == nullptr || !has_unresponsive_member) names.push_back(answer.member->name);
  }
  return names;
}

}  // namespace

VolumeView resolve_volume(const Configuration& latest, const std::vector<VolumeStatus>& reports,
                          const NodeTable& nodes) {
  const Answers answers = {find_answer(latest.owner, latest.generation, reports, nodes),
                           find_answer(latest.mirror, latest.generation, reports, nodes),
                           find_answer(latest.witness, latest.generation, reports, nodes)};
  const auto& [owner, mirror, witness] = answers;
  VolumeView volume{.configuration = latest, .state = derive_state(answers)};
  volume.records.reserve(reports.size());
  for (const VolumeStatus& report : reports) {
    volume.records.push_back({report.node, report.configuration.generation, report.state, report.has_data,
                              report.allocated_bytes, report.branch_state});
    if (report.branch_state != BranchState::none) volume.conflicting_nodes.push_back(report.node.name);
    std::ranges::copy(report.interruptions, std::back_inserter(volume.interruptions));
    if (!report.is_authoritative) continue;
    volume.authoritative.push_back(report.node.name);
    volume.has_disagreement |= &report != owner.report;
  }
  std::ranges::sort(volume.interruptions, {}, &Interruption::generation);
  if (latest.is_deleted) return volume;

  for (const MemberAnswer& copy : {owner, mirror}) {
    if (copy.report == nullptr) continue;
    if (volume.complete_copies.empty()) {
      volume.allocated_bytes = copy.report->allocated_bytes;
      volume.snapshot_bytes = copy.report->snapshot_bytes;
    }
    if (volume.damage.empty()) volume.damage = copy.report->damage;
    if (copy.report->is_complete) volume.complete_copies.push_back(copy.member->name);
  }
  for (const MemberAnswer& answer : answers) volume.has_disagreement |= answer.node && !answer.report;
  if (volume.state == VolumeState::unknown) volume.needed_nodes = list_needed_nodes(answers);
  volume.move = select_move(latest, reports);
  volume.is_witness_confirmed = witness.report != nullptr;
  if (owner.report == nullptr) return volume;
  volume.lost_mutation_count = owner.report->lost_mutation_count;
  volume.proposed_witness_name = owner.report->proposed_witness_name;
  return volume;
}

}  // namespace fhv
