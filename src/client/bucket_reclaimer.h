#pragma once

#include <unordered_map>

#include "client/bucket_client.h"
#include "client/shard_reclaimer.h"

namespace fhv::bucket {

// Sends ReclaimSpace to buckets when their blobs expire, so that space comes back without further writes. It keeps no
// durable state: what a stopped gateway leaves is found by the next one that opens the bucket, or by run_expiry_scans.
// The owner of a range has one too, since no gateway knows of the blobs that arrive in a slice.
class Reclaimer {
 public:
  explicit Reclaimer(const StepObserver& observer) : shard_reclaimer_(observer) {}

  // Schedules the work that a result of `range` reports.
  template <typename Reply>
  void observe_result(const BucketRange& range, const CommandResult<Reply>& result) {
    schedule_check(range, result.reclaim_delay_ms);
    if (result.has_releases) shard_reclaimer_.start_reclamation(range);
  }
  // Frees a staged blob in the background. If that fails, the blob's lease ends it.
  void discard_blob(BucketRange range, DiscardBlob command);
  // Ends a reader's `lease` in the background. If that fails, the lease expires.
  void release_reader(BucketRange range, RenewBlob lease);

 private:
  struct Schedule {
    Instant deadline = Instant::max();
    Instant next_idle_check = Instant::min();
    bool is_running = false;
    Signal changed;
  };

  // Checks `range` after `delay_ms`. Without a delay, checks it once per lease, for the puts of a dead gateway.
  void schedule_check(const BucketRange& range, std::optional<std::uint64_t> delay_ms);
  Task<> reclaim_space(const BucketRange& range);
  Task<> run_checks(BucketRange range, Schedule& schedule);
  template <typename Operation>
  Task<> send_release(BucketRange range, Operation operation);

  std::unordered_map<VolumeId, Schedule> schedules_;
  ShardReclaimer shard_reclaimer_;
  TaskScope scope_;
};

}  // namespace fhv::bucket
