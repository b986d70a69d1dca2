// Handoffs, rollbacks and recovery ballots (R1 to R4, R12).

#include "protocol.h"

namespace fhv::model {
namespace {

void record_promise(Node& node, std::uint8_t ballot) {
  node.disk.promise = ballot;
  if (node.active_ballot != ballot && node.in_phase_two == 0) node.active_ballot = 0;
}

void record_vote(Node& node, std::uint8_t ballot, Value value) {
  record_promise(node, ballot);
  node.disk.vote_ballot = ballot;
  node.disk.vote_value = value;
}

Message start_phase_two(Node& proposer, std::uint8_t ballot, Value value) {
  proposer.active_ballot = ballot;
  proposer.in_phase_two = 1;
  record_vote(proposer, ballot, value);
  return {.type = MessageType::accept, .generation = proposer.disk.generation, .number = ballot, .value = value};
}

}  // namespace

void Protocol::learn_successor(State& state, int node, Value value) const {
  const int successor = state.nodes[node].disk.generation + 1;
  if (state.chosen[successor] != 0 && state.chosen[successor] != value) {
    state.violation = Violation::two_successors;
    return;
  }
  state.chosen[successor] = value;
  state.discarded_writes |= values_[value].discarded_writes;
  install_generation(state, node, successor);
}

// `node` becomes owner, the witness mirror, and the other copy witness. That copy is unreachable, so the successor
// repeats its listed boot, which may be outdated.
Value Protocol::make_rotation_value(int node, WriteSet final_writes) {
  const Configuration current = get_own_configuration(node);
  const int other_role = kMirror - get_role(state_, node);
  Configuration rotation =
      values_[make_value(node, current.member[kWitness], current.member[other_role], final_writes)];
  rotation.boot[kWitness] = current.boot[other_role];
  return intern_configuration(rotation);
}

// The successors of draft_recovery_successor, for a phase 1 that reports no vote.
std::vector<Value> Protocol::list_recovery_values(int node, const Message& promise) {
  const Node& self = state_.nodes[node];
  const Configuration current = get_own_configuration(node);
  const int other_copy = current.member[kMirror - get_role(state_, node)];
  const int witness = current.member[kWitness];
  const WriteSet final_writes = (options_.final_omits_start ? 0 : current.final_writes) | self.disk.writes |
                                self.adopted_writes | self.disk.committed_writes | promise.committed_writes;
  std::vector<Value> values;
  if (promise.type == MessageType::copy_promise) {
    values.push_back(make_value(node, other_copy, witness, final_writes | promise.writes));
    values.push_back(make_value(other_copy, node, witness, final_writes | promise.writes));
    return values;
  }
  // An incomplete proposer names a backfill source as owner, which serves after it has merged the newer writes.
  const bool is_complete = (final_writes & ~self.disk.writes) == 0;
  values.push_back(is_complete ? make_rotation_value(node, final_writes)
                               : make_value(witness, node, other_copy, final_writes));
  if (const Value value = make_tail_discard_value(node, final_writes)) values.push_back(value);
  if (const Value value = make_uncommitted_discard_value(node, final_writes)) values.push_back(value);
  if (const Value value = make_unconfirmed_discard_value(node, final_writes)) values.push_back(value);
  for (int spare = 0; spare < options_.node_count; ++spare) {
    if (find_role(state_, self.disk.generation, spare) != kNotMember) continue;
    values.push_back(is_complete ? make_value(node, spare, witness, final_writes)
                                 : make_value(spare, node, witness, final_writes));
  }
  return values;
}

// Detach, prepare and release are one step. A destination that has installed a later generation refuses (R5).
void Protocol::add_handoff(const char* name, int node, Value value, int destination) {
  const Disk& disk = state_.nodes[node].disk;
  if (destination != kNoNode && state_.nodes[destination].disk.generation > disk.generation) return;
  value = add_commit_fields(value, node, disk.writes);
  State& next = add_transition(name, node, -1, value);
  ++next.handoff_count;
  if (destination != kNoNode) {
    const bool has_record =
        destination == get_own_configuration(node).member[kWitness] || get_role(state_, destination) != kNotMember;
    if (has_record && state_.nodes[destination].disk.generation < disk.generation)
      install_generation(next, destination, disk.generation);
    next.nodes[destination].disk.writes |= disk.writes;
  }
  send_message(next, start_phase_two(next.nodes[node], kHandoffBallot, value));
}

void Protocol::expand_handoffs(int node) {
  const Configuration current = get_own_configuration(node);
  const int mirror = current.member[kMirror];
  const int witness = current.member[kWitness];
  const WriteSet writes = state_.nodes[node].disk.writes;
  const Value unchanged = make_value(node, mirror, witness, writes);
  add_handoff("vote for a swap", node, make_value(mirror, node, witness, writes), kNoNode);
  for (int other = 0; other < options_.node_count; ++other) {
    if (other == node || other == mirror) continue;
    const auto select_witness = [&](int replaced) { return other == witness ? replaced : witness; };
    add_handoff("vote for a move", node, make_value(other, mirror, select_witness(node), writes), other);
    add_handoff("vote for a move", node, make_value(node, other, select_witness(mirror), writes), other);
    add_handoff("vote for a move", node, make_value(other, node, select_witness(mirror), writes), other);
    // The destination prepared, and its reply was lost.
    add_handoff("vote for a rollback", node, unchanged, other);
    if (other != witness) add_handoff("vote for a new witness", node, make_value(node, mirror, other, writes), kNoNode);
  }
}

// The transitions that exist only under a switch.
void Protocol::expand_removed_rules(int node) {
  const Node& self = state_.nodes[node];
  if (options_.rollback_on_timeout && self.active_ballot == kHandoffBallot) {
    add_transition("withdraw the vote after a timeout", node).nodes[node] = {
        .disk = {.generation = self.disk.generation, .writes = self.disk.writes}, .boot = self.boot};
  }
  if (options_.count_adopted_votes && self.in_phase_two != 0 && self.disk.vote_ballot == self.active_ballot) {
    for (const int peer : get_own_configuration(node).member) {
      const Disk& disk = state_.nodes[peer].disk;
      if (peer == node || !can_vote(state_, peer) || disk.generation != self.disk.generation ||
          disk.vote_ballot != self.active_ballot)
        continue;
      learn_successor(add_transition("learn from the record of node", node, peer, self.disk.vote_value), node,
                      self.disk.vote_value);
    }
  }
  if (options_.no_witness && state_.ballot_count < options_.ballot_limit) {
    for (const Value value : list_recovery_values(node, {.type = MessageType::witness_promise})) {
      State& next = add_transition("decide alone", node, -1, value);
      ++next.ballot_count;
      learn_successor(next, node, value);
    }
  }
}

void Protocol::expand_proposals(int node) {
  const Node& self = state_.nodes[node];
  if (self.disk.generation == options_.generation_limit || get_role(state_, node) > kMirror || !can_vote(state_, node))
    return;
  const bool has_handoff_ballot =
      is_in_listed_boot(state_, node) || options_.ballot_zero_after_restart || options_.generation_survives_restart;
  // The code always commits before a handoff, but only the committed writes depend on that.
  const bool is_drained = self.pending_write == 0 || !options_.discards;
  if (get_role(state_, node) == kOwner && has_handoff_ballot && self.disk.promise == 0 && covers_start(state_, node) &&
      is_tail_replicated(state_, node) && is_drained && state_.handoff_count < options_.handoff_limit) {
    expand_handoffs(node);
  }
  expand_removed_rules(node);
  if (state_.ballot_count == options_.ballot_limit) return;
  const std::uint8_t ballot = make_ballot(get_ballot_round(self.disk.promise) + 1, node, self.boot);
  State& next = add_transition("start recovery ballot", node, ballot);
  ++next.ballot_count;
  next.nodes[node].active_ballot = next.nodes[node].disk.promise = ballot;
  next.nodes[node].in_phase_two = 0;
  send_message(next, {MessageType::prepare, self.disk.generation, ballot});
}

void Protocol::expand_acceptor(const Message& message) {
  for (const int node : get_configuration(state_, message.generation).member) {
    const Disk& disk = state_.nodes[node].disk;
    if (node == get_proposer(state_, message) || disk.generation != message.generation || !can_vote(state_, node) ||
        disk.promise > message.number)
      continue;
    const int role = get_role(state_, node);
    if (message.type == MessageType::prepare) {
      State& next = add_transition("promise ballot", node, message.number);
      record_promise(next.nodes[node], message.number);
      send_message(next,
                   {role == kWitness ? MessageType::witness_promise : MessageType::copy_promise, message.generation,
                    message.number, role == kWitness ? WriteSet{} : get_own_writes(node), disk.vote_value,
                    disk.vote_ballot, options_.commits_not_adopted ? WriteSet{} : disk.committed_writes});
      continue;
    }
    State& next = add_transition("vote at ballot", node, message.number, message.value);
    record_vote(next.nodes[node], message.number, message.value);
    const MessageType type =
        options_.keepers && role == kWitness ? MessageType::witness_accepted : MessageType::accepted;
    send_message(next, {type, message.generation, message.number, 0, message.value});
    if (options_.acceptor_learns && message.number == kHandoffBallot && role == kMirror)
      learn_successor(next, node, message.value);
  }
}

void Protocol::expand_reply(const Message& message) {
  const int node = get_proposer(state_, message);
  const Node& self = state_.nodes[node];
  if (self.disk.generation != message.generation || self.active_ballot != message.number) return;
  if (message.type == MessageType::accepted || message.type == MessageType::witness_accepted) {
    State& next = add_transition("learn from the reply to ballot", node, message.number, message.value);
    if (message.type == MessageType::witness_accepted && !options_.declares_before_publication)
      publish_position(next, node);
    learn_successor(next, node, message.value);
    return;
  }
  const Value reported = message.vote_ballot > self.disk.vote_ballot ? message.value : self.disk.vote_value;
  for (Value value : reported != 0 ? std::vector{reported} : list_recovery_values(node, message)) {
    if (reported == 0)
      value = add_commit_fields(value, node, get_recovery_commits(node, message, values_[value].final_writes));
    State& next = add_transition("propose at ballot", node, message.number, value);
    // The code acknowledges nothing once it is sealed. Only this discard depends on that.
    if ((values_[value].discarded_writes & self.pending_write) != 0 && !options_.acknowledges_after_discard)
      next.nodes[node].pending_write = next.nodes[node].pending_sequence = 0;
    if (message.type == MessageType::witness_promise && !options_.proposes_before_publication)
      publish_position(next, node);
    send_message(next, start_phase_two(next.nodes[node], message.number, value));
  }
}

}  // namespace fhv::model
