#pragma once

// The steps of a restore that only the root's owner of a bucket has. The references must outlive each task.

#include "client/client.h"
#include "volume/snapshot/commands.h"

namespace fhv::bucket {

// Yields the reason to refuse the restore of `source`, if it could remove a locked version or weaken its lock (R39).
// Precondition: every shard has the lock of `check`.
Task<Result<std::optional<snapshot::Failure>>> find_lock_violation(VolumeClient& root, snapshot::SnapshotInfo source,
                                                                   snapshot::LockCheck check);

// Keeps the hold of the restore of `snapshot_id` from expiring, if it has one. Never ends.
Task<> renew_restore_hold(Transport& transport, VolumeClient& root, snapshot::SnapshotId snapshot_id);

// Tells the tenant's key volume what the restored bucket uses. Yields false, without an effect, until the bounds are
// repaired.
Task<Result<bool>> report_restored_usage(Transport& transport, VolumeClient& root);

}  // namespace fhv::bucket
