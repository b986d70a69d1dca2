#pragma once

// Operations on snapshots by name. They need no orchestrator, and the root's owner completes one whose caller has gone.
// `transport` must outlive each task.

#include "client/client.h"
#include "volume/snapshot/commands.h"
#include "volume/snapshot/path.h"

namespace fhv::snapshot {

// `volume_id` is as in SnapshotPath.
Task<Result<Catalog>> list_snapshots(Transport& transport, std::string volume_name, VolumeId volume_id = {});

// Yields once the snapshot is complete. Without `id`, it draws one. Fails with `unsupported` until every node is
// upgraded. The last three parameters are as in Create. A snapshot that `lacks_charge` is yielded while incomplete.
Task<Result<SnapshotInfo>> create_snapshot(Transport& transport, SnapshotPath path, SnapshotId id = {},
                                           bool is_backup_base = false, std::uint64_t charged_bytes = 0,
                                           Charging charging = Charging::none);

// The copies free the space in the background. Unless `is_forced`, it fails with `busy` if a client has the snapshot
// open.
Task<Status> delete_snapshot(Transport& transport, SnapshotPath path, bool is_forced = false);

// Fails with `busy` if a client has the volume open, and if a shard is unavailable.
Task<Status> check_restorable(Transport& transport, VolumeClient& root, SnapshotInfo source);
// Fails with `busy` if a client has the volume open. Yields the number of the restore, which has begun.
Task<Result<CutNumber>> begin_restore(Transport& transport, SnapshotPath path);
// The same, and yields once the volume serves again. Fails with `unknown` if the restore waits for an operator.
Task<Status> restore_snapshot(Transport& transport, SnapshotPath path,
                              std::function<void(std::string_view)> step_observer = {});
// The part of check_restorable that does not concern clients.
Task<Status> check_shards_restorable(VolumeClient& root, const SnapshotInfo& source);

// Fails if the bucket `volume_name` is a key volume.
Status check_snapshots_allowed(const std::string& volume_name);

}  // namespace fhv::snapshot
