#pragma once

#include <algorithm>

#include "io/scheduler.h"

namespace fhv {

// The minimum over the last 10 to 20 s, so that it follows clock drift and changes of a route or a device.
class WindowedMinimum {
 public:
  // Returns the minimum including `sample`.
  Duration add_sample(Duration sample) {
    if (const Instant now = get_time(); now >= period_end_) {
      previous_ = now - period_end_ < kPeriod ? current_ : Duration::max();
      current_ = Duration::max();
      period_end_ = now + kPeriod;
    }
    current_ = std::min(current_, sample);
    return std::min(current_, previous_);
  }

 private:
  static constexpr Duration kPeriod = 10s;

  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
  Instant period_end_;
};

}  // namespace fhv
