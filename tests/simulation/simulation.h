#pragma once

#include "simulation/report.h"

namespace fhv::simulation {

// Runs the scenario of `seed` and checks it. The result depends on `seed` alone. A violated FHV_CHECK aborts.
Report run_simulation(std::uint64_t seed);

}  // namespace fhv::simulation
