#include "inventory_protocol.h"

#include <bit>

namespace fhv::model {
namespace {

// Those that choose the successor of a version, by the edit that made it.
constexpr std::array<NodeSet, 3> kVoters{0b01111, 0b11110, 0b10111};

void publish_edit(InventoryState& state, int version, EditId edit) {
  EditId& published = state.published_edits.at(version);
  if (published != 0 && published != edit) state.violation = Violation::two_successors;
  published = edit;
}

}  // namespace

NodeSet InventoryProtocol::get_voters(int version) const { return kVoters.at(state_.published_edits.at(version - 1)); }

// Two quorums share two voters, of which one can have lost its disk.
bool InventoryProtocol::has_quorum(const InventoryEditor& editor) const {
  const int required_count = options_.quorums_share_one_voter != 0 && editor.phase == EditPhase::promising ? 2 : 3;
  return std::popcount(editor.granting_nodes) >= required_count;
}

// An editor can have read any published version, and ballots come in any order.
void InventoryProtocol::expand_start(int index) {
  for (std::uint8_t version = 1; version <= kMaxInventoryVersion; ++version) {
    if (version > 1 && state_.published_edits.at(version - 1) == 0) break;
    for (std::uint8_t ballot = 1; ballot <= static_cast<std::uint8_t>(options_.inventory_ballot_limit); ++ballot) {
      if (has_node(state_.used_ballots, ballot)) continue;
      InventoryState& next = add_transition("editor starts a ballot for version", kNoNode, version);
      next.used_ballots |= 1 << ballot;
      next.editors.at(index) = {EditPhase::promising, version, ballot, 0, static_cast<EditId>(index + 1), 0};
    }
  }
}

void InventoryProtocol::expand_vote(int index, int node) {
  const InventoryEditor& editor = state_.editors.at(index);
  VoterDisk disk = state_.disks.at(node);
  if (!has_node(get_voters(editor.version), node) || has_node(editor.granting_nodes, node)) return;
  if (disk.version + 1 != editor.version && options_.votes_on_any_version == 0) return;
  if (disk.vote_version != editor.version) disk = {disk.version, editor.version, 0, 0, 0};
  if (disk.promise > editor.ballot) return;
  InventoryState& next =
      add_transition(editor.phase == EditPhase::promising ? "promises" : "accepts", node, editor.ballot);
  InventoryEditor& next_editor = next.editors.at(index);
  next_editor.granting_nodes |= 1 << node;
  disk.promise = editor.ballot;
  if (editor.phase == EditPhase::accepting) {
    disk.accepted_ballot = editor.ballot;
    disk.accepted_edit = editor.edit;
    if (options_.spreads_accepted_edit != 0) publish_edit(next, editor.version, editor.edit);
  } else if (disk.accepted_ballot > editor.adopted_ballot && options_.ignores_accepted_edit == 0) {
    next_editor.adopted_ballot = disk.accepted_ballot;
    next_editor.edit = disk.accepted_edit;
  }
  next.disks.at(node) = disk;
}

void InventoryProtocol::expand_result(int index) {
  const InventoryEditor editor = state_.editors.at(index);
  if (!has_quorum(editor)) return;
  if (editor.phase == EditPhase::promising) {
    add_transition("editor proposes edit", kNoNode, editor.edit).editors.at(index) = {
        EditPhase::accepting, editor.version, editor.ballot, 0, editor.edit, 0};
    return;
  }
  InventoryState& next = add_transition("editor publishes version", kNoNode, editor.version);
  publish_edit(next, editor.version, editor.edit);
  next.editors.at(index) = {};
}

void InventoryProtocol::add_transitions() {
  for (int index = 0; index < std::ssize(state_.editors); ++index) {
    expand_start(index);
    if (state_.editors.at(index).phase == EditPhase::idle) continue;
    for (int node = 0; node < kMaxNodes; ++node) expand_vote(index, node);
    expand_result(index);
  }
  for (int node = 0; node < kMaxNodes; ++node) {
    for (std::uint8_t version = state_.disks.at(node).version + 1; version <= kMaxInventoryVersion; ++version) {
      if (state_.published_edits.at(version) != 0)
        add_transition("adopts version", node, version).disks.at(node).version = version;
    }
    if (state_.lost_disk_count == options_.old_disk_limit) continue;
    InventoryState& next = add_transition("loses its disk", node);
    next.disks.at(node) = {};
    ++next.lost_disk_count;
  }
}

}  // namespace fhv::model
