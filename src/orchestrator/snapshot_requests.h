#pragma once

// The requests on snapshots that a tenant's quota limits.

#include "fleet/snapshots.h"

namespace fhv {

// Like create_snapshot, on behalf of the volume's tenant. The snapshot counts towards a total quota with all that it
// can come to hold, and fails with `no_space` if that does not fit.
Task<Result<snapshot::SnapshotInfo>> create_tenant_snapshot(Transport& transport, snapshot::SnapshotPath path,
                                                            snapshot::SnapshotId id);

// Runs `restore`, which begins to restore `path`, unless that would take a bucket's tenant past its quota. If the
// bucket grows under a quota, it then waits up to 10 s until the restored bytes count.
Task<Status> run_admitted_restore(Transport& transport, snapshot::SnapshotPath path, Task<Status> restore);

}  // namespace fhv
