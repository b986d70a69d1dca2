#pragma once

// A bucket as a snapshot sees it. In the following, `root` is the handle of the current content, and must outlive the
// task. `cut` can also be the number of an import that has locked every shard.

#include "client/bucket_client.h"
#include "volume/snapshot/commands.h"

namespace fhv::bucket {

// Yields the range that has each key, in key order. The bounds are disjoint and cover all keys, also if a slice was in
// transit. A range can have outdated records outside them. `shard_count` is that of the SnapshotInfo.
Task<Result<std::vector<RangeEntry>>> list_snapshot_ranges(VolumeClient& root, snapshot::CutNumber cut,
                                                           std::uint32_t shard_count);

// Yields the view of shard `index`. That of shard 0 does not own `root`.
Task<Result<std::shared_ptr<VolumeClient>>> open_snapshot_shard(VolumeClient& root, snapshot::CutNumber cut,
                                                                std::uint32_t index);

}  // namespace fhv::bucket
