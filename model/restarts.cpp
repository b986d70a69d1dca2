// Restarts, old disks and the catch-up (R13, R28, R33).

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol.h"

namespace fhv::model {

void Protocol::expand_restarts(int node) {
  const Node& self = state_.nodes[node];
  const std::uint8_t next_boot = self.boot + 1;
  if (state_.restart_count < options_.restart_limit) {
    State& next = add_transition("restart", node);
    ++next.restart_count;
    next.nodes[node] = {self.disk, next_boot};
  }
  if (state_.data_loss_count < options_.data_loss_limit && self.disk.writes != 0) {
    State& next = add_transition("restart without its writes", node);
    ++next.data_loss_count;
    next.nodes[node] = {self.disk, next_boot};
    next.nodes[node].disk.writes = next.nodes[node].disk.committed_writes = 0;
    if (get_role(state_, node) == kWitness) next.reported_writes &= ~self.disk.committed_writes;
  }
  if (state_.old_disk_count < options_.old_disk_limit && state_.snapshot_node == kNoNode) {
    State& next = add_transition("snapshot the disk", node);
    next.snapshot_node = node;
    next.snapshot = self.disk;
  }
  if (state_.snapshot_node == node) {
    State& next = add_transition("restart from the disk snapshot", node);
    ++next.old_disk_count;
    next.nodes[node] = {state_.snapshot, next_boot};
    next.snapshot_node = kNoNode;
    next.snapshot = {};
    if (options_.skips) next.reverted_nodes |= 1 << node;
    if (std::exchange(next.is_snapshot_refuted, 0) != 0) {
      next.rolled_back_node = node;
      next.first_intact_boot = next_boot;
    }
  }
}

void Protocol::publish_position(State& state, int node) const {
  if (options_.keepers && state.snapshot_node == node) state.is_snapshot_refuted = 1;
}

void Protocol::expand_catch_up_without_witness(int node) {
  const int role = get_role(state_, node);
  if (role > kMirror || state_.nodes[node].heard_roles != (1 << kOwner | 1 << kMirror)) return;
  const Configuration current = get_own_configuration(node);
  const auto is_confirmed = [&](int copy_role) {
    return current.member[copy_role] != state_.rolled_back_node || current.boot[copy_role] >= state_.first_intact_boot;
  };
  const int confirmed_count = (is_confirmed(kOwner) ? 1 : 0) + (is_confirmed(kMirror) ? 1 : 0);
  if (confirmed_count >= (options_.one_confirmed_copy_suffices ? 1 : 2))
    add_transition("skip the witness", node).nodes[node].heard_roles = kAllRoles;
}

// The switches replace the operator's assertion with the keepers' confirmation, as an automatic rule would have to.
void Protocol::expand_skip(int node) {
  const std::uint8_t heard_roles = state_.nodes[node].heard_roles;
  if (std::popcount(heard_roles) != 2) return;
  const Configuration current = get_own_configuration(node);
  for (int role = kOwner; role <= kWitness; ++role) {
    const int member = current.member[role];
    if ((heard_roles >> role & 1) == 0 || (state_.reverted_nodes >> member & 1) == 0) continue;
    if (!(role == kWitness ? options_.skips_with_reverted_witness : options_.skips_with_reverted_copy)) return;
    if (member == state_.rolled_back_node && current.boot[role] < state_.first_intact_boot) return;
  }
  add_transition("skip the third member", node).nodes[node].heard_roles = kAllRoles;
}

void Protocol::expand_catch_up(int node) {
  if (options_.skips) expand_skip(node);
  if (options_.keepers) expand_catch_up_without_witness(node);
  const Node& self = state_.nodes[node];
  const int role = get_role(state_, node);
  for (int peer_role = kOwner; peer_role <= kWitness; ++peer_role) {
    if (peer_role == role || (self.heard_roles >> peer_role & 1) != 0) continue;
    const int peer = get_own_configuration(node).member[peer_role];
    const Disk& peer_disk = state_.nodes[peer].disk;
    const bool is_peer_ahead = peer_disk.generation > self.disk.generation;
    State& next = add_transition("catch up from node", node, peer);
    Node& updated = next.nodes[node];
    updated.heard_roles |= 1 << role | 1 << peer_role;
    if (is_peer_ahead) install_generation(next, node, peer_disk.generation);
    if (is_peer_ahead && !options_.catch_up_once) continue;
    // The request carries the sender's configuration.
    if (peer_disk.generation < self.disk.generation) install_generation(next, peer, self.disk.generation);
    Disk& reported = next.nodes[peer].disk;
    updated.disk.promise = std::max(updated.disk.promise, reported.promise);
    if (!options_.commits_not_adopted) updated.disk.committed_writes |= reported.committed_writes;
    if (reported.vote_ballot > updated.disk.vote_ballot) {
      updated.disk.vote_ballot = reported.vote_ballot;
      updated.disk.vote_value = reported.vote_value;
    }
    if (get_role(next, node) > kMirror || get_role(next, peer) > kMirror) continue;
    if (options_.generation_survives_restart) {
      updated.disk.writes |= reported.writes;
      continue;
    }
    if (!options_.no_adopted_sequence)
      updated.adopted_writes = reported.writes & ~get_configuration(next, reported.generation).final_writes;
    // Otherwise a delayed reply from the earlier boot could complete a write that this answer omits.
    if (!options_.catch_up_without_seal) reported.promise = std::max(reported.promise, kHandoffBallot);
  }
}

}  // namespace fhv::model
