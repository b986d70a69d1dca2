#pragma once

// What the snapshot commands need of a disk. It is implemented in executor.cpp.

#include "volume/block/commands.h"
#include "volume/transaction.h"

namespace fhv::block {

Result<Attachment> load_attachment(Transaction& transaction);
// For a root. Fails if a writer may not have closed the disk: with `fenced`, since a client would resend after `busy`.
Status check_no_writers(Transaction& transaction);
// For a root. The holders stay, but only the connections that are opened afterwards may read or write.
Status fence_open_clients(Transaction& transaction);
// The same for a further shard, with the attachment that the root then has.
Status adopt_restore_fence(Transaction& transaction, const Attachment& issued);

// Like MapExtents, where `is_allocated` marks the ranges that were written or discarded after sequence `after`.
Result<std::vector<Extent>> map_changed_extents(Transaction& transaction, const MapExtents& command, Sequence after);

}  // namespace fhv::block
