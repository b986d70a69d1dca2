#pragma once

// Two editors publish versions of the inventory, and each edit removes one voter and adds another (R36). Each request
// reaches one node at a time, any process may stop for good, nodes adopt published versions in any order, and one node
// loses its disk. Version 0 is known to all.

#include "basic_protocol.h"

namespace fhv::model {

inline constexpr int kMaxInventoryVersion = 2;

using EditId = std::uint8_t;  // 1 plus the index of its editor; 0 is none.

struct VoterDisk {
  std::uint8_t version;
  std::uint8_t vote_version, promise, accepted_ballot;
  EditId accepted_edit;
};

enum class EditPhase : std::uint8_t { idle, promising, accepting };

struct InventoryEditor {
  EditPhase phase;
  std::uint8_t version, ballot, adopted_ballot;
  EditId edit;
  NodeSet granting_nodes;
};

struct InventoryState {
  std::array<VoterDisk, kMaxNodes> disks;
  std::array<InventoryEditor, 2> editors;
  std::array<EditId, kMaxInventoryVersion + 1> published_edits;
  std::uint8_t used_ballots;  // One bit per ballot.
  std::uint8_t lost_disk_count;
  Violation violation;
};

class InventoryProtocol : public BasicProtocol<InventoryState> {
 public:
  using BasicProtocol::BasicProtocol;
  InventoryState make_initial_state() const { return {}; }

 private:
  void add_transitions() override;
  NodeSet get_voters(int version) const;
  bool has_quorum(const InventoryEditor& editor) const;
  void expand_start(int index);
  void expand_vote(int index, int node);
  void expand_result(int index);
};

}  // namespace fhv::model
