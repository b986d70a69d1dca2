#pragma once

#include <vector>

#include "io/scheduler.h"
#include "protocol/peer_messages.h"

namespace fhv {

// Finds the rate at which one direction of a node's link stays just below its capacity, without being told it.
//
// The input is the queueing delay of bulk fragments. Scheduling noise, and queues at other nodes, raise only some
// samples, so only the minimum over an interval counts. While that stays high the link is busy throughout, and what it
// delivers is its capacity. The rate then holds below that, and probes upwards now and then.
class RateEstimator {
 public:
  static constexpr double kInitialRate = 200e3;

  // Bytes per second, for all traffic on the link.
  double get_rate() const { return rate_ * drain_factor_; }
  // The unit of pacing: about a millisecond of the link.
  std::size_t get_fragment_size() const;

  void add_foreground_bytes(std::uint64_t byte_count) { unsent_foreground_bytes_ += static_cast<double>(byte_count); }
  void add_delivery(Instant now, const Delivery& delivery);

 private:
  struct Interval {
    Instant start;
    std::uint64_t byte_count = 0;
    int sample_count = 0;
    Duration minimum_delay = Duration::max();
  };

  void handle_clear_interval(Instant now);
  void handle_busy_interval(Instant now, Duration threshold);
  void adopt_capacity(Instant now, double measured);

  double rate_ = kInitialRate;
  double drain_factor_ = 1;         // Below 1 from a measurement until its queue is gone.
  double growth_ = 0.3;             // The next relative increase of the rate.
  std::vector<double> capacities_;  // The last measurements.
  Duration hold_{};
  Instant hold_end_;
  Instant last_sample_time_;
  double unsent_foreground_bytes_ = 0;  // A burst is reported at once, but occupies the link for a while.
  Duration previous_minimum_delay_{};
  Interval interval_;
  std::optional<Interval> busy_period_;  // Since the last measurement.
  Instant busy_start_;
  bool has_measured_period_ = false;
};

}  // namespace fhv
