#pragma once

#include "backup/bucket_writer.h"
#include "fleet/clones.h"
#include "volume/snapshot/commands.h"

namespace fhv::backup {

struct NewBucketContent {
  BucketSource source;  // Of a full stream.
  bucket::ImportSettings settings;
  std::uint64_t large_object_bytes = 0;
  std::optional<snapshot::SnapshotInfo> snapshot;  // That the bucket gets of this content.
  std::function<Task<Status>()> claim_observer;    // As ImportOptions::lock_observer.
};

// The bucket appears only with all of `content`. Its root has all keys, and splits afterwards.
Task<Status> create_filled_bucket(Transport& transport, VolumeSpec spec, NewBucketContent content,
                                  std::string initiator);

// As create_clones, for a snapshot of any kind. The content of a bucket passes through this process, once per clone.
Task<std::vector<Status>> clone_snapshot(Transport& transport, snapshot::SnapshotPath source,
                                         std::vector<CloneSpec> specs, std::string initiator, CloneObserver observer);

}  // namespace fhv::backup
