#pragma once

#include "simulation/oracle.h"
#include "simulation/scenario.h"

namespace fhv::simulation {

// Both copies of a volume lose writes before the witness hears of them. Their writer, if it survives, must not be
// served until the loss is accepted (R20). After up to 80 generations, a disk with those writes returns. It must not
// change what clients read, and the copies must be equal (R19). Precondition: every volume is redundant and idle. This
// ends the checks of calls.
void check_unnoticed_loss(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report);

}  // namespace fhv::simulation
