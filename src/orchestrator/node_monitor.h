#pragma once

#include <functional>
#include <map>
#include <set>

#include "fleet/view.h"
#include "orchestrator/link_rate.h"

namespace fhv {

struct NodeHealth {
  std::optional<NodeStatus> last_status;      // Kept while the node is unresponsive.
  std::optional<Instant> unresponsive_since;  // When the first of the consecutive probes failed or found a hung disk.
  Instant outage_start;      // The first value of unresponsive_since, which the return of other nodes can advance.
  Instant return_time;       // When the node last began to answer.
  std::string failure;       // Why it counts as unresponsive.
  bool has_crashed = false;  // Its last probe was refused at once.
  LinkRateMeter link_meter;
  bool is_probing = false;
  Instant answer_time = Instant::min();
  // When it last stopped or resumed answering, other than at its first answer.
  Instant transition_time = Instant::min();
  Duration probe_duration{};  // Of the last probe.
};

// Asks each node for its status once a second, independently, so that an unresponsive node delays nothing else.
// It also passes each ban on to the nodes that lack it, including the banned one (R21).
// A node whose disk hangs can neither vote nor store data, so it counts as unresponsive although it answers.
class NodeMonitor {
 public:
  // `transport` must outlive the monitor.
  explicit NodeMonitor(Transport& transport);
  // `observer` is called with the nodes of a host that has just missed half a second of a probe, if no other has.
  using SilenceObserver = std::function<void(const std::set<std::string>& node_names)>;
  void set_silence_observer(SilenceObserver observer) { silence_observer_ = std::move(observer); }
  const std::map<std::string, NodeHealth>& get_nodes() const { return nodes_; }
  // True for the first seconds in which several hosts are silent, since their busy volumes then fail over.
  bool has_new_mass_outage() const { return has_new_mass_outage_; }
  // Also monitors the nodes of `table` that the inventory lacks, until the next call.
  void set_unlisted_nodes(const NodeTable& table);

 private:
  Task<> run_probes();
  void report_new_silence(const std::vector<NodeEntry>& entries, Instant probe_time);
  void extend_grace(Instant outage_start);
  Task<> spread_bans(NodeStatus status);
  Task<> probe_node(std::string name, Duration timeout);

  Transport& transport_;
  std::map<std::string, NodeHealth> nodes_;
  std::vector<NodeId> banned_nodes_;
  std::vector<NodeEntry> unlisted_nodes_;
  bool has_new_mass_outage_ = false;
  SilenceObserver silence_observer_;
  TaskScope tasks_;
};

}  // namespace fhv
