#pragma once

// Compares which keys, values and extent ranges two copies hold, and with which stamps, while both keep changing. With
// the checksums of the transfer, this shows that a new copy equals its source without reading extent data again.

#include "replication/repair.h"

namespace fhv {

// Fails with `wrong_state` unless the local copy holds everything up to range.through, and every later tombstone.
Result<CompareIndexReply> serve_index_comparison(Store& store, const CompareIndexRequest& request);

// Yields the end of a prefix of `range` in which the local copy equals `source`, or nullopt if that is not shown. The
// copy may have gaps after `range`.
Task<std::optional<Address>> match_index_prefix(RepairSource source, AddressRange range);

// Compares the next chunk after `start` of the local copy with the first of `sources` that can answer. If they differ,
// it merges that chunk from all of them, and compares it with each. Yields the end of the chunk. Fails with `corrupt`
// if the local copy still equals none, and with `wrong_state` if it has gaps.
// A source that does not answer is moved to the end of `sources`.
Task<Result<Address>> compare_index_chunk(std::vector<RepairSource>& sources, Address start);

}  // namespace fhv
