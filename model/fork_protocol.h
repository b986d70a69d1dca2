#pragma once

// Three members that were reverted together, and disks that return from the branch which they have forgotten (R46).
// In that branch n0 and n1 hold an acknowledged write, and an operator has accepted an unrelated loss. A ballot is one
// step, and n2 is the first witness.

#include "basic_protocol.h"

namespace fhv::model {

struct ForkNode {
  std::uint8_t branch, generation;
  std::uint8_t write_count;        // Of its branch.
  std::uint8_t has_foreign_write;  // One of the branch that it has left.
  std::uint8_t rival_generation;   // Of the stored configuration of the other branch; 0 if none.
};

struct ForkBranch {
  std::uint8_t generation, acknowledged_count;
  NodeSet copies;
  std::uint8_t is_stopped, accepted_generation;
  std::uint8_t is_discarded;  // An operator has chosen the other one since this one's last acknowledgement.
};

struct ForkState {
  std::array<ForkNode, 3> nodes;
  std::array<ForkBranch, 2> branches;  // The revived one first.
  std::uint8_t returned_count, decision_count;
  Violation violation;
};

class ForkProtocol : public BasicProtocol<ForkState> {
 public:
  using BasicProtocol::BasicProtocol;
  ForkState make_initial_state() const;

 private:
  void add_transitions() override;
  bool is_current_copy(int node) const;
  bool defends_branch(int node, int sender) const;
  void expand_writes();
  void expand_returns(int node);
  void expand_contact(int node, int sender);
  void expand_ballots(int node);
  ForkState& add_ballot(const char* name, int node, int voter);
  void expand_choice(int node);
};

}  // namespace fhv::model
