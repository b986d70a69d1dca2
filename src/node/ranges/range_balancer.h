#pragma once

#include "client/bucket_reclaimer.h"
#include "node/ranges/slice_transfer.h"
#include "node/roles/owner_work.h"

namespace fhv::bucket {

// Decides when a range gives keys away, and to whom (journal/decisions/bucket-splits.md). It runs on the range's owner.
//
// A full range gives its lowest keys to a spare shard until both hold the same. One that grows at its end gives away
// the keys after its last object instead. A nearly empty shard gives all its keys to a neighbour, and is then spare.
// So is one that its snapshots fill, after an evacuation, in which it gives all keys to spare shards.
class RangeBalancer {
 public:
  // `range` must outlive it.
  RangeBalancer(VolumeClient& range, SliceObserver observe_step)
      : range_(range), observe_step_(std::move(observe_step)) {}

  // The caller repeats it, also after a failure, until it yields `idle`.
  Task<Result<Progress>> run_step();
  // True if a request or a promise depends on what the last step found to do.
  bool has_urgent_work() const { return has_urgent_work_; }

 private:
  Task<Result<Progress>> choose_transfer(const RangeStatus& status);
  Task<Status> observe_last_key(const RangeStatus& status);
  Task<Result<Progress>> split_range(const RangeStatus& status, bool keeps_keys);
  Task<Result<Progress>> merge_range(const RangeStatus& status);
  // Yields 0 after it has asked the root for more.
  Task<Result<std::uint32_t>> find_spare_shard();
  // Yields nullopt unless shard `index` can take a slice now.
  Task<std::optional<RangeStatus>> probe_recipient(std::uint32_t index);
  // A split continues until it is balanced, and any other transfer until the range is empty or its recipient full.
  Task<Result<Progress>> give_slices(DetachSlice command);
  Task<Status> publish_bounds(const RangeState& state);
  Task<Status> start_reclamation();
  Task<Status> report_deletion();
  Task<Status> open_root();
  Task<Result<std::shared_ptr<VolumeClient>>> open_recipient(std::uint32_t index);

  VolumeClient& range_;
  const SliceObserver observe_step_;
  std::shared_ptr<VolumeClient> root_;
  std::optional<std::string> previous_last_key_;  // When the range was less full.
  std::uint64_t observed_fill_percent_ = 0;
  bool is_growing_at_end_ = false;
  bool has_urgent_work_ = true;
  Instant next_transfer_time_ = Instant::min();
  Duration transfer_backoff_{};
  std::optional<BoundsVersion> reclaimed_version_;  // reclaimer_ knows of the blobs that had arrived by then.
  const StepObserver reclamation_observer_{};
  Reclaimer reclaimer_{reclamation_observer_};
};

}  // namespace fhv::bucket
