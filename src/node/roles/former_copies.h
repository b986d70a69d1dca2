#pragma once

#include "node/volume.h"

namespace fhv {

// For a task spawned on an active owner. Stores the names of the copies before the history drops them.
Task<> store_former_copies(Volume& volume);

// Fails with `corrupt` while a former copy of `volume` may still supply `sector`, which both current ones have lost
// (R6): its node is neither retired nor reachable, or has not released its data. The message names the remedy.
Task<Status> require_no_former_copy(Volume& volume, AddressRange sector);

}  // namespace fhv
