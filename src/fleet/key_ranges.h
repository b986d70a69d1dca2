#pragma once

// Checks that each key of a split bucket is in one range (P4). `transport` and `view` must outlive each task.

#include "fleet/view.h"

namespace fhv {

// Asks the authoritative owners in `view` for their bounds. If two ranges of a bucket serve one key, its root gets both
// owners as `authoritative`, and the description as `damage`. A range that does not answer in time is not compared.
Task<> mark_overlapping_ranges(Transport& transport, FleetView& view, Duration timeout);

// Yields a description of keys that two ranges serve, or that none has, or else an empty string. Every range must
// answer.
Task<Result<std::string>> find_bounds_violation(Transport& transport, Configuration root);

}  // namespace fhv
