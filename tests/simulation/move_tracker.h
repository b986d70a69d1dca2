#pragma once

#include "simulation/oracle.h"

namespace fhv::simulation {

// Counts interrupted moves. A move is in progress from its admission until its destination has installed the generation
// that completes it, or it is aborted. It is interrupted if a fault then affects its destination or a member of its
// volume. Each move id counts once, under the step that it had reached at its first interruption.
class MoveTracker {
 public:
  MoveTracker(SimulatedCluster& cluster, Oracle& oracle, Report& report)
      : cluster_(cluster), oracle_(oracle), report_(report) {}

  // Call this before the fault takes effect.
  void record_fault(const std::string& host_name);
  // Counts how the interrupted moves ended.
  void count_outcomes();

 private:
  std::string_view find_step(const VolumeHistory& history, MoveId move);

  SimulatedCluster& cluster_;
  Oracle& oracle_;
  Report& report_;
  std::map<MoveId, VolumeId> interrupted_moves_;
};

}  // namespace fhv::simulation
