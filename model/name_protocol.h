#pragma once

// Two creators of one name, one audit of the records, and nodes that restart or lose their disks (R16). A claim's
// activation is one step here; Protocol covers the choice of a successor.

#include "basic_protocol.h"

namespace fhv::model {

inline constexpr int kCreatorCount = 2;

// A query of the fleet, which reaches the nodes one at a time and may end while some are unresponsive.
struct FleetQuery {
  NodeSet answered_nodes;
  std::uint8_t has_unaudited_node;
};

struct Creator {
  std::uint8_t is_activated;
  NodeSet members;
  NodeSet claimed_members;
  FleetQuery query;
};

struct Auditor {
  std::uint8_t is_running;
  NodeSet restarted_nodes;  // Since the audit began.
  FleetQuery query;
  std::array<std::uint8_t, kCreatorCount> record_counts;
};

struct NameState {
  std::array<NodeSet, kCreatorCount> record_holders;  // Of each creator's claim.
  std::array<Creator, kCreatorCount> creators;
  Auditor auditor;
  NodeSet unaudited_nodes;
  std::uint8_t restart_count, lost_disk_count;
  Violation violation;
};

class NameProtocol : public BasicProtocol<NameState> {
 public:
  using BasicProtocol::BasicProtocol;
  NameState make_initial_state() const { return {}; }

 private:
  void add_transitions() override;
  void record_answer(FleetQuery& query, int node) const;
  bool can_hide_volume(const FleetQuery& query) const;
  bool has_all_answers(const Creator& creator) const;
  void expand_restarts(int node);
  void expand_placements();
  void expand_creator(int creator_index, int node);
  void expand_activation(int creator_index);
  void expand_audit(int node);
};

}  // namespace fhv::model
