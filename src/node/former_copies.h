#pragma once

#include "node/volume.h"

namespace fhv {

// Fails with `corrupt` while a former copy of `volume` may still supply `sector`, which both current ones have lost
// (R6): its node is neither retired nor reachable, or has not released its data. The message names the remedy.
Task<Status> require_no_former_copy(Volume& volume, AddressRange sector);

}  // namespace fhv
