#include "name_protocol.h"

#include <algorithm>
#include <bit>

namespace fhv::model {
namespace {

constexpr int kMemberCount = 3;

}  // namespace

void NameProtocol::record_answer(FleetQuery& query, int node) const {
  query.answered_nodes |= 1 << node;
  if (has_node(state_.unaudited_nodes, node) && !options_.no_audit) query.has_unaudited_node = 1;
}

// As NodeTable::can_hide_volume, with one node per rack.
bool NameProtocol::can_hide_volume(const FleetQuery& query) const {
  return options_.node_count - std::popcount(query.answered_nodes) + query.has_unaudited_node >= kMemberCount;
}

bool NameProtocol::has_all_answers(const Creator& creator) const {
  const bool has_unresponsive_member =
      (creator.members & ~creator.query.answered_nodes) != 0 && !options_.no_own_claim_check;
  return !can_hide_volume(creator.query) && !has_unresponsive_member;
}

void NameProtocol::expand_restarts(int node) {
  const auto add_restart = [&](const char* name) -> NameState& {
    NameState& next = add_transition(name, node);
    next.unaudited_nodes |= 1 << node;
    if (next.auditor.is_running != 0) next.auditor.restarted_nodes |= 1 << node;
    return next;
  };
  if (state_.restart_count < options_.restart_limit) ++add_restart("restarts").restart_count;
  if (state_.lost_disk_count < options_.old_disk_limit) {
    NameState& next = add_restart("restarts with an empty disk");
    ++next.lost_disk_count;
    for (NodeSet& holders : next.record_holders) holders &= ~(1 << node);
  }
}

// By symmetry, two placements differ only in the number of nodes that they share.
void NameProtocol::expand_placements() {
  constexpr NodeSet kFirstMembers = (1 << kMemberCount) - 1;
  for (int shift = 0; shift + kMemberCount <= options_.node_count; ++shift) {
    NameState& next = add_transition("is the first member of creator", shift, 1);
    next.creators[0].members = kFirstMembers;
    next.creators[1].members = kFirstMembers << shift;
  }
}

void NameProtocol::expand_creator(int creator_index, int node) {
  const Creator& creator = state_.creators[creator_index];
  const bool has_claimed = creator.claimed_members == creator.members;
  if (has_node(creator.members & ~creator.claimed_members, node)) {
    NameState& next = add_transition("stores the claim of creator", node, creator_index);
    next.record_holders[creator_index] |= 1 << node;
    next.creators[creator_index].claimed_members |= 1 << node;
  }
  // Further answers can only cancel the claim.
  if (has_all_answers(creator) || has_node(creator.query.answered_nodes, node) ||
      (!has_claimed && !options_.no_query_after_claim))
    return;
  const bool lacks_own_claim =
      has_node(creator.claimed_members & ~state_.record_holders[creator_index], node) && !options_.no_own_claim_check;
  // The creator would cancel its claim, after which no violation is possible.
  if (has_node(state_.record_holders[1 - creator_index], node) || lacks_own_claim) return;
  record_answer(add_transition("answers the query of creator", node, creator_index).creators[creator_index].query,
                node);
}

void NameProtocol::expand_activation(int creator_index) {
  const Creator& creator = state_.creators[creator_index];
  if (creator.claimed_members != creator.members || !has_all_answers(creator)) return;
  NameState& next = add_transition("the claim is activated by creator", kNoNode, creator_index);
  next.creators[creator_index] = {.is_activated = 1};
  if (next.creators[1 - creator_index].is_activated != 0) next.violation = Violation::name_owned_twice;
}

void NameProtocol::expand_audit(int node) {
  const Auditor& auditor = state_.auditor;
  if (!has_node(auditor.query.answered_nodes, node)) {
    Auditor& next = add_transition("answers the audit", node).auditor;
    record_answer(next.query, node);
    for (int index = 0; index < kCreatorCount; ++index) {
      if (has_node(state_.record_holders[index], node)) ++next.record_counts[index];
    }
    if (options_.audit_confirms_later_boot) next.restarted_nodes &= ~(1 << node);
    return;
  }
  const bool lacks_record =
      !options_.audit_ignores_missing_records &&
      std::ranges::any_of(auditor.record_counts, [](int count) { return count > 0 && count < kMemberCount; });
  if (!has_node(state_.unaudited_nodes & ~auditor.restarted_nodes, node) || can_hide_volume(auditor.query) ||
      lacks_record) {
    return;
  }
  add_transition("is confirmed by the audit", node).unaudited_nodes &= ~(1 << node);
}

void NameProtocol::add_transitions() {
  if (state_.creators[0].members == 0 && state_.creators[0].is_activated == 0) return expand_placements();
  // An audit confirms only the nodes that were unaudited when it began.
  const bool has_audit_effect = state_.unaudited_nodes != 0 || options_.audit_confirms_later_boot;
  if (state_.auditor.is_running == 0 && has_audit_effect && !options_.no_audit)
    add_transition("the audit begins", kNoNode).auditor.is_running = 1;
  for (int node = 0; node < options_.node_count; ++node) {
    expand_restarts(node);
    if (state_.auditor.is_running != 0) expand_audit(node);
  }
  for (int index = 0; index < kCreatorCount; ++index) {
    if (state_.creators[index].is_activated != 0) continue;
    for (int node = 0; node < options_.node_count; ++node) expand_creator(index, node);
    expand_activation(index);
  }
}

}  // namespace fhv::model
