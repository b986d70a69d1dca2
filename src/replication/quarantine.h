#pragma once

// A copy that must be rebuilt can hold the only intact version of a sector, and only the rebuild may reveal that. So it
// is never dropped: it is quarantined under another id in the store. There it supplies nothing but lost sectors, by
// their exact stamps, until both current copies have released it (R6).

#include <array>

#include "replication/repair.h"

namespace fhv {

// The second id is for a copy that is quarantined before the first has been released. The relation is symmetric: the
// result for one of these ids contains `volume`. Part of the stored format and of the protocol.
std::array<VolumeId, 2> get_quarantine_ids(VolumeId volume);
// Returns those of the ids that are in use.
std::vector<VolumeId> list_quarantined_copies(Store& store, VolumeId volume);

// Empties the copy of `volume`, and quarantines what it has applied. If both ids are in use, it replaces the smaller
// copy.
void quarantine_copy(Store& store, VolumeId volume);

// From now on, the quarantined copies of `volume` supply no stamp above `last_valid`, since those may denote other
// mutations. With 0 they are dropped.
void restrict_quarantined_copies(Store& store, VolumeId volume, Sequence last_valid);

// Frees the quarantined copy `id`, except for the extents that are unreadable at `source`. It frees each extent only
// after `source` has read that range. Precondition: `through` is committed, and `id` may supply no later stamp.
Task<Status> trim_quarantined_copy(RepairSource source, VolumeId id, Sequence through);

}  // namespace fhv
