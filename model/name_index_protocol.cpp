#include "name_index_protocol.h"

#include <bit>

namespace fhv::model {
namespace {

// Any two have disjoint quorums.
constexpr std::array<NodeSet, kMaxEpoch + 1> kRosters = {0b00111, 0b11100, 0b01011, 0b10011};

}  // namespace

NameIndexState NameIndexProtocol::make_initial_state() const {
  NameIndexState state{};
  state.builders[0].phase = BuildPhase::chosen;
  return state;
}

// As has_quorum in src/naming/name_index.cpp.
bool NameIndexProtocol::has_quorum(int epoch, NodeSet nodes, NodeSet restarted_nodes) const {
  const unsigned registrars = nodes & kRosters[epoch];
  const unsigned listed = options_.quorum_ignores_restarts ? registrars : registrars & ~restarted_nodes;
  const int size = std::popcount(kRosters[epoch]);
  return 2 * std::popcount(listed) > size || 2 * std::popcount(registrars) > size + 1;
}

bool NameIndexProtocol::has_quorums(const IndexBuilder& builder) const {
  for (int epoch = 0; epoch <= kMaxEpoch; ++epoch) {
    // An answer from before the listed boot differs from it too.
    const NodeSet listed_after_restart = state_.restarted_nodes[0] & ~state_.restarted_nodes[epoch];
    const NodeSet restarted = builder.restarted_participants ^ listed_after_restart;
    if (has_node(builder.predecessors, epoch) && !has_quorum(epoch, builder.participants, restarted)) return false;
  }
  return true;
}

void NameIndexProtocol::expand_creator(int index) {
  const IndexCreator& creator = state_.creators[index];
  for (int epoch = 0; epoch <= kMaxEpoch && creator.has_succeeded == 0; ++epoch) {
    if (state_.builders[epoch].phase != BuildPhase::chosen || (creator.answered_nodes != 0 && epoch != creator.epoch))
      continue;
    for (int node = 0; node < kMaxNodes; ++node) {
      const RegistrarDisk& disk = state_.disks[node];
      // A creator that sees the other's entry cancels its claim.
      if (!has_node(kRosters[epoch] & ~creator.answered_nodes, node) || has_node(disk.entries, 1 - index) ||
          (disk.promise > epoch && !options_.registers_after_promise))
        continue;
      NameIndexState& next = add_transition("stores the entry of creator", node, index);
      next.disks[node].entries |= 1 << index;
      IndexCreator& updated = next.creators[index];
      updated.epoch = epoch;
      updated.answered_nodes |= 1 << node;
      updated.restarted_nodes |= state_.restarted_nodes[epoch] & 1 << node;
      if (!has_quorum(epoch, updated.answered_nodes, updated.restarted_nodes)) continue;
      updated = {.has_succeeded = 1};
      if (next.creators[1 - index].has_succeeded != 0) next.violation = Violation::name_owned_twice;
    }
  }
}

// As IndexBuilder::collect_promises and copy_entries in src/fleet/name_index_builder.cpp.
void NameIndexProtocol::expand_promises(int epoch) {
  const IndexBuilder& builder = state_.builders[epoch];
  if (!has_quorums(builder)) {
    for (int node = 0; node < kMaxNodes; ++node) {
      const RegistrarDisk& disk = state_.disks[node];
      if (has_node(builder.participants, node) || disk.promise > epoch) continue;
      NameIndexState& next = add_transition("promises epoch", node, epoch);
      next.disks[node].promise = epoch;
      IndexBuilder& updated = next.builders[epoch];
      updated.participants |= 1 << node;
      updated.restarted_participants |= state_.restarted_nodes[0] & 1 << node;
      updated.entries |= disk.entries;
      const int lowest_epoch = std::countr_zero(builder.predecessors);
      if (!options_.ignores_proposals) updated.predecessors |= disk.rosters >> lowest_epoch << lowest_epoch;
    }
    return;
  }
  for (int node = 0; node < kMaxNodes; ++node) {
    if (has_node(kRosters[epoch], node) && state_.disks[node].promise > epoch) return;
  }
  NameIndexState& next = add_transition("the entries are loaded for epoch", kNoNode, epoch);
  for (int node = 0; node < kMaxNodes; ++node) {
    if (!has_node(kRosters[epoch], node)) continue;
    next.disks[node].promise = epoch;
    next.disks[node].entries = builder.entries;
  }
  next.builders[epoch] = {.phase = BuildPhase::proposing, .predecessors = builder.predecessors};
}

void NameIndexProtocol::expand_proposals(int epoch) {
  const IndexBuilder& builder = state_.builders[epoch];
  for (int node = 0; node < kMaxNodes; ++node) {
    if (has_node(builder.participants, node) || state_.disks[node].promise > epoch) continue;
    NameIndexState& next = add_transition("stores the proposal of epoch", node, epoch);
    next.disks[node].promise = epoch;
    next.disks[node].rosters |= 1 << epoch;
    IndexBuilder& updated = next.builders[epoch];
    updated.participants |= 1 << node;
    updated.restarted_participants |= state_.restarted_nodes[0] & 1 << node;
    if (has_quorums(updated)) updated = {.phase = BuildPhase::chosen};
  }
}

void NameIndexProtocol::expand_old_disks() {
  for (int node = 0; node < kMaxNodes; ++node) {
    NameIndexState& next = add_transition("restarts with its initial disk", node);
    next.disks[node] = {};
    ++next.lost_disk_count;
    for (int epoch = 0; epoch <= kMaxEpoch; ++epoch) {
      if (state_.builders[epoch].phase != BuildPhase::idle) next.restarted_nodes[epoch] |= 1 << node;
    }
  }
}

void NameIndexProtocol::add_transitions() {
  if (state_.lost_disk_count < options_.old_disk_limit) expand_old_disks();
  expand_creator(0);
  expand_creator(1);
  for (int epoch = 1; epoch <= options_.builder_count; ++epoch) {
    const BuildPhase phase = state_.builders[epoch].phase;
    if (phase == BuildPhase::promising) expand_promises(epoch);
    if (phase == BuildPhase::proposing) expand_proposals(epoch);
    for (int known = 0; known < epoch && phase == BuildPhase::idle; ++known) {
      if (state_.builders[known].phase != BuildPhase::chosen) continue;
      add_transition("a builder starts from roster", kNoNode, known).builders[epoch] = {
          .phase = BuildPhase::promising, .predecessors = static_cast<EpochSet>(1 << known)};
    }
  }
}

}  // namespace fhv::model
