#pragma once

#include "io/scheduler.h"
#include "protocol/peer_messages.h"
#include "replication/transfer/external_delay_meter.h"
#include "replication/transfer/fragment_sizer.h"

namespace fhv {

// Finds the rate that keeps one direction of a node's link full and its queue short, without being told its capacity.
//
// The capacity is a rate that the link has delivered. The sending rate is that times a gain, which falls as the
// queueing delay of bulk fragments rises. Short stalls, and queues at other nodes, raise only some samples, so only
// the minimum delay over an interval counts. The target includes the delay that remains when the queue is empty.
class RateEstimator {
 public:
  static constexpr double kInitialRate = 200e3;

  // Both are in bytes per second, for all traffic on the link.
  double get_capacity() const { return capacity_; }
  double get_rate() const { return capacity_ * gain_; }
  double get_external_delay_seconds() const { return external_delay_.get_delay(); }
  std::size_t get_fragment_size() const { return fragment_sizer_.get_size(capacity_, external_delay_.get_delay()); }

  void add_foreground_bytes(std::uint64_t byte_count) { unsent_foreground_bytes_ += static_cast<double>(byte_count); }
  // Time in which the rate would have allowed a fragment, but none was waiting.
  void add_idle_time(Duration duration) { interval_.idle_time += duration; }
  void add_delivery(Instant now, const Delivery& delivery);
  // Starts again from a low rate after seconds without a delivery, since the capacity may have changed.
  void restart_if_idle(Instant now);

 private:
  // One measurement of the delay.
  struct Interval {
    Instant start;
    int sample_count = 0;
    double foreground_bytes = 0;
    Duration idle_time{};
    Duration minimum_delay = Duration::max();
  };
  // One measurement of the delivered rate, over whole intervals. It leaves out those with a reduced rate.
  struct Period {
    double seconds = 0;
    int sample_count = 0;
    double delivered_bytes = 0;
    double allowed_bytes = 0;
    int late_sample_count = 0;
    int interval_count = 0;
    int congested_interval_count = 0;
  };

  double get_target_seconds() const;
  double get_queue_target_seconds() const;
  void finish_interval(Instant now);
  void update_gain(double delay_ratio, double integral_step);
  void finish_period();

  double capacity_ = kInitialRate;
  double minimum_capacity_ = 0;
  double gain_ = 1;
  // While there is no queue, the larger of these two is added to the gain.
  double probe_gain_ = 1;                 // Follows the capacity's growth.
  double integral_gain_ = 0;              // Grows while the rate limits the traffic, which makes up for late releases.
  double delivered_rate_ = kInitialRate;  // In the last period.
  bool is_restarted_ = true;              // No delivery has followed the last restart.
  Instant last_sample_time_;
  double unsent_foreground_bytes_ = 0;  // A burst is reported at once, but occupies the link for a while.
  ExternalDelayMeter external_delay_;
  FragmentSizer fragment_sizer_;
  Interval interval_;
  Period period_;
};

}  // namespace fhv
