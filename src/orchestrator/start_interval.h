#pragma once

#include <vector>

#include "io/scheduler.h"

namespace fhv {

// The interval between the starts of role changes. It follows the share of the probes that take longer than three
// quarters did without those changes, so neither a path's distance nor its jitter counts as load
// (journal/decisions/drain-start-rate.md).
class StartInterval {
 public:
  static constexpr std::size_t kBaselineSampleCount = 32;

  // True if the first `round_trips` vary so little that a baseline needs no more.
  static bool is_steady(const std::vector<Duration>& round_trips);
  // `round_trips` were measured while no change started. The first baseline also sets the initial interval.
  void set_baseline(std::vector<Duration> round_trips);
  void add_sample(Duration round_trip);
  Duration get_interval() const { return interval_; }

 private:
  Duration threshold_ = Duration::max();
  Duration interval_{};
};

}  // namespace fhv
