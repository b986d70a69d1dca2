#pragma once

// Frees space for a copy that fits on no node, by moving smaller copies off one of them.

#include "orchestrator/plan.h"

namespace fhv {

struct Clearance {
  Relocation relocation;                                            // Of the large copy, once the space is free.
  std::vector<std::pair<const VolumeView*, Relocation>> evictions;  // The moves to start now.
  // The volumes whose copies are leaving that node already, or have left it and are not deleted yet.
  std::vector<const VolumeView*> leaving_volumes;
};

// For one pass of `planner`, in which the copies come largest first.
class ClearanceSearch {
 public:
  explicit ClearanceSearch(Planner& planner) : planner_(planner) {}

  // Returns nullopt if no node can be cleared. The caller accounts for the result in the planner.
  // Precondition: Planner::choose_relocation has failed with the same arguments for lack of space.
  std::optional<Clearance> find_clearance(const VolumeView& volume, const MemberNames& members, Role role,
                                          const PlacementLimits& limits);

 private:
  Planner& planner_;
  std::set<VolumeId> used_volumes_;  // By earlier results.
  int failure_count_ = 0;
};

}  // namespace fhv
