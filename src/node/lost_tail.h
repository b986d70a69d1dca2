#pragma once

#include "node/volume.h"

namespace fhv {

// A generation can start with mutations that no remaining node holds, so that the owner's gap can never be filled. One
// lost disk suffices if they are an unacknowledged tail, which only one node had logged. Acknowledged ones are on two
// disks, and the volume does not resume without them until an operator accepts the loss (R18).
//
// For a task spawned on an owner: finds the start of the copy's first gap of which the mirror and every backfill source
// that is not retired answer that they hold no part. Closes it and yields true, or records it in the volume's DataLoss.
Task<bool> discard_lost_tail(Volume& volume);

// Handles Verb::accept_loss. Replies once the owner serves.
Task<Result<VolumeStatus>> accept_data_loss(Volume& volume, std::string initiator);

}  // namespace fhv
