#pragma once

#include <unordered_map>

#include "client/bucket_client.h"

namespace fhv::s3 {

// Sends ReclaimSpace to buckets when their blobs expire, so that space comes back without further writes. It keeps no
// durable state: what a stopped gateway leaves is found by the next one that opens the bucket.
class Reclaimer {
 public:
  // Checks `volume` after `delay_ms`. Without a delay, checks it only if it has never been seen.
  void schedule_check(const std::shared_ptr<VolumeClient>& volume, std::optional<std::uint64_t> delay_ms);
  // Frees a staged blob in the background. If that fails, the blob's lease ends it.
  void discard_blob(std::shared_ptr<VolumeClient> volume, bucket::BlobId blob);

 private:
  struct Schedule {
    Instant deadline = Instant::max();
    bool is_running = false;
    Signal changed;
  };

  Task<> run_checks(std::shared_ptr<VolumeClient> volume, Schedule& schedule);
  Task<> send_discard(std::shared_ptr<VolumeClient> volume, bucket::BlobId blob);

  std::unordered_map<VolumeId, Schedule> schedules_;
  TaskScope scope_;
};

}  // namespace fhv::s3
