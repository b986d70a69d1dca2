#pragma once

#include <unordered_map>

#include "client/bucket_client.h"
#include "gateway/s3/shard_reclaimer.h"

namespace fhv::s3 {

// Frees the expired data of `volume` now, up to a bounded amount.
Task<> reclaim_expired_data(VolumeClient& volume);

// Sends ReclaimSpace to buckets when their blobs expire, so that space comes back without further writes. It keeps no
// durable state: what a stopped gateway leaves is found by the next one that opens the bucket, or by run_expiry_scans.
class Reclaimer {
 public:
  explicit Reclaimer(const StepObserver& observer) : shard_reclaimer_(observer) {}

  // Schedules the work that a result of `volume` reports.
  template <typename Reply>
  void observe_result(const std::shared_ptr<VolumeClient>& volume, const bucket::CommandResult<Reply>& result) {
    schedule_check(volume, result.reclaim_delay_ms);
    if (result.has_releases) shard_reclaimer_.start_reclamation(volume);
  }
  // Frees a staged blob in the background. If that fails, the blob's lease ends it.
  void discard_blob(std::shared_ptr<VolumeClient> volume, bucket::BlobId blob);
  // Ends the lease of `reader` in the background. If that fails, the lease expires.
  void release_reader(std::shared_ptr<VolumeClient> volume, bucket::BlobId blob, std::uint64_t reader);

 private:
  struct Schedule {
    Instant deadline = Instant::max();
    Instant next_idle_check = Instant::min();
    bool is_running = false;
    Signal changed;
  };

  // Checks `volume` after `delay_ms`. Without a delay, checks it once per lease, for the puts of a dead gateway.
  void schedule_check(const std::shared_ptr<VolumeClient>& volume, std::optional<std::uint64_t> delay_ms);
  Task<> reclaim_space(const std::shared_ptr<VolumeClient>& volume);
  Task<> run_checks(std::shared_ptr<VolumeClient> volume, Schedule& schedule);
  template <typename Operation>
  Task<> send_release(std::shared_ptr<VolumeClient> volume, Operation operation);

  std::unordered_map<VolumeId, Schedule> schedules_;
  ShardReclaimer shard_reclaimer_;
  TaskScope scope_;
};

}  // namespace fhv::s3
