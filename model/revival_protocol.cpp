#include "revival_protocol.h"

#include <algorithm>
#include <bit>

namespace fhv::model {
namespace {

constexpr int kRecordCount = 3;

bool is_member(const RevivalState& state, int node) {
  return has_node(state.members[state.nodes[node].generation], node);
}

bool is_in_listed_boot(const RevivalNode& node) { return node.generation >= node.first_listed_generation; }

// As Volume::install.
void install_generation(RevivalState& state, int node, int generation) {
  RevivalNode& self = state.nodes[node];
  if (generation <= self.generation) return;
  const bool is_expected = is_member(state, node) && self.is_relearned == 0 && generation == self.generation + 1;
  self = {.generation = static_cast<std::uint8_t>(generation), .first_listed_generation = self.first_listed_generation};
  self.is_relearned = !is_expected && !is_in_listed_boot(self) && is_member(state, node) ? 1 : 0;
}

int count_records(const RevivalState& state, int lowest_generation) {
  return static_cast<int>(std::ranges::count_if(
      state.nodes, [&](const RevivalNode& node) { return node.generation >= lowest_generation; }));
}

}  // namespace

RevivalState RevivalProtocol::make_initial_state() const {
  RevivalState state{.members = {0, (1 << kRecordCount) - 1}, .latest_generation = 1};
  for (int node = 0; node < kRecordCount; ++node) state.nodes[node].generation = 1;
  return state;
}

bool RevivalProtocol::can_vote(int node) const {
  return is_member(state_, node) && (is_in_listed_boot(state_.nodes[node]) || state_.nodes[node].has_caught_up != 0);
}

void RevivalProtocol::expand_ballots(int node) {
  const int generation = state_.nodes[node].generation;
  for (int voter = 0; voter < options_.node_count; ++voter) {
    if (voter == node || state_.nodes[voter].generation != generation || !can_vote(voter)) continue;
    const auto add_ballot = [&](const char* name, int argument) -> RevivalState& {
      RevivalState& next = add_transition(name, node, argument);
      next.nodes[voter].has_voted = 1;
      install_generation(next, node, generation + 1);
      return next;
    };
    if (state_.nodes[node].has_voted != 0 || state_.nodes[voter].has_voted != 0) {
      add_ballot("repeats the choice with node", voter);
    } else if (generation < state_.latest_generation) {
      add_transition("chooses another successor with node", node, voter).violation = Violation::two_successors;
    } else if (generation < options_.generation_limit) {
      for (unsigned members = 0; members < 1U << options_.node_count; ++members) {
        if (members != 0 && std::popcount(members) != kRecordCount) continue;
        RevivalState& next = add_ballot("chooses the members", static_cast<int>(members));
        next.members[++next.latest_generation] = members;
      }
    }
  }
}

void RevivalProtocol::expand_old_disks(int node) {
  for (std::uint8_t generation = 0; generation <= state_.nodes[node].generation; ++generation) {
    if (generation != 0 && !has_node(state_.members[generation], node)) continue;
    RevivalState& next = add_transition("restarts from a disk of generation", node, generation);
    next.nodes[node] = {.generation = generation,
                        .first_listed_generation = static_cast<std::uint8_t>(state_.latest_generation + 1)};
    ++next.loss_count;
  }
}

// As Proposer::run_catch_up and query_fleet_for_successor.
void RevivalProtocol::expand_catch_up(int node) {
  const int generation = state_.nodes[node].generation;
  RevivalState& next = add_transition("catches up", node);
  int original_count = 0;
  int listed_count = 0;
  for (int peer = 0; peer < options_.node_count; ++peer) {
    if (!has_node(state_.members[generation], peer)) continue;
    if (next.nodes[peer].generation > generation) return install_generation(next, node, next.nodes[peer].generation);
    install_generation(next, peer, generation);
    next.nodes[node].has_voted |= next.nodes[peer].has_voted;
    original_count += next.nodes[peer].is_relearned == 0 || options_.relearned_records_suffice ? 1 : 0;
    listed_count += is_in_listed_boot(next.nodes[peer]) ? 1 : 0;
  }
  const bool is_confirmed = original_count == kRecordCount || listed_count == 2 ||
                            (options_.one_listed_peer_suffices && original_count == 2 && listed_count == 1);
  // The query tolerates one unresponsive node.
  if (is_confirmed || count_records(next, generation + 1) <= 1) next.nodes[node].has_caught_up = 1;
}

// Informs the members of the latest generation and those that still act on an earlier one, and copies a deletion.
void RevivalProtocol::expand_orchestrator() {
  const int latest = state_.latest_generation;
  if (count_records(state_, latest) == 0) return;
  RevivalState& next = add_transition("an orchestrator makes a pass");
  next.loss_count = 0;
  for (int node = 0; node < options_.node_count; ++node) {
    if (has_node(next.members[latest], node) || is_member(next, node)) install_generation(next, node, latest);
  }
  for (int node = 0; count_records(next, latest) < kRecordCount && !options_.no_deletion_copies; ++node)
    install_generation(next, node, latest);
}

void RevivalProtocol::add_transitions() {
  for (int node = 0; node < options_.node_count; ++node) {
    if (state_.loss_count < options_.loss_limit) expand_old_disks(node);
    if (can_vote(node)) expand_ballots(node);
    if (is_member(state_, node) && !can_vote(node)) expand_catch_up(node);
    for (int source = 0; source < options_.node_count; ++source) {
      const int later = state_.nodes[source].generation;
      if (later > state_.nodes[node].generation && (is_member(state_, node) || has_node(state_.members[later], node)))
        install_generation(add_transition("learns generation", node, later), node, later);
    }
  }
  expand_orchestrator();
}

}  // namespace fhv::model
