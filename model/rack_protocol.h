#pragma once

// Two creators of one name, one after the other, while any nodes are unresponsive (R16). Node i is in rack i / 2. The
// first creator's members are any three nodes that answer. NameProtocol covers the races between creators.

#include "basic_protocol.h"

namespace fhv::model {

struct RackState {
  NodeSet record_holders;
  NodeSet unaudited_nodes;
  std::uint8_t is_confined;  // Unresponsive racks kept the first claim from spanning three.
  Violation violation;
};

class RackProtocol : public BasicProtocol<RackState> {
 public:
  using BasicProtocol::BasicProtocol;
  RackState make_initial_state() const { return {}; }

 private:
  void add_transitions() override;
  bool can_hide_name(NodeSet answering_nodes) const;
  void expand_first_claims(NodeSet answering_nodes);
  void expand_lost_disks();
  unsigned get_all_nodes() const { return (1U << 2 * options_.rack_count) - 1; }
};

}  // namespace fhv::model
