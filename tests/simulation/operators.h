#pragma once

#include "protocol/admin_messages.h"
#include "simulation/oracle.h"
#include "simulation/scenario.h"

namespace fhv::simulation {

// Operators and third-party orchestrators that send verbs without coordination, at times from an outdated view.
class Operators {
 public:
  Operators(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report);

  // Starts the operator, or crashes and restarts it.
  void restart_operator(std::size_t index);
  void stop_operators() { callers_.clear(); }
  // Retires `ids` after a random delay, unless the operators stop first.
  void request_retirement(std::vector<NodeId> ids, std::string skipped_name);

 private:
  Task<> run_operator(SimulatedCaller& caller);
  Task<> run_action(Transport& transport, OperatorAction action, Configuration configuration, std::string initiator);
  Task<> run_move(Transport& transport, OperatorAction action, Configuration configuration, std::string initiator);
  Task<> run_intent(Transport& transport, std::optional<bool> SetIntentRequest::* intent);
  Task<> run_delayed_retirement(Transport& transport, std::vector<NodeId> ids, std::string skipped_name);
  const Configuration& draw_configuration();
  const std::string& draw_node_name() { return random_.draw_element(cluster_.hosts).get_name(); }

  SimulatedCluster& cluster_;
  Simulator& random_;
  const Scenario& scenario_;
  Oracle& oracle_;
  Report& report_;
  std::uint64_t action_count_ = 0;
  std::vector<std::unique_ptr<SimulatedCaller>> callers_;
};

// Bans `ids` on every node except `skipped_name`, and then retires them, retrying until all nodes have answered.
Task<Done> retire_nodes(Transport& transport, std::vector<NodeId> ids, std::string skipped_name = {});

}  // namespace fhv::simulation
