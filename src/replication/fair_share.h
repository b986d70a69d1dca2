#pragma once

// Keeps a volume with a deep queue from delaying its neighbours. They share a node's event loop, log and connections in
// arrival order, so the excess requests wait at the volume's owner instead. See journal/decisions/fair-share.md.

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/ids.h"
#include "io/poll_policy.h"

namespace fhv {

inline constexpr Duration kRecentRequestDuration = 100ms;

// Tells whether another volume than a given one was recorded in the last 100 ms.
class RecentVolumes {
 public:
  void record_volume(VolumeId volume) {
    if (volume != std::exchange(last_volume_, volume)) other_volume_time_ = last_volume_time_;
    last_volume_time_ = get_recent_time();
  }
  bool has_other_volume(VolumeId volume) const {
    const Instant time = volume == last_volume_ ? other_volume_time_ : last_volume_time_;
    return time > get_recent_time() - kRecentRequestDuration;
  }

 private:
  VolumeId last_volume_;
  Instant last_volume_time_ = Instant::min();
  Instant other_volume_time_ = Instant::min();  // Of the last record of any other volume.
};

// Tells whether more than one volume uses a node, as owner or as mirror.
class NeighbourTracker {
 public:
  // `pending_write_count` is the number of the volume's mutations that are logged and not applied.
  void record_request(VolumeId volume, std::size_t pending_write_count = 0) {
    active_volumes_.record_volume(volume);
    if (pending_write_count < kDeepQueueCount) return;
    deep_volumes_.record_volume(volume);
    if (deep_volumes_.has_other_volume(volume)) Scheduler::get_current().record_deep_queue();
  }
  bool has_active_neighbour(VolumeId volume) const { return active_volumes_.has_other_volume(volume); }
  // For a request that a tenant waits for, unlike a renewal or the read of a backup.
  void record_foreground_request() { foreground_time_ = get_recent_time(); }
  bool has_foreground_traffic() const { return foreground_time_ > get_recent_time() - kRecentRequestDuration; }

 private:
  Instant foreground_time_ = Instant::min();
  RecentVolumes active_volumes_;
  RecentVolumes deep_volumes_;
};

// How much a volume may have in progress while it has an active neighbour. The window grows with the volume's shortest
// commit time, so that a slow disk or a distant mirror does not lower the rate that it allows.
class SharedWindow {
 public:
  void record_commit_time(Duration duration) { shortest_commit_time_ = std::min(shortest_commit_time_, duration); }
  bool is_full(std::size_t request_count, std::size_t byte_count) const {
    const auto limit = std::max<std::size_t>(kMinRequestCount, shortest_commit_time_ / kTimePerRequest);
    return request_count >= limit || byte_count >= limit * kBytesPerRequest;
  }

 private:
  static constexpr std::size_t kMinRequestCount = 32;
  static constexpr Duration kTimePerRequest = 32us;
  static constexpr std::size_t kBytesPerRequest = 48 * kKiB;
  Duration shortest_commit_time_ = 1s;
};

}  // namespace fhv
