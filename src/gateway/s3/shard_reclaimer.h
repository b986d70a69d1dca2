#pragma once

#include <set>

#include "client/bucket_client.h"
#include "gateway/s3/step_observer.h"

namespace fhv::s3 {

// Ends the blobs in the data shard, and yields once their space is free.
Task<Status> free_shard_blobs(VolumeClient& shard, std::vector<bucket::ShardBlobId> ids);

// Frees in the data shards what a root has released. The root keeps each release until its shard has freed the space,
// and every step is idempotent, so any gateway can continue the work of another.
class ShardReclaimer {
 public:
  explicit ShardReclaimer(const StepObserver& observer) : observer_(observer) {}

  // Works in the background until `root` has no releases. An unavailable shard delays only its own.
  void start_reclamation(const std::shared_ptr<VolumeClient>& root);

 private:
  Task<> dispatch_releases(std::shared_ptr<VolumeClient> root);
  Task<> free_releases(std::shared_ptr<VolumeClient> root, bucket::Releases releases);

  const StepObserver& observer_;
  // The root's id and a shard's index for each running free_releases, or 0 for dispatch_releases.
  std::set<std::pair<VolumeId, std::uint32_t>> running_;
  std::set<VolumeId> notified_roots_;  // Those with a start_reclamation since their last pass began.
  TaskScope scope_;
};

}  // namespace fhv::s3
