#pragma once

#include "simulation/oracle.h"

namespace fhv::simulation {

// Destroys durable state within the design's fault budget: after one host has lost some, no other does until every
// volume has three up-to-date members and two complete copies again, or three records of its deletion.
class DiskLoss {
 public:
  DiskLoss(SimulatedCluster& cluster, Oracle& oracle, Report& report)
      : cluster_(cluster), oracle_(oracle), report_(report) {}

  bool has_budget();
  // While it is suspended, there is no budget.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  // Keeps the host's durable state as a candidate for restore_old_disk.
  void take_snapshot(const SimulatedHost& host);
  // Precondition for these three: has_budget(), and `host` is not running.
  void restore_old_disk(SimulatedHost& host);
  void erase_disk(SimulatedHost& host);
  // Counts the host's id as erased, but leaves its disk in place until erase_abandoned_disk.
  void abandon_disk(SimulatedHost& host);
  // Replaces the disk that abandon_disk left, if any, and restarts its host.
  void erase_abandoned_disk();
  // For a node whose drain has succeeded, so it needs no budget and no retirement. A running host restarts.
  void erase_drained_disk(SimulatedHost& host);
  bool can_erase_drained_disk(const SimulatedHost& host) const {
    return &host != abandoned_host_ && !host.is_crashing();
  }
  // Has no effect unless redundancy is complete and the running `host` stores an extent. It can also damage other
  // sectors of the other copy.
  void inject_corruption(SimulatedHost& host);

  bool has_corruption() const;
  // The ids that ended with their disks.
  const std::vector<NodeId>& get_erased_ids() const { return erased_ids_; }
  // The host of each old, erased or abandoned disk so far, other than the drained ones.
  const std::vector<std::string>& get_lost_disk_names() const { return lost_disk_names_; }

 private:
  bool is_redundant(const VolumeHistory& history);
  bool is_redundancy_restored();
  // Returns the damaged extent, which shares no sector with `excluded`.
  std::optional<Operation> corrupt_extent(SimulatedHost& host, VolumeId volume, const Operation& excluded);
  void record_erasure(SimulatedHost& host);

  SimulatedCluster& cluster_;
  Oracle& oracle_;
  Report& report_;
  std::map<std::string, std::vector<StoreImage>> snapshots_;
  std::vector<NodeId> erased_ids_;
  std::vector<std::string> lost_disk_names_;
  SimulatedHost* abandoned_host_ = nullptr;
  bool is_suspended_ = false;
};

}  // namespace fhv::simulation
