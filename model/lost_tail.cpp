// Committed writes, and the discard of writes that no node holds (R18). All of it needs Options::discards.

#include <functional>
#include <numeric>

#include "protocol.h"

namespace fhv::model {

// The writes that must never be lost unnoticed. After two lost disks, these are only the ones that a witness knew.
WriteSet Protocol::get_protected_writes(const State& state) const {
  if (state.old_disk_count + state.data_loss_count >= 2) return state.reported_writes;
  return std::reduce(state.acknowledged.begin(), state.acknowledged.end(), 0, std::bit_or());
}

// Every replaced copy stays a backfill source. The code removes the sources once both copies are complete.
Value Protocol::add_commit_fields(Value value, int proposer, WriteSet committed_writes) {
  if (!options_.discards) return value;
  const auto get_copy_bits = [](const Configuration& configuration) {
    return 1 << configuration.member[kOwner] | 1 << configuration.member[kMirror];
  };
  const Configuration current = get_own_configuration(proposer);
  Configuration successor = values_[value];
  successor.committed_writes = committed_writes;
  successor.backfill_sources = (current.backfill_sources | get_copy_bits(current)) & ~get_copy_bits(successor);
  return intern_configuration(successor);
}

// As set_committed_sequence in src/ownership/successor.cpp.
WriteSet Protocol::get_recovery_commits(int node, const Message& promise, WriteSet final_writes) const {
  const Node& self = state_.nodes[node];
  const Configuration current = get_own_configuration(node);
  const WriteSet other_copy_writes =
      promise.type == MessageType::witness_promise ? self.adopted_writes : promise.writes;
  return (final_writes == current.final_writes ? current.committed_writes : current.final_writes) |
         self.disk.committed_writes | self.confirmed_writes | promise.committed_writes |
         (self.disk.writes & other_copy_writes);
}

// A failover without the writes that `node` would hold if they had been committed, as in draft_recovery_successor.
// Returns 0 if it lacks none, or others too.
Value Protocol::make_tail_discard_value(int node, WriteSet final_writes) {
  const Node& self = state_.nodes[node];
  const WriteSet missing_writes = final_writes & ~self.disk.writes;
  if (!options_.discards || missing_writes == 0) return 0;
  if ((missing_writes & ~self.observed_writes) != 0 && !options_.discard_after_restart) return 0;
  Configuration successor = values_[make_rotation_value(node, final_writes)];
  successor.discarded_writes = missing_writes;
  return intern_configuration(successor);
}

// A failover without the write that the owner `node` has logged and not acknowledged, as in discard_uncommitted_tail.
// Returns 0 if there is none.
Value Protocol::make_uncommitted_discard_value(int node, WriteSet final_writes) {
  const Node& self = state_.nodes[node];
  if (!options_.discards || (self.pending_write & self.disk.writes) == 0 || final_writes != self.disk.writes) return 0;
  Configuration successor = values_[make_rotation_value(node, final_writes)];
  successor.discarded_writes = self.pending_write;
  return intern_configuration(successor);
}

// A failover without the writes of this generation that the mirror `node` has logged and not confirmed, as in
// discard_unconfirmed_tail. Returns 0 if there are none.
Value Protocol::make_unconfirmed_discard_value(int node, WriteSet final_writes) {
  const Node& self = state_.nodes[node];
  const WriteSet writes = self.disk.writes & ~get_own_configuration(node).final_writes & ~self.confirmed_writes;
  if (!options_.confirms || get_role(state_, node) != kMirror || writes == 0 || final_writes != self.disk.writes)
    return 0;
  if (!is_in_listed_boot(state_, node) && !options_.discard_after_restart) return 0;
  Configuration successor = values_[make_rotation_value(node, final_writes)];
  successor.discarded_writes = writes;
  return intern_configuration(successor);
}

// A new mirror logs the tail before the generation serves (R12).
bool Protocol::is_tail_replicated(const State& state, int owner) const {
  const Configuration configuration = get_configuration(state, state.nodes[owner].disk.generation);
  const WriteSet tail = configuration.final_writes & ~configuration.committed_writes;
  return !options_.discards || (tail & ~state.nodes[configuration.member[kMirror]].disk.writes) == 0;
}

void Protocol::expand_commit_report(int owner) {
  const Disk& disk = state_.nodes[owner].disk;
  const int witness = get_own_configuration(owner).member[kWitness];
  if (state_.nodes[witness].disk.generation != disk.generation) return;
  State& next = add_transition("report commits to node", owner, witness);
  next.nodes[witness].disk.committed_writes |= disk.committed_writes;
  // A report that follows the witness's promise can miss the successor.
  if (state_.nodes[witness].disk.promise == 0) next.reported_writes |= disk.committed_writes;
}

// The owner asks all holders in one step.
void Protocol::expand_discard(int owner) {
  const Configuration configuration = get_own_configuration(owner);
  const int holders =
      1 << configuration.member[kMirror] | (options_.discard_ignores_sources ? 0 : configuration.backfill_sources);
  WriteSet lost_writes = configuration.final_writes & ~state_.nodes[owner].disk.writes;
  WriteSet committed_writes = configuration.committed_writes | state_.nodes[owner].disk.committed_writes;
  for (int node = 0; node < options_.node_count; ++node) {
    if ((holders >> node & 1) == 0) continue;
    // The code appends a write before it sends it, and syncs before it answers.
    const Node& holder = state_.nodes[node];
    if (holder.disk.generation > state_.nodes[owner].disk.generation) return;  // The owner learns that instead.
    lost_writes &= ~(holder.disk.writes | holder.pending_write);
    committed_writes |= holder.disk.committed_writes;
  }
  if (lost_writes == 0) return;
  const bool is_committed = (lost_writes & committed_writes) != 0 && !options_.discard_ignores_commits;
  if (!is_committed && !options_.no_discard) {
    State& next = add_transition("discard writes", owner, lost_writes);
    next.nodes[owner].disk.writes |= lost_writes;
    next.discarded_writes |= lost_writes;
  } else if (state_.old_disk_count + state_.data_loss_count < 2) {
    add_transition("wait for an operator after one lost disk", owner).violation = Violation::stalled_owner;
  }
}

}  // namespace fhv::model
