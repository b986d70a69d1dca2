#pragma once

#include "ownership/configuration.h"
#include "volume/snapshot/commands.h"

namespace fhv::snapshot {

// Returns the records of a new root or shard whose content, all stamped with `sequence`, is its only snapshot.
ChangeBatch make_initial_keys(SnapshotInfo snapshot, Sequence sequence, const VolumeProperties& properties,
                              std::uint64_t allocated_bytes);

}  // namespace fhv::snapshot
