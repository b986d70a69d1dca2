#pragma once

#include "node/volume.h"

namespace fhv {

// A generation can start with unacknowledged mutations that only one node had logged. If that node loses its disk, or
// returns with an old one, before another node has them, the owner's gap can never be filled.
//
// For a task spawned on an owner: closes the copy's first gap, and yields true, if the mirror and every backfill source
// that is not retired answer that they hold no part of it. An acknowledged mutation is on two of these nodes or the
// owner, so only the loss of both disks can discard one.
Task<bool> discard_lost_tail(Volume& volume);

}  // namespace fhv
