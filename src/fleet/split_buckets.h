#pragma once

// The commands to a split bucket that the operations on its volume need. `transport` must outlive each task.

#include <set>

#include "ownership/configuration.h"
#include "rpc/transport.h"

namespace fhv {

// Makes every range except `skipped_indexes` refuse requests for good. It has no effect if one does not answer at
// first.
Task<Status> close_bucket_by_force(Transport& transport, Configuration root, std::set<std::uint32_t> skipped_indexes);

// Subjects the range shards to the root's quota, after that has changed.
Task<Status> apply_bucket_quota(Transport& transport, Configuration root);

// Yields a description of keys that two ranges serve, or that none has (P4), or else an empty string.
Task<Result<std::string>> find_bounds_violation(Transport& transport, Configuration root);

}  // namespace fhv
