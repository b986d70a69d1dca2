#pragma once

// The commands to a split bucket that the operations on its volume need. `transport` must outlive each task.

#include "ownership/configuration.h"
#include "rpc/transport.h"

namespace fhv {

// Makes the root refuse all requests, and add no further range shard.
Task<Status> close_bucket_by_force(Transport& transport, Configuration root);

// Subjects the range shards to the root's quota, after that has changed.
Task<Status> apply_bucket_quota(Transport& transport, Configuration root);

// Yields a description of keys that two ranges serve, or that none has (P4), or else an empty string.
Task<Result<std::string>> find_bounds_violation(Transport& transport, Configuration root);

}  // namespace fhv
