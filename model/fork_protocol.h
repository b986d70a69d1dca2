#pragma once

// Three members that were reverted together, and disks that return from the branch which they have forgotten (R46).
// The revived branch has forked later. A ballot is one step, and n2 is the first witness.

#include "basic_protocol.h"

namespace fhv::model {

struct ForkNode {
  std::uint8_t is_on_forgotten_branch, generation;
  std::uint8_t write_count;        // Of the revived branch.
  std::uint8_t has_foreign_write;  // One of the forgotten branch.
  std::uint8_t is_copy;            // In the revived branch.
  std::uint8_t must_overtake;
};

struct ForkState {
  std::array<ForkNode, 3> nodes;
  std::uint8_t generation, acknowledged_count;  // Of the revived branch.
  std::uint8_t returned_count;
  Violation violation;
};

class ForkProtocol : public BasicProtocol<ForkState> {
 public:
  using BasicProtocol::BasicProtocol;
  ForkState make_initial_state() const;

 private:
  void add_transitions() override;
  bool is_current(int node) const;
  bool defends_branch(int node) const;
  void expand_writes();
  void expand_contact(int node, int sender);
  void expand_ballots(int node);
};

}  // namespace fhv::model
