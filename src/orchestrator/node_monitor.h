#pragma once

#include <map>

#include "orchestrator/link_rate.h"

namespace fhv {

struct NodeHealth {
  std::optional<NodeStatus> last_status;  // Kept while the node is silent.
  std::optional<Instant> silent_since;    // When the first of the consecutive probes failed.
  LinkRateMeter link_meter;
  bool is_probing = false;
};

// Asks each node for its status once a second, independently, so that a silent node delays nothing else (F32).
// It also passes each ban on to the nodes that lack it, including the banned one (R21).
class NodeMonitor {
 public:
  // `transport` must outlive the monitor.
  explicit NodeMonitor(Transport& transport);
  const std::map<std::string, NodeHealth>& get_nodes() const { return nodes_; }

 private:
  Task<> run_probes();
  void extend_grace(Instant outage_start);
  Task<> spread_bans(NodeStatus status);
  Task<> probe_node(std::string name, Duration timeout);

  Transport& transport_;
  std::map<std::string, NodeHealth> nodes_;
  std::vector<NodeId> banned_nodes_;
  TaskScope tasks_;
};

}  // namespace fhv
