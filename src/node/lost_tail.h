#pragma once

#include "node/volume.h"

namespace fhv {

// A generation can start with unacknowledged mutations that only one node had logged. If that node's disk is lost
// before another node has them, the owner's gap can never be filled.
//
// For a task spawned on an owner: closes the copy's first gap, and yields true, if a backfill source is retired and
// every other node that may hold a part of the gap answers that it does not. An acknowledged mutation is on two of
// those nodes, so only the retirement of both can discard one.
Task<bool> discard_lost_tail(Volume& volume);

}  // namespace fhv
