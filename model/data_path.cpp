// Writes, reads and backfill (R7 to R9), and the invariants on them.

#include <bit>

#include "protocol.h"

namespace fhv::model {
void Protocol::expand_owner_io(int node) {
  const Node& self = state_.nodes[node];
  const std::uint8_t generation = self.disk.generation;
  if (state_.stale_read_generation != 0 && can_serve(state_, node, state_.stale_read_generation, kMirror)) {
    add_transition("confirm the read", node).violation = Violation::stale_read;
  }
  if (!can_serve(state_, node, generation, kOwner)) return;
  if (self.pending_write == 0 && state_.write_count < options_.write_limit) {
    const WriteSet write = 1 << state_.write_count;
    const std::uint8_t sequence = std::popcount(get_own_writes(node)) + 1;
    State& next = add_transition("send write", node, write);
    ++next.write_count;
    next.nodes[node].pending_write = write;
    next.nodes[node].pending_sequence = sequence;
    send_message(next, {MessageType::replicate, generation, sequence, write});
  }
  if ((self.pending_write & ~self.disk.writes) != 0) {
    add_transition("log write", node, self.pending_write).nodes[node].disk.writes |= self.pending_write;
  }
  // A read changes no protocol state, so only one that would return stale data is tracked.
  const WriteSet visible_writes = self.disk.writes & ~self.pending_write;
  if (state_.stale_read_generation == 0 && (get_protected_writes(state_) & ~visible_writes) != 0) {
    State& next = add_transition("receive a read while lacking an acknowledged write", node);
    next.stale_read_generation = generation;
    if (options_.no_read_confirmation) next.violation = Violation::stale_read;
  }
}

void Protocol::expand_replication(const Message& message) {
  const Configuration configuration = get_configuration(state_, message.generation);
  if (message.type == MessageType::replicate) {
    const int mirror = configuration.member[kMirror];
    if (!can_serve(state_, mirror, message.generation, kMirror)) return;
    const int last_sequence = std::popcount(get_own_writes(mirror));
    if (message.number > last_sequence + 1) return;
    State& next = add_transition("log or deduplicate write", mirror, message.writes);
    if (message.number > last_sequence) next.nodes[mirror].disk.writes |= message.writes;
    send_message(next, {MessageType::replicated, message.generation, message.number});
    return;
  }
  if (message.type == MessageType::confirm) {
    const int mirror = configuration.member[kMirror];
    if (!can_serve(state_, mirror, message.generation, kMirror)) return;
    State& next = add_transition("confirm write", mirror, message.writes);
    next.nodes[mirror].confirmed_writes |= message.writes;
    send_message(next, {MessageType::confirmed, message.generation, message.number});
    return;
  }
  const int owner = configuration.member[kOwner];
  const Node& self = state_.nodes[owner];
  if (self.disk.generation != message.generation || self.pending_sequence != message.number ||
      (self.disk.writes & self.pending_write) == 0)
    return;
  if (options_.confirms && message.type == MessageType::replicated) {
    send_message(add_transition("request the confirmation of write", owner, self.pending_write),
                 {MessageType::confirm, message.generation, message.number, self.pending_write});
    if (!options_.commits_unconfirmed) return;
  }
  State& next = add_transition("acknowledge write", owner, self.pending_write);
  next.acknowledged[message.generation] |= self.pending_write;
  if (options_.discards) next.nodes[owner].disk.committed_writes |= self.pending_write;
  next.nodes[owner].pending_write = next.nodes[owner].pending_sequence = 0;
}

void Protocol::expand_backfill(int node) {
  if (get_role(state_, node) > kMirror) return;
  const WriteSet missing_writes = get_own_configuration(node).final_writes & ~state_.nodes[node].disk.writes;
  for (int source = 0; source < options_.node_count; ++source) {
    const WriteSet available_writes = missing_writes & state_.nodes[source].disk.writes;
    if (available_writes != 0)
      add_transition("backfill from node", node, source).nodes[node].disk.writes |= available_writes;
  }
}

void Protocol::check_invariants(State& state) const {
  if ((state.discarded_writes & get_protected_writes(state)) != 0) state.violation = Violation::lost_write;
  WriteSet earlier_writes = 0;
  bool has_authoritative_copy = false;
  for (int generation = 1; generation <= options_.generation_limit && state.chosen[generation] != 0; ++generation) {
    const Configuration configuration = get_configuration(state, generation);
    if ((earlier_writes & ~configuration.final_writes) != 0) state.violation = Violation::lost_write;
    earlier_writes |= state.acknowledged[generation] & get_protected_writes(state);
    const int owner = configuration.member[kOwner];
    const bool is_authoritative =
        is_active_copy(state, owner, generation, options_.r15_ignores_boot) &&
        is_active_copy(state, configuration.member[kMirror], generation, options_.r15_ignores_boot);
    if (!is_authoritative) continue;
    if (has_authoritative_copy) state.violation = Violation::two_authoritative;
    has_authoritative_copy = true;
    if (can_serve(state, owner, generation, kOwner) &&
        (get_protected_writes(state) & ~state.nodes[owner].disk.writes) != 0) {
      state.violation = Violation::lost_write;
    }
  }
}

}  // namespace fhv::model
