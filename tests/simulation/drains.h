#pragma once

// The main job: an operator drains nodes, hosts and racks during the faults, and erases them as soon as the command or
// the API reports them as drained.

#include "simulation/disk_loss.h"
#include "simulation/scenario.h"

namespace fhv::simulation {

// Gives `scenario` enough hosts for drains, and more creations and deletions. No other operator then ends a cordon.
void enable_drains(Scenario& scenario, std::uint64_t seed);

class DrainOperator {
 public:
  DrainOperator(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report,
                DiskLoss& disk_loss)
      : cluster_(cluster),
        random_(cluster.simulator),
        scenario_(scenario),
        oracle_(oracle),
        report_(report),
        disk_loss_(disk_loss) {}

  void start_drains();
  // Starts the nodes that it has stopped, and cancels its drains. Precondition: every other fault has ended.
  void stop_drains();

 private:
  Task<> run_drains(Transport& transport);
  std::vector<NodeEntry> draw_nodes();
  // Yields true if it has erased `nodes`.
  Task<bool> drain_and_erase(Transport& transport, std::vector<NodeEntry> nodes);
  // Runs `step` outside of any process.
  Task<> run_on_hosts(std::function<void()> step);
  void start_stopped_hosts();
  // No drain can copy a deletion whose holders had all stopped before it began.
  void mark_lost_deletions(const std::set<std::string>& erased_names);
  // Both return false if the nodes must not be erased.
  bool check_no_roles(const std::set<std::string>& node_names);
  bool check_deletion_hosts(VolumeId id, const std::set<std::string>& node_names,
                            const std::set<std::string>& answering_names, std::size_t lost_disk_count);

  SimulatedCluster& cluster_;
  Simulator& random_;
  const Scenario& scenario_;
  Oracle& oracle_;
  Report& report_;
  DiskLoss& disk_loss_;
  std::set<std::string> draining_names_;  // Selected, and not erased yet.
  std::set<std::string> erased_names_;    // Since the last enable_new_disks.
  std::set<std::string> stopped_names_;
  std::unique_ptr<SimulatedCaller> caller_;
};

// For a converged fleet. Checks that each name denotes its live volume, in a lookup and in the name index, and that no
// scan or lookup shows a deleted one.
void check_names(SimulatedCluster& cluster, Oracle& oracle, Report& report);

}  // namespace fhv::simulation
