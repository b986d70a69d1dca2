#pragma once

// The retirement of nodes that are only frozen or cut off, and never hear of it (R21). A copy that continues without
// the two retired members of its generation forks the volume if a later generation ever serves. A ballot is one step,
// and so is each ban, each node's answer to the scan, and each transfer of a configuration.

#include "basic_protocol.h"

namespace fhv::model {

struct RetirementGeneration {
  std::array<std::uint8_t, 3> member;  // By role.
  std::uint8_t proposer;
  NodeSet voters;
  std::uint8_t needs_recorder, is_recorded, has_served;
};

enum class RetirementPhase : std::uint8_t { none, banning, committed };

struct RetirementState {
  std::array<RetirementGeneration, kMaxGeneration + 1> generations;
  std::array<std::uint8_t, kMaxNodes> known_generation;  // 0 is no record.
  std::uint8_t latest_generation;
  NodeSet absent_nodes;  // Not yet in the fleet.
  RetirementPhase phase;
  NodeSet retired_nodes, nodes_with_ban, scanned_nodes;
  NodeSet unresponsive_nodes;  // They are not scanned, and never learn that the nodes are retired.
  std::uint8_t scanned_generation;
  std::uint8_t forked_generation;    // The one that a survivor has continued alone; 0 if none.
  std::uint8_t is_survivor_witness;  // It has continued without the data, by `accept-loss`.
  Violation violation;
};

class RetirementProtocol : public BasicProtocol<RetirementState> {
 public:
  using BasicProtocol::BasicProtocol;
  RetirementState make_initial_state() const;

 private:
  using Members = std::array<int, 3>;

  void add_transitions() override;
  bool accepts_messages(int receiver, int sender) const;
  bool can_exchange(int first, int second) const;
  bool needs_recorder(const RetirementGeneration& previous, const Members& next, bool is_handoff) const;
  void add_ballot(int proposer, int voter, const Members& next, bool is_handoff);
  void expand_ballots(int proposer, int voter);
  void expand_learning(int node);
  void expand_owner(int owner);
  void expand_survivor(int node);
  void expand_retirement();
};

}  // namespace fhv::model
