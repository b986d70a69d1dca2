#pragma once

// The steps of a restore that only the root's owner of a bucket has. The references must outlive each task.

#include "client/client.h"
#include "volume/snapshot/commands.h"

namespace fhv::bucket {

// Yields the reason to refuse the restore of `source`, if it could remove a locked version or weaken its lock (R39).
// Precondition: every shard has the lock of `check`.
Task<Result<std::optional<snapshot::Failure>>> find_lock_violation(VolumeClient& root, snapshot::SnapshotInfo source,
                                                                   snapshot::LockCheck check);

// Tells the tenant's key volume what the restored bucket uses. Yields false, without an effect, until the bounds are
// repaired.
Task<Result<bool>> report_restored_usage(Transport& transport, VolumeClient& root);

}  // namespace fhv::bucket
