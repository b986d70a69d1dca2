#pragma once

#include <set>

#include "client/bucket_client.h"
#include "client/step_observer.h"

namespace fhv::bucket {

// The root or a range shard, with the root through which it reaches its data shards.
struct BucketRange {
  std::shared_ptr<VolumeClient> root;
  VolumeClient* volume = root.get();  // The root keeps it alive.

  VolumeId get_id() const { return volume->get_configuration().volume; }
};

// Tells the root what the data shard holds, and yields true if it gets further blobs.
Task<Result<bool>> report_shard_usage(VolumeClient& root, VolumeClient& shard);
// The same after free_shard_blobs, if the root needs that. It has no effect for a range.
Task<Status> report_freed_blobs(VolumeClient& root, VolumeClient& shard);
// The same for the data shards that snapshots have filled, since nothing tells the root when their space returns.
// Yields true if one has room.
Task<bool> refresh_retaining_shards(VolumeClient& root, Duration timeout);

// Yields the argument of free_shard_blobs. Call it before the ranges are asked which blobs are unused.
Task<Result<std::uint64_t>> fetch_last_restore(VolumeClient& shard);
// Ends the blobs in the data shard, and yields once their space is free. Fails if it was restored after `last_restore`.
Task<Status> free_shard_blobs(VolumeClient& shard, std::vector<ShardBlobId> ids, std::uint64_t last_restore);

// Frees in the data shards all that `range` has released.
Task<Status> free_all_releases(BucketRange range);

// Frees in the data shards what a range has released. The range keeps each release until its shard has freed the space,
// and every step is idempotent, so any gateway can continue the work of another.
class ShardReclaimer {
 public:
  explicit ShardReclaimer(const StepObserver& observer) : observer_(observer) {}

  // Works in the background until `range` has no releases. An unavailable shard delays only its own.
  void start_reclamation(const BucketRange& range);

 private:
  Task<> dispatch_releases(BucketRange range);
  Task<> free_releases(BucketRange range, std::uint32_t shard_index);

  const StepObserver& observer_;
  // The range's id and a shard's index for each running free_releases, or kMaxShardCount for dispatch_releases.
  std::set<std::pair<VolumeId, std::uint32_t>> running_;
  std::set<VolumeId> notified_ranges_;  // Those with a start_reclamation since their last pass began.
  TaskScope scope_;
};

}  // namespace fhv::bucket
