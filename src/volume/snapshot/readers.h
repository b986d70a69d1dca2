#pragma once

// The records of the clients that read a snapshot, or a disk through a read-only export. The root's owner keeps them in
// line with its open leases, so they outlast restarts and moves that a frozen client cannot follow.

#include "volume/snapshot/records.h"

namespace fhv::snapshot {

// Removes the records of `cut`. Of very many, the others are removed as their leases end.
void remove_readers(Transaction& transaction, CutNumber cut);

// The following read any copy's applied state.

// True if RecordReaders with `change` has an effect.
Result<bool> is_reader_change_needed(Store& store, VolumeId volume, const ReaderChange& change);
// Returns up to `max_count` records of `cut`.
Result<std::vector<Reader>> list_readers(Store& store, VolumeId volume, CutNumber cut, std::size_t max_count);

}  // namespace fhv::snapshot
