#pragma once

#include "simulation/disk_loss.h"
#include "simulation/move_tracker.h"
#include "simulation/operators.h"
#include "simulation/workload.h"

namespace fhv::simulation {

// Injects the scenario's faults: at random times, at the steps of moves, and between a record change and its sync.
class FaultInjector {
 public:
  // Precondition: the hosts have not started.
  FaultInjector(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report, Workload& workload,
                Operators& operators);

  void start();
  // Ends every fault, and starts every host. Lost data stays lost.
  void stop();
  DiskLoss& get_disk_loss() { return disk_loss_; }
  MoveTracker& get_move_tracker() { return move_tracker_; }

 private:
  void run_periodic_fault();
  void handle_step(SimulatedHost& host, std::string_view step);
  void handle_record_change(SimulatedHost& host);
  void handle_vote(SimulatedHost& host, VolumeId volume);
  // Safe to call from inside any host's process.
  void revert_proposer(SimulatedHost& host, VolumeId volume);
  void inject_fault(SimulatedHost& host);
  void apply_fault(FaultType type, SimulatedHost& host);
  void crash_host(SimulatedHost& host, FaultType type, Duration duration);
  void cut_power(const std::set<std::string>& names, Duration duration);
  std::set<std::string> list_rack_members(const SimulatedHost& host) const;
  void freeze_process(SimulatedHost& host, Duration duration);
  void crash_owner_without_space(Duration duration);
  void crash_owner_with_tail(const Configuration& configuration, Duration duration, int attempt_count);
  Task<> run_skips();
  void slow_down_host();
  void starve_process(SimulatedHost& host, Instant end_time);
  void impair_disk(SimulatedHost& host, void (MemoryStore::*set_impaired)(bool), Duration duration);
  void partition_network(const std::set<std::string>& side, Duration duration);
  void block_link(const std::string& from, const std::string& to, Duration duration);
  void schedule_recovery(Duration delay, Simulator::Callback recover);
  SimulatedHost& draw_victim();

  SimulatedCluster& cluster_;
  Simulator& random_;
  const Scenario& scenario_;
  Oracle& oracle_;
  Report& report_;
  Workload& workload_;
  Operators& operators_;
  DiskLoss disk_loss_;
  MoveTracker move_tracker_;
  std::vector<std::string> machine_names_;
  bool is_active_ = false;
  std::map<std::uint64_t, Simulator::Callback> pending_recoveries_;
  std::uint64_t recovery_count_ = 0;
  std::unique_ptr<SimulatedCaller> skip_operator_;
};

}  // namespace fhv::simulation
