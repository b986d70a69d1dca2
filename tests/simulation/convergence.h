#pragma once

#include "simulation/disk_loss.h"
#include "simulation/workload.h"

namespace fhv::simulation {

class ModelledVolume;

// Checks progress after the last fault. First the members alone must restore I/O. Then, with the reconciler, every
// volume must get two complete, correct copies and a witness, with no move and no superseded data left. Then the
// network must become idle, and the volumes must survive the permanent failure of one or two hosts. `modelled` may be
// null.
void check_convergence(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report,
                       Workload& workload, DiskLoss& disk_loss, ModelledVolume* modelled);

}  // namespace fhv::simulation
