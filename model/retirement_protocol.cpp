#include "retirement_protocol.h"

#include <algorithm>
#include <bit>

namespace fhv::model {
namespace {

NodeSet make_set(int first, int second) { return 1 << first | 1 << second; }
NodeSet get_copies(const RetirementGeneration& generation) {
  return make_set(generation.member[kOwner], generation.member[kMirror]);
}
NodeSet get_members(const RetirementGeneration& generation) {
  return get_copies(generation) | 1 << generation.member[kWitness];
}

void install_generation(RetirementState& state, int node, int generation) {
  state.known_generation[node] = std::max<int>(state.known_generation[node], generation);
}

void check_fork(RetirementState& state) {
  for (int later = state.forked_generation + 1; state.forked_generation != 0 && later <= kMaxGeneration; ++later) {
    const RetirementGeneration& generation = state.generations[later];
    const bool is_accepted_loss =
        state.is_survivor_witness != 0 && (get_copies(generation) & ~state.retired_nodes) == 0;
    if (generation.has_served != 0 && !is_accepted_loss) state.violation = Violation::two_authoritative;
  }
}

}  // namespace

RetirementState RetirementProtocol::make_initial_state() const {
  RetirementState state{.known_generation = {1, 1, 1}, .latest_generation = 1};
  state.generations[1] = {.member = {0, 1, 2}, .has_served = 1};
  if (options_.node_count > 4) state.absent_nodes = 1 << 4;
  return state;
}

bool RetirementProtocol::accepts_messages(int receiver, int sender) const {
  const bool is_banned = has_node(state_.nodes_with_ban, receiver) && has_node(state_.retired_nodes, sender);
  if (options_.has_unlisted_nodes && (state_.retired_nodes & make_set(receiver, sender)) != 0) return false;
  return receiver != sender && !is_banned && (state_.absent_nodes & make_set(receiver, sender)) == 0;
}

bool RetirementProtocol::can_exchange(int first, int second) const {
  return accepts_messages(first, second) && accepts_messages(second, first);
}

// As needs_recorder in src/ownership/recorder.cpp, which derives this from the history.
bool RetirementProtocol::needs_recorder(const RetirementGeneration& previous, const Members& next,
                                        bool is_handoff) const {
  const NodeSet copies = make_set(next[kOwner], next[kMirror]);
  if (options_.no_recorder) return false;
  if (copies == get_copies(previous))
    return previous.needs_recorder != 0 && previous.has_served == 0 && !options_.recorder_not_inherited;
  if (is_handoff && (options_.no_recorder_after_move || !has_node(copies, previous.member[kOwner]))) return false;
  return (copies & ~get_members(previous)) == 0;
}

void RetirementProtocol::add_ballot(int proposer, int voter, const Members& next, bool is_handoff) {
  RetirementState& state = add_transition(is_handoff ? "hands off to the members" : "recovers with the members",
                                          proposer, next[kOwner] * 100 + next[kMirror] * 10 + next[kWitness]);
  RetirementGeneration& previous = state.generations[state.latest_generation];
  previous.voters = make_set(proposer, voter);
  RetirementGeneration& successor = state.generations[++state.latest_generation];
  std::ranges::copy(next, successor.member.begin());
  successor.proposer = proposer;
  successor.needs_recorder = needs_recorder(previous, next, is_handoff) ? 1 : 0;
}

void RetirementProtocol::expand_ballots(int proposer, int voter) {
  const auto [owner, mirror, witness] = state_.generations[state_.latest_generation].member;
  const int other_copy = proposer == owner ? mirror : owner;
  add_ballot(proposer, voter, {proposer, other_copy, witness}, false);
  add_ballot(proposer, voter, {other_copy, proposer, witness}, false);
  for (int node = 0; node < options_.node_count; ++node) {
    if (node == owner || node == mirror || has_node(state_.absent_nodes, node)) continue;
    const auto select_witness = [&](int replaced) { return node == witness ? replaced : witness; };
    add_ballot(proposer, voter, {proposer, node, select_witness(other_copy)}, false);
    add_ballot(proposer, voter, {node, proposer, select_witness(other_copy)}, false);
    if (proposer != owner) continue;
    add_ballot(proposer, voter, {node, mirror, select_witness(owner)}, true);
    add_ballot(proposer, voter, {owner, node, select_witness(mirror)}, true);
    add_ballot(proposer, voter, {node, owner, select_witness(mirror)}, true);
    add_ballot(proposer, voter, {owner, mirror, node}, true);
  }
}

void RetirementProtocol::expand_learning(int node) {
  const int known = state_.known_generation[node];
  if (known != 0 && known < state_.latest_generation && state_.generations[known + 1].proposer == node) {
    // The voter's reply can have been delayed.
    const int voter = std::countr_zero<NodeSet>(state_.generations[known].voters & ~(1 << node));
    if (accepts_messages(node, voter))
      install_generation(add_transition("declares generation", node, known + 1), node, known + 1);
  }
  for (int source = 0; source < options_.node_count; ++source) {
    const int later = state_.known_generation[source];
    if (later > known && (accepts_messages(node, source) || options_.learns_from_banned))
      install_generation(add_transition("learns from node", node, source), node, later);
  }
}

void RetirementProtocol::expand_owner(int owner) {
  const int number = state_.known_generation[owner];
  const RetirementGeneration& generation = state_.generations[number];
  const int mirror = generation.member[kMirror];
  if (generation.needs_recorder != 0 && generation.is_recorded == 0) {
    for (int recorder = 0; recorder < options_.node_count; ++recorder) {
      if (recorder == mirror || !accepts_messages(recorder, owner)) continue;
      RetirementState& next = add_transition("is recorded by node", owner, recorder);
      next.generations[number].is_recorded = 1;
      if (!options_.recorder_only_answers) install_generation(next, recorder, number);
    }
  } else if (generation.has_served == 0 && (generation.voters & get_copies(generation)) == 0 &&
             state_.known_generation[mirror] == number && can_exchange(owner, mirror)) {
    RetirementState& next = add_transition("serves generation", owner, number);
    next.generations[number].has_served = 1;
    check_fork(next);
  }
}

// A survivor with a vote proposes that value, so it continues the same history.
void RetirementProtocol::expand_survivor(int node) {
  // A retirement that missed a node stores NodeIntent::excluded_nodes, which lets no member continue alone.
  const bool trusts_partial_scan =
      options_.trusts_partial_scan || options_.only_operator_checks || options_.has_unlisted_nodes;
  if (has_node(state_.unresponsive_nodes, node) || (state_.unresponsive_nodes != 0 && !trusts_partial_scan)) return;
  // As wait_for_power_off_assertion in src/node/generations/proposer_ballots.cpp.
  if (options_.is_plain_retirement && !options_.survivor_ignores_assertion) return;
  const int number = state_.known_generation[node];
  const RetirementGeneration& generation = state_.generations[number];
  // As replace_retired_copies, which relies on the copies being powered off.
  const bool is_witness = generation.member[kWitness] == node;
  if (state_.forked_generation != 0 || (is_witness && !options_.has_unlisted_nodes) ||
      (get_members(generation) & ~state_.retired_nodes) != 1 << node || has_node(generation.voters, node))
    return;
  // As confirm_last_member in src/node/generations/fleet_query.cpp.
  for (int other = 0; options_.has_unlisted_nodes && !options_.no_last_member_query && other < kMaxNodes; ++other) {
    if (!has_node(state_.retired_nodes, other) && state_.known_generation[other] > number) return;
  }
  RetirementState& next = add_transition("continues alone after generation", node, number);
  next.forked_generation = number;
  next.is_survivor_witness = is_witness ? 1 : 0;
  check_fork(next);
}

// As prepare_retirement and commit_retirement.
void RetirementProtocol::expand_retirement() {
  const NodeSet fleet = ((1 << options_.node_count) - 1) & ~state_.absent_nodes;
  if (state_.phase != RetirementPhase::banning && state_.absent_nodes != 0) {
    RetirementState& next = add_transition("a new node starts");
    if (state_.phase == RetirementPhase::committed && !options_.no_ban_fetch) next.nodes_with_ban |= next.absent_nodes;
    next.absent_nodes = 0;
  }
  for (unsigned nodes = 1; state_.phase == RetirementPhase::none && nodes <= fleet; ++nodes) {
    if (std::popcount(nodes) != options_.retired_count) continue;
    RetirementState& next = add_transition("an operator retires the node set", kNoNode, static_cast<int>(nodes));
    next.phase = RetirementPhase::banning;
    next.retired_nodes = nodes;
  }
  if (state_.phase != RetirementPhase::banning) return;
  const NodeSet survivors = fleet & ~state_.retired_nodes & ~state_.unresponsive_nodes;
  for (int node = 0; node < options_.node_count; ++node) {
    if (has_node(survivors & ~state_.scanned_nodes, node) &&
        std::popcount(state_.unresponsive_nodes) < options_.unresponsive_count)
      add_transition("stops answering the operator", node).unresponsive_nodes |= 1 << node;
  }
  for (int node = 0; node < options_.node_count; ++node) {
    if (has_node(survivors & ~state_.nodes_with_ban, node))
      add_transition("stores the ban", node).nodes_with_ban |= 1 << node;
    if (has_node(survivors & ~state_.scanned_nodes, node) &&
        ((survivors & ~state_.nodes_with_ban) == 0 || options_.scan_before_ban)) {
      RetirementState& next = add_transition("answers the scan", node);
      next.scanned_nodes |= 1 << node;
      next.scanned_generation = std::max(next.scanned_generation, next.known_generation[node]);
    }
  }
  if ((survivors & ~state_.nodes_with_ban) != 0 || state_.scanned_nodes != survivors) return;
  const NodeSet members = get_members(state_.generations[state_.scanned_generation]);
  if (options_.only_operator_checks && state_.unresponsive_nodes != 0 && (members & state_.retired_nodes) != 0 &&
      std::popcount<NodeSet>(members & survivors) < 2)
    return;
  // As check_assertions.
  const bool has_lone_copy = std::popcount<NodeSet>(members & survivors) == 1 &&
                             (get_copies(state_.generations[state_.scanned_generation]) & survivors) != 0;
  if (options_.is_plain_retirement && has_lone_copy) return;
  RetirementState& next = add_transition("the operator informs the survivors and commits");
  for (int node = 0; node < options_.node_count; ++node) {
    if (has_node(survivors, node)) install_generation(next, node, state_.scanned_generation);
  }
  next.phase = RetirementPhase::committed;
  next.scanned_generation = 0;
}

void RetirementProtocol::add_transitions() {
  const int latest = state_.latest_generation;
  for (int node = 0; node < options_.node_count; ++node) {
    if (has_node(state_.absent_nodes, node)) continue;
    expand_learning(node);
    const int known = state_.known_generation[node];
    if (known == 0) continue;
    const RetirementGeneration& generation = state_.generations[known];
    if (generation.member[kOwner] == node) expand_owner(node);
    if (state_.phase == RetirementPhase::committed) expand_survivor(node);
    if (known != latest || latest == options_.generation_limit || !has_node(get_copies(generation), node)) continue;
    for (const int voter : generation.member) {
      if (state_.known_generation[voter] == latest && accepts_messages(voter, node)) expand_ballots(node, voter);
    }
  }
  expand_retirement();
}

}  // namespace fhv::model
