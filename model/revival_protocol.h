#pragma once

// The records of one volume on nodes that return with old disks one after another, with a pass of an orchestrator in
// between (R13). A generation is revived if two of its members can vote without knowing its successor. A ballot and a
// catch-up are one step each, and any member may propose any members.

#include "basic_protocol.h"

namespace fhv::model {

struct RevivalNode {
  std::uint8_t generation;  // 0 is no record.
  std::uint8_t has_voted, is_relearned, has_caught_up;
  std::uint8_t first_listed_generation;  // The earlier ones list an earlier boot.
};

struct RevivalState {
  std::array<RevivalNode, kMaxNodes> nodes;
  std::array<NodeSet, kMaxGeneration + 1> members;  // A deletion has none.
  std::uint8_t latest_generation;
  std::uint8_t loss_count;  // Since the last pass.
  Violation violation;
};

class RevivalProtocol : public BasicProtocol<RevivalState> {
 public:
  using BasicProtocol::BasicProtocol;
  RevivalState make_initial_state() const;

 private:
  void add_transitions() override;
  bool can_vote(int node) const;
  void expand_ballots(int node);
  void expand_old_disks(int node);
  void expand_catch_up(int node);
  void expand_orchestrator();
};

}  // namespace fhv::model
