#pragma once

#include <unordered_map>

#include "client/client.h"
#include "client/step_observer.h"

namespace fhv::s3 {

// Adds data shards to buckets whose shards are full. Any number of gateways may do that at once.
class ShardGrower {
 public:
  ShardGrower(Transport& transport, const bucket::StepObserver& observer)
      : transport_(transport), observer_(observer) {}

  // Adds shards beyond those that `root` now knows, unless that is in progress or has recently failed, or a deleted
  // snapshot has left room.
  void start_growth(const std::shared_ptr<VolumeClient>& root);
  // The same, and yields true once the room exists. False means that the caller should not wait for it.
  Task<bool> wait_for_growth(std::shared_ptr<VolumeClient> root);
  bool is_growing(VolumeId root) const { return growths_.contains(root); }

 private:
  struct Growth {
    Instant wait_deadline;
    Future<bool> result;
  };

  Task<bool> make_room(std::shared_ptr<VolumeClient> root);
  Task<bool> add_shards(Configuration root);
  Task<> remove_growth(VolumeId volume);

  Transport& transport_;
  const bucket::StepObserver& observer_;
  std::unordered_map<VolumeId, Growth> growths_;
  TaskScope scope_;
};

}  // namespace fhv::s3
