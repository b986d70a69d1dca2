#pragma once

#include "client/bucket_client.h"
#include "node/roles/owner_work.h"

namespace fhv::bucket {

// What the owner of a bucket's root does for all ranges: it adds range shards, repairs the bounds after a loss (R32),
// and finishes the changes of settings and quotas that a caller has left. The next owner continues from the root's
// records.
class RangeCoordinator {
 public:
  // The references must outlive it.
  RangeCoordinator(Transport& transport, VolumeClient& root) : transport_(transport), root_(root) {}

  // The caller repeats it, also after a failure, until it yields `idle`.
  Task<Result<Progress>> run_step();
  // True if a request or a promise depends on what the last step found to do.
  bool has_urgent_work() const { return has_urgent_work_; }

 private:
  Task<Result<Progress>> finish_deletion();
  Task<Status> add_range_shards(std::size_t range_shard_count);
  Task<Status> run_repair();
  Task<Status> finish_changes(const RangeStatus& status);

  Transport& transport_;
  VolumeClient& root_;
  bool has_urgent_work_ = true;
  Instant next_growth_time_ = Instant::min();
  Duration growth_backoff_ = 100ms;
  Instant next_attempt_time_ = Instant::min();
};

}  // namespace fhv::bucket
