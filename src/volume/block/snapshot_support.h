#pragma once

// What the snapshot commands need of a disk. It is implemented in executor.cpp.

#include "volume/block/commands.h"
#include "volume/transaction.h"

namespace fhv::block {

Result<Attachment> load_attachment(Transaction& transaction);
// Like Fence.
Status adopt_attachment(Transaction& transaction, const Attachment& issued);
// For a root. The holders stay, but only the connections that are opened afterwards may write.
Status fence_open_writers(Transaction& transaction);

// Like MapExtents, where `is_allocated` marks the ranges that were written or discarded after sequence `after`.
Result<std::vector<Extent>> map_changed_extents(Transaction& transaction, const MapExtents& command, Sequence after);

}  // namespace fhv::block
