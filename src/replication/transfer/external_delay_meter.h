#pragma once

#include "io/scheduler.h"

namespace fhv {

// Measures the part of a link's delay that its own queue does not cause: scheduling jitter, store-and-forward hops and
// queues at other nodes. The only evidence is that it remains when the link is sent less than it delivers, so each
// measurement needs a few intervals at a reduced rate. All delays are in seconds.
class ExternalDelayMeter {
 public:
  // A value that the external delay seldom exceeds.
  double get_delay() const;
  // While true, the caller must send less than the link delivers.
  bool is_measuring() const { return measured_interval_count_ >= 0; }

  // `delay` is the minimum over the interval that ends at `now`. Above `target`, the caller slows down.
  void add_interval(Instant now, double delay, double target);
  void cancel_measurement() { measured_interval_count_ = -1; }

 private:
  void finish_measurement(double target);

  double mean_ = 0;
  double deviation_ = 0;
  std::int64_t cycle_index_ = 0;
  bool has_exceeded_target_ = false;  // Since the last measurement.
  bool is_confirmed_ = false;         // The last measurement was well below the target.
  int significant_count_ = 0;         // Recent significant measurements, less the others.
  int measured_interval_count_ = -1;
  Instant measurement_start_;
  double minimum_delay_ = 0;  // Of the measurement in progress.
};

}  // namespace fhv
