#pragma once

// How a node's local copy follows the volume's history. Applied mutations are always a prefix of that history, so only
// the tail can diverge, and two copies differ by nothing but their gaps.

#include "protocol/peer_messages.h"

namespace fhv {

CopyReport get_copy_report(const CopyState& copy);

// Returns the highest sequence, at most range.through, up to which `copy` can supply all changes of `range`. A gap does
// not affect the addresses before its cursor, so a mirror in backfill passes on to a move what it has received.
Sequence get_covered_sequence(const CopyState& copy, const ChangeRange& range);

// Adapts the copy to `next`, in which this node has `role`, by cutting its tail at `decided` (R9). An owner keeps
// the rest unapplied until its mirror has logged it (R12).
void settle_copy(Store& store, const Configuration& next, Role role, Sequence decided);

// The start of a stream of the mutations after those that `copy` has applied.
StreamStart make_stream_start(const CopyState& copy);

// Prepares the copy for the mutations after start.base. Returns true if it had to be quarantined, because the deletions
// that it missed can no longer be listed.
[[nodiscard]] bool join_stream(Store& store, VolumeId volume, const StreamStart& start);

// Appends those of `mutations` that the copy lacks. Fails with `wrong_state` if they do not continue its log.
Status append_mutations(Store& store, VolumeId volume, std::vector<Mutation> mutations);

// Applies the tail as far as it is known to be committed.
void apply_committed(Store& store, VolumeId volume, Sequence committed);

}  // namespace fhv
