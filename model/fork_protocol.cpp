#include "fork_protocol.h"

#include <algorithm>

namespace fhv::model {
namespace {

constexpr int kNodeCount = 3, kRevived = 0, kForgotten = 1;
constexpr NodeSet kFirstCopies = 0b011;
constexpr int kDecisionLimit = 1;

// The branch of `node` resumes in its current generation, without the writes of the other.
void accept_loss(ForkState& state, int node) {
  const int branch = state.nodes[node].branch;
  ++state.decision_count;
  state.branches[branch].is_stopped = 0;
  state.branches[branch].accepted_generation = state.branches[branch].generation;
  state.branches[1 - branch].is_discarded = 1;
  for (ForkNode& member : state.nodes) {
    if (member.branch == branch && member.generation == state.branches[branch].generation) member.rival_generation = 0;
  }
}

}  // namespace

ForkState ForkProtocol::make_initial_state() const {
  ForkState state{};
  for (ForkNode& node : state.nodes) node = {.branch = kRevived, .generation = 1};
  state.branches[kRevived] = {.generation = 1, .copies = kFirstCopies};
  const auto generation = static_cast<std::uint8_t>(options_.generation_limit);
  state.branches[kForgotten] = {
      .generation = generation, .acknowledged_count = 1, .copies = kFirstCopies, .accepted_generation = generation};
  return state;
}

bool ForkProtocol::is_current_copy(int node) const {
  const ForkBranch& branch = state_.branches[state_.nodes[node].branch];
  return state_.nodes[node].generation == branch.generation && has_node(branch.copies, node);
}

// As BranchGuard::refuse_configuration.
bool ForkProtocol::defends_branch(int node, int sender) const {
  const ForkNode &self = state_.nodes[node], &peer = state_.nodes[sender];
  if (options_.follows_higher_generation || (options_.forgotten_copy_follows && self.branch == kForgotten))
    return false;
  const int accepted = state_.branches[peer.branch].accepted_generation;
  const int known_generation = options_.any_acceptance_releases ? self.generation : self.rival_generation;
  if (known_generation != 0 && accepted > known_generation && peer.generation >= accepted) return false;
  const NodeSet copies = state_.branches[self.branch].copies;
  if (self.write_count > 0 || has_node(copies, node)) return self.write_count > 0;
  if (options_.witness_follows_alone || self.branch == kForgotten) return false;
  for (int copy = 0; copy < kNodeCount; ++copy) {
    if (has_node(copies, copy) && state_.nodes[copy].branch == self.branch) return true;
  }
  return false;
}

void ForkProtocol::expand_writes() {
  const ForkBranch& revived = state_.branches[kRevived];
  if (revived.is_stopped != 0 || revived.is_discarded != 0) return;
  std::uint8_t lowest_count = options_.write_limit;
  for (int node = 0; node < kNodeCount; ++node) {
    if (!has_node(revived.copies, node)) continue;
    const bool can_log = state_.nodes[node].branch == kRevived && is_current_copy(node);
    lowest_count = can_log ? std::min(lowest_count, state_.nodes[node].write_count) : 0;
    if (can_log && state_.nodes[node].write_count < options_.write_limit)
      ++add_transition("logs a write", node).nodes[node].write_count;
  }
  if (lowest_count > revived.acknowledged_count)
    add_transition("the writes are acknowledged").branches[kRevived].acknowledged_count = lowest_count;
}

void ForkProtocol::expand_returns(int node) {
  if (state_.returned_count >= options_.replacement_limit || state_.nodes[node].branch != kRevived) return;
  ForkState& next = add_transition("returns with a disk of the forgotten branch", node);
  ++next.returned_count;
  next.nodes[node] = {.branch = kForgotten,
                      .generation = static_cast<std::uint8_t>(options_.generation_limit),
                      .write_count = has_node(kFirstCopies, node)};
}

void ForkProtocol::expand_contact(int node, int sender) {
  const ForkNode &self = state_.nodes[node], &peer = state_.nodes[sender];
  if (peer.branch == self.branch) {
    if (peer.generation <= self.generation) return;
    add_transition("learns a successor from", node, sender).nodes[node].generation = peer.generation;
  } else if (peer.generation >= self.generation && defends_branch(node, sender)) {
    if (peer.generation <= self.rival_generation) return;
    add_transition("refuses the branch of", node, sender).nodes[node].rival_generation = peer.generation;
  } else if (peer.generation > self.generation) {
    ForkState& next = add_transition("follows the branch of", node, sender);
    next.nodes[node] = {.branch = peer.branch,
                        .generation = peer.generation,
                        .has_foreign_write = options_.keeps_forked_copy && self.write_count > 0};
    const ForkBranch& left = state_.branches[self.branch];
    if (self.write_count > 0 && left.acknowledged_count > 0 && left.is_discarded == 0)
      next.violation = Violation::lost_write;
  }
}

ForkState& ForkProtocol::add_ballot(const char* name, int node, int voter) {
  ForkState& next = add_transition(name, node, voter);
  ForkBranch& branch = next.branches[state_.nodes[node].branch];
  ++branch.generation;
  branch.copies = 1 << node | 1 << voter;
  const std::uint8_t write_count = std::max(next.nodes[node].write_count, next.nodes[voter].write_count);
  for (const int copy : {node, voter}) {
    next.nodes[copy].generation = branch.generation;
    next.nodes[copy].write_count = write_count;
  }
  return next;
}

void ForkProtocol::expand_ballots(int node) {
  const ForkNode& self = state_.nodes[node];
  if (!is_current_copy(node)) return;
  const ForkBranch& branch = state_.branches[self.branch];
  const bool must_overtake = self.rival_generation >= self.generation &&
                             (branch.is_stopped == 0 || state_.branches[1 - self.branch].is_stopped == 0);
  const bool has_report = std::ranges::any_of(state_.nodes, [&](const ForkNode& peer) {
    return peer.branch != self.branch && peer.write_count > 0 && peer.rival_generation == self.generation;
  });
  bool has_majority = false;
  for (int voter = 0; voter < kNodeCount; ++voter) {
    if (voter == node || state_.nodes[voter].branch != self.branch) continue;
    has_majority = true;
    if (must_overtake) add_ballot("chooses a successor with", node, voter);
    if (has_report && branch.is_stopped == 0)
      add_ballot("stops with", node, voter).branches[self.branch].is_stopped = 1;
    if (branch.is_stopped != 0 && state_.decision_count < kDecisionLimit)
      accept_loss(add_ballot("accepts the loss with", node, voter), node);
  }
  const bool can_be_outvoted = state_.returned_count != 1 || state_.decision_count > 0 || self.branch == kForgotten;
  if (must_overtake && !has_majority && !can_be_outvoted && branch.acknowledged_count > 0)
    add_transition("has no majority", node).violation = Violation::stalled_owner;
}

// As BranchGuard::keep_branch, which needs no majority.
void ForkProtocol::expand_choice(int node) {
  const ForkNode& self = state_.nodes[node];
  if (self.rival_generation == 0 || self.write_count == 0 || state_.decision_count >= kDecisionLimit) return;
  ForkState& next = add_transition("keeps its branch for an operator", node);
  for (ForkNode& peer : next.nodes) {
    if (peer.branch != self.branch) peer.rival_generation = std::max(peer.rival_generation, self.generation);
  }
  ForkBranch& branch = next.branches[self.branch];
  branch.generation = next.nodes[node].generation = std::max(branch.generation, self.rival_generation) + 1;
  branch.copies = 1 << node | 1 << (node + 1) % kNodeCount;
  accept_loss(next, node);
}

void ForkProtocol::add_transitions() {
  expand_writes();
  for (int node = 0; node < kNodeCount; ++node) {
    if (state_.nodes[node].has_foreign_write != 0)
      add_transition("keeps a write of the other branch", node).violation = Violation::diverged_copies;
    expand_returns(node);
    for (int sender = 0; sender < kNodeCount; ++sender) {
      if (sender != node) expand_contact(node, sender);
    }
    if (state_.nodes[node].generation > options_.generation_limit + kMaxGeneration) continue;
    expand_ballots(node);
    expand_choice(node);
  }
}

}  // namespace fhv::model
