#pragma once

#include "fleet/retirement.h"
#include "simulation/workload.h"

namespace fhv::simulation {

// As `fhv node retire`, with all of its assertions or with none.
Result<Retirement> run_retirement(SimulatedCluster& cluster, const std::vector<std::string>& names,
                                  bool makes_assertions);

// True if, whichever hosts a volume has, a fourth one survives the failure domain of any member. In other fleets R21
// does not apply (docs/reference/guarantees.md).
bool has_recorder_for_any_volume(const std::vector<NodeEntry>& inventory);

// Cuts two members of a volume off from the other nodes, link by link and under load, retires them, and lets them
// return. Clients reach both sides throughout, and their histories must stay linearizable (R21). Precondition: the
// cluster is healthy and has at least five hosts. The oracle stops observing the volumes of which both are members.
void check_frozen_retirement(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report,
                             Workload& workload);

// Like check_frozen_retirement, in any fleet and with further nodes behind the partition, but the operator asserts
// nothing and accepts a refusal. The oracle observes every volume.
void check_plain_retirement(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report,
                            Workload& workload);

}  // namespace fhv::simulation
