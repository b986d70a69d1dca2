#pragma once

#include "io/scheduler.h"
#include "protocol/peer_messages.h"

namespace fhv {

// Finds the rate that keeps one direction of a node's link full and its queue short, without being told its capacity.
//
// The capacity is a rate that the link has delivered. The sending rate is that times a gain, which falls as the
// queueing delay of bulk fragments rises. Scheduling noise, and queues at other nodes, raise only some samples, so only
// the minimum delay over an interval counts.
class RateEstimator {
 public:
  static constexpr double kInitialRate = 200e3;

  // Both are in bytes per second, for all traffic on the link.
  double get_capacity() const { return capacity_; }
  double get_rate() const { return capacity_ * gain_; }
  // The unit of pacing: 0.4 to 4 ms of the link.
  std::size_t get_fragment_size() const;

  void add_foreground_bytes(std::uint64_t byte_count) { unsent_foreground_bytes_ += static_cast<double>(byte_count); }
  void add_delivery(Instant now, const Delivery& delivery);
  // Starts again from a low rate after seconds without a delivery, since the capacity may have changed.
  void restart_if_idle(Instant now);

 private:
  // One measurement of the delay.
  struct Interval {
    Instant start;
    int sample_count = 0;
    Duration minimum_delay = Duration::max();
  };
  // One measurement of the delivered rate, over whole intervals.
  struct Period {
    Instant start;
    int sample_count = 0;
    double delivered_bytes = 0;
    double allowed_bytes = 0;
    bool is_congested = true;  // In every interval.
  };

  double get_target_seconds() const;
  void finish_interval(Instant now);
  void finish_period(Instant now);

  double capacity_ = kInitialRate;
  double minimum_capacity_ = 0;
  double gain_ = 1;
  double probe_gain_ = 1;     // Added to the gain while there is no queue and the capacity has been growing.
  bool is_restarted_ = true;  // No delivery has followed the last restart.
  Instant last_sample_time_;
  double unsent_foreground_bytes_ = 0;  // A burst is reported at once, but occupies the link for a while.
  Interval interval_;
  Period period_;
};

}  // namespace fhv
