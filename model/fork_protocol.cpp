#include "fork_protocol.h"

#include <algorithm>

namespace fhv::model {
namespace {

constexpr int kNodeCount = 3;

}  // namespace

ForkState ForkProtocol::make_initial_state() const {
  ForkState state{.generation = 1};
  for (int node = 0; node < kNodeCount; ++node) state.nodes[node] = {.generation = 1, .is_copy = node < 2};
  return state;
}

bool ForkProtocol::is_current(int node) const {
  return state_.nodes[node].is_on_forgotten_branch == 0 && state_.nodes[node].generation == state_.generation;
}

// As BranchGuard::refuse_configuration.
bool ForkProtocol::defends_branch(int node) const {
  if (options_.follows_higher_generation) return false;
  if (state_.nodes[node].is_copy != 0) return state_.nodes[node].write_count > 0;
  return !options_.witness_follows_alone && std::ranges::any_of(state_.nodes, [](const ForkNode& peer) {
    return peer.is_copy != 0 && peer.is_on_forgotten_branch == 0;
  });
}

void ForkProtocol::expand_writes() {
  std::uint8_t lowest_count = options_.write_limit;
  for (int node = 0; node < kNodeCount; ++node) {
    if (state_.nodes[node].is_copy == 0) continue;
    lowest_count = is_current(node) ? std::min(lowest_count, state_.nodes[node].write_count) : 0;
    if (is_current(node) && state_.nodes[node].write_count < options_.write_limit)
      ++add_transition("logs a write", node).nodes[node].write_count;
  }
  if (lowest_count > state_.acknowledged_count)
    add_transition("the writes are acknowledged").acknowledged_count = lowest_count;
}

void ForkProtocol::expand_contact(int node, int sender) {
  const ForkNode &self = state_.nodes[node], &peer = state_.nodes[sender];
  if (peer.is_on_forgotten_branch == 0) {
    if (peer.generation <= self.generation) return;
    ForkNode& next = add_transition("learns the revived branch from", node, sender).nodes[node];
    next.is_on_forgotten_branch = 0;
    next.generation = peer.generation;
    if (!options_.keeps_forked_copy) next.has_foreign_write = 0;
  } else if (self.is_on_forgotten_branch == 0 && peer.generation >= self.generation) {
    if (defends_branch(node)) {
      add_transition("refuses the forgotten branch of", node, sender).nodes[node].must_overtake = 1;
    } else if (peer.generation > self.generation) {
      ForkState& next = add_transition("follows the forgotten branch of", node, sender);
      next.nodes[node] = {.is_on_forgotten_branch = 1, .generation = peer.generation, .is_copy = self.is_copy};
      if (self.is_copy != 0 && state_.acknowledged_count > 0) next.violation = Violation::lost_write;
    }
  }
}

void ForkProtocol::expand_ballots(int node) {
  const ForkNode& self = state_.nodes[node];
  if (self.is_copy == 0 || !is_current(node) || self.must_overtake == 0) return;
  if (state_.generation > options_.generation_limit) return;
  bool has_majority = false;
  for (int voter = 0; voter < kNodeCount; ++voter) {
    if (voter == node || state_.nodes[voter].is_on_forgotten_branch != 0) continue;
    has_majority = true;
    ForkState& next = add_transition("chooses a successor with", node, voter);
    ++next.generation;
    for (ForkNode& member : next.nodes) member.is_copy = 0;
    for (const int copy : {node, voter}) {
      next.nodes[copy].is_copy = 1;
      next.nodes[copy].generation = next.generation;
      next.nodes[copy].write_count = self.write_count;
    }
  }
  if (!has_majority && state_.returned_count == 1 && state_.acknowledged_count > 0)
    add_transition("has no majority", node).violation = Violation::stalled_owner;
}

void ForkProtocol::add_transitions() {
  expand_writes();
  for (int node = 0; node < kNodeCount; ++node) {
    const ForkNode& self = state_.nodes[node];
    if (self.is_on_forgotten_branch == 0 && self.has_foreign_write != 0)
      add_transition("keeps a write of the other branch", node).violation = Violation::diverged_copies;
    if (state_.returned_count < options_.replacement_limit && self.is_on_forgotten_branch == 0) {
      ForkState& next = add_transition("returns with a disk of the forgotten branch", node);
      ++next.returned_count;
      next.nodes[node] = {.is_on_forgotten_branch = 1,
                          .generation = static_cast<std::uint8_t>(options_.generation_limit),
                          .has_foreign_write = 1,
                          .is_copy = self.is_copy};
    }
    for (int sender = 0; sender < kNodeCount; ++sender) {
      if (sender != node) expand_contact(node, sender);
    }
    expand_ballots(node);
  }
}

}  // namespace fhv::model
