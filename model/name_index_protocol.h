#pragma once

// Two creators of one name register it in the name index, while builders move the index to other registrars and one
// node returns with an old disk (R24). Roster 0 is chosen at the start, and builder e, whose epoch is e, proposes
// roster e. Each request reaches one node at a time, and any process may stop for good. A rebuild from a scan relies on
// the query that NameProtocol covers.

#include "basic_protocol.h"

namespace fhv::model {

inline constexpr int kMaxEpoch = 3;

using EpochSet = std::uint8_t;    // One bit per epoch.
using CreatorSet = std::uint8_t;  // One bit per creator.

struct RegistrarDisk {
  std::uint8_t promise;
  EpochSet rosters;  // Proposed or chosen.
  CreatorSet entries;
};

enum class BuildPhase : std::uint8_t { idle, promising, proposing, chosen };

struct IndexBuilder {
  BuildPhase phase;
  EpochSet predecessors;
  NodeSet participants, restarted_participants;  // Of the current phase.
  CreatorSet entries;
};

struct IndexCreator {
  std::uint8_t epoch, has_succeeded;
  NodeSet answered_nodes, restarted_nodes;
};

struct NameIndexState {
  std::array<RegistrarDisk, kMaxNodes> disks;
  std::array<IndexBuilder, kMaxEpoch + 1> builders;
  std::array<IndexCreator, 2> creators;
  std::array<NodeSet, kMaxEpoch + 1> restarted_nodes;  // Since the load of each roster, which lists their boots.
  std::uint8_t lost_disk_count;
  Violation violation;
};

class NameIndexProtocol : public BasicProtocol<NameIndexState> {
 public:
  using BasicProtocol::BasicProtocol;
  NameIndexState make_initial_state() const;

 private:
  void add_transitions() override;
  bool has_quorum(int epoch, NodeSet nodes, NodeSet restarted_nodes) const;
  bool has_quorums(const IndexBuilder& builder) const;
  void expand_creator(int index);
  void expand_promises(int epoch);
  void expand_proposals(int epoch);
  void expand_old_disks();
};

}  // namespace fhv::model
