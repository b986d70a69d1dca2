#pragma once

#include "simulation/report.h"

namespace fhv::simulation {

// Simulates five small nodes whose disks are written and trimmed beyond the nodes' capacity, so that most writes need
// credit, while messages are delayed, repeated and lost. Half of the runs add crashes and moves, and the others a
// restore. No node may be overfilled, no request may hang, a refusal must have no effect, and no promise may leak.
void run_space_faults(std::uint64_t seed, Report& report);

}  // namespace fhv::simulation
