#pragma once

#include <array>

#include "support/simulated_cluster.h"

namespace fhv::simulation {

enum class FaultType : std::uint8_t {
  crash,
  power_loss,
  freeze,
  isolation,
  partition,
  volume_isolation,  // All three members of a volume on one side.
  link_failure,
  stalled_log,
  full_disk,
  cluster_power_loss,
  rack_failure,  // A power loss or a partition.
  old_disk,
  empty_disk,
  false_retirement,  // The operator retires a node that is only down, and that returns.
  corruption,
  caller_crash,
};
inline constexpr std::array kFaultNames{"crash",      "power_loss",         "freeze",       "isolation",
                                        "partition",  "volume_isolation",   "link_failure", "stalled_log",
                                        "full_disk",  "cluster_power_loss", "rack_failure", "old_disk",
                                        "empty_disk", "false_retirement",   "corruption",   "caller_crash"};

enum class OperatorAction : std::uint8_t {
  move,
  manual_move,
  offline_move,
  swap,
  abort,
  detach,
  attach,
  replace_witness,
  failover,
  update,
  maintenance,
  drain,
  cordon,
  rebalance,
  scan,
  verify,
  create,
  erase,
};
inline constexpr std::size_t kOperatorActionCount = std::to_underlying(OperatorAction::erase) + 1;

// The subclasses of ModelledVolume.
enum class ModelledKind : std::uint8_t {
  none,
  sharded_tree,
  restored_disk,
  shared_tree,
  restored_bucket,
  backed_up_bucket,
  backed_up_tree
};

// Marks the initiators that send each verb once.
inline constexpr std::string_view kUniqueInitiatorPrefix = "action";

// Everything that a seed decides before the run. About half of the fault types and actions are disabled in each run,
// so that the others occur in dense combinations.
struct Scenario {
  SimulatedCluster::Options cluster;  // Its network has no faults.
  NetworkOptions faulty_network;
  Duration fault_phase_duration{};
  Duration fault_interval{};
  Duration max_fault_duration{};
  double step_fault_probability = 0;  // Of a fault at each step of a move.
  double sync_fault_probability = 0;  // Of a fault between each record change and its sync.
  double tail_loss_probability = 0;   // Of a lost disk on a node that has just voted for its unreplicated tail.
  std::size_t max_concurrent_fault_count = 0;
  Duration wall_clock_skew{};
  double released_node_probability = 0;  // That a host begins with the wire format of version 0.5.0.
  std::vector<unsigned> fault_weights;
  bool has_skips = false;  // An operator resumes volumes without a host that is down or cut off after a power loss.
  bool has_slow_hosts = false;  // One host at a time has a slow disk, link or CPU, besides the other faults.

  std::size_t operator_count = 0;
  Duration action_interval{};
  std::vector<unsigned> action_weights;
  bool erases_drained_nodes = false;
  bool runs_reconciler = false;  // During the faults. It always runs after them.

  std::vector<VolumeProperties> volumes;
  std::vector<VolumeProperties> temporary_volumes;  // The operators create and delete these.
  bool sweeps_buckets = false;                      // During the faults.
  ModelledKind modelled_kind = ModelledKind::none;  // Besides `volumes`.
  std::size_t client_count = 0;
  std::size_t workers_per_client = 0;
  Duration think_time{};
  std::size_t cell_count = 0;  // A cell is a block, an object or a file, and is checked as one register.
  std::size_t cell_size = 0;
  Duration snapshot_interval{};  // Between the operations on snapshots. 0 is none.
};

Scenario draw_scenario(std::uint64_t seed);
// Returns an index with a probability proportional to its weight. Precondition: some weight is positive.
std::size_t draw_weighted_index(Simulator& simulator, const std::vector<unsigned>& weights);

}  // namespace fhv::simulation
