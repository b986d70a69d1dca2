#pragma once

// Compares a new copy with its source while both keep changing: their keys, values, extent ranges and stamps, and the
// extent data. The new copy reads that back from its disk. The source uses the checksums that its index has kept since
// each write, and reads only the extents without one.

#include "replication/repair.h"

namespace fhv {

struct DataComparison {
  Sequence after = 0;      // Extent data with a stamp up to this one is not read.
  bool may_repair = true;  // Otherwise data that differs under valid checksums fails the comparison, and is kept.
  Address end{.space = Address::Space::end};  // No chunk extends beyond it.
};

// Fails with `wrong_state` unless the local copy holds everything up to range.through, and every later tombstone.
Result<CompareIndexReply> serve_index_comparison(Store& store, const CompareIndexRequest& request);
// The same, with the extent data if the request asks for it. Each read of the index follows a call of `prepare`.
Task<Result<CompareIndexReply>> serve_comparison(Store& store, CompareIndexRequest request,
                                                 std::function<Status()> prepare);

// Yields the end of a prefix of `range` in which the local copy equals `source`, or nullopt if that is not shown. The
// copy may have gaps after `range`.
Task<std::optional<Address>> match_index_prefix(RepairSource& source, AddressRange range, DataComparison data = {});

// Compares the next chunk after `start` of the local copy with the first of `sources` that can answer. If they differ,
// it merges that chunk from all of them, and compares it with each. Yields the end of the chunk. Fails with `corrupt`
// if the local copy still equals none, and with `wrong_state` if it has gaps.
// A source that does not answer, or reads its data slowly, is moved to the end of `sources`.
Task<Result<Address>> compare_index_chunk(std::vector<RepairSource>& sources, Address start, DataComparison data = {});

}  // namespace fhv
