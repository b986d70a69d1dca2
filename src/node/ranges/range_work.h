#pragma once

#include <memory>

namespace fhv {

class Volume;

// The owner's background work on the key range of a bucket's root or range shard, for one generation: a
// bucket::RangeBalancer, and on a root also a bucket::RangeCoordinator. It allocates nothing for a small bucket.
class RangeWork {
 public:
  explicit RangeWork(Volume& volume);
  ~RangeWork();

  // Call it once the pipeline is active, and after each mutation of a client.
  void notify_change();

 private:
  class Workers;

  Volume& volume_;
  std::unique_ptr<Workers> workers_;
};

}  // namespace fhv
