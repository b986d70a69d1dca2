#pragma once

// The commands to a split bucket that the operations on its volume need. `transport` must outlive each task.

#include <set>

#include "ownership/configuration.h"
#include "protocol/admin_messages.h"
#include "rpc/transport.h"

namespace fhv {

// Makes every range except `skipped_indexes` refuse requests for good. It has no effect if one does not answer at
// first. Once any range is closed, the root's owner deletes the bucket if the caller does not. Unless
// `compliance_check` is `waived`, it fails without effect for a retention in compliance mode that is newer than that.
Task<Status> close_bucket_by_force(Transport& transport, Configuration root, std::set<std::uint32_t> skipped_indexes,
                                   ComplianceCheck compliance_check);

// For a whole or split bucket. Fails with `busy` if it has a retention in compliance mode, or if it has object lock and
// a range is among `skipped_indexes`. Yields `searched` if it has read all versions of a bucket with object lock.
Task<Result<ComplianceCheck>> search_compliance_locks(Transport& transport, Configuration root,
                                                      std::set<std::uint32_t> skipped_indexes);

// For the range `shards` that have outlived their root. Fails unless each answers that it has neither object lock nor
// a retention in compliance mode. Without the root, nothing can enable object lock afterwards.
Task<Status> check_ranges_unlocked(Transport& transport, std::vector<Configuration> shards);

// Subjects the range shards to the root's quota, after that has changed.
Task<Status> apply_bucket_quota(Transport& transport, Configuration root);

}  // namespace fhv
