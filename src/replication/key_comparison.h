#pragma once

// The comparison of long runs of keys, with the per-key work off the event loop. Its requests and digests are those of
// replication/index_comparison.h, which also examines whatever this does not show to be equal.

#include "replication/repair.h"

namespace fhv {

// Fails with `wrong_state` unless the copy holds everything up to `through`, and every later tombstone.
Status check_comparable(const CopyState& copy, Sequence through);
// Returns a reply without a digest, whose `changed` has only the ranges of the tail that overlap `addresses`.
CompareIndexReply describe_tail(const CopyState& copy, const AddressRange& addresses, Sequence through);
// True if the source has deleted one of the local `snapshots`. Either copy may then lack versions that only it saw.
bool has_deleted_snapshot(const std::optional<SnapshotSet>& snapshots, const CompareIndexReply& reply,
                          Sequence through);

// Starts with the call. Yields nullopt if the request's range starts with few keys, or if the comparison fails.
Task<std::optional<CompareIndexReply>> serve_key_comparison(Store& store, CompareIndexRequest request);
// Yields the end of a prefix of `range` in which the local copy equals `source`. Yields nullopt if that is not shown,
// or if `range` starts with few keys.
Task<std::optional<Address>> match_key_prefix(RepairSource source, AddressRange range);

}  // namespace fhv
