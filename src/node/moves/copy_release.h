#pragma once

#include "node/volume.h"

namespace fhv {

// The one way in which a node deletes data of a live volume (R6). `ids` are those in the store of a superseded copy, or
// of quarantined ones. It drops them once the owner and the mirror are complete and have taken from this node every
// sector that they have lost. If this node is being rebuilt, that must have ended. If the rebuild needs their space,
// it first frees what a source has read without an error.
//
// An install, a new move or a further quarantine must cancel the task, so that the decision is not outdated.
Task<> delete_when_released(Volume& volume, std::vector<VolumeId> ids);

// Lets the owner and the mirror, if they are complete, take their lost sectors from this node. It deletes nothing.
Task<> supply_lost_sectors(Volume& volume);

}  // namespace fhv
