#pragma once

#include <algorithm>

#include "io/scheduler.h"

namespace fhv {

// A token bucket. An operation starts when the bucket is not in debt, and is charged afterwards, so one larger than the
// burst still runs.
class RateLimiter {
 public:
  // `rate` is in units per second; 0 is unlimited. The debt is repaid at the new rate.
  void set_rate(std::uint64_t rate) {
    if (rate != rate_ && next_start_ > get_time()) {
      const double scale = rate == 0 ? 0 : static_cast<double>(rate_) / static_cast<double>(rate);
      next_start_ = get_time() + std::chrono::duration_cast<Duration>((next_start_ - get_time()) * scale);
    }
    rate_ = rate;
  }
  void charge(std::uint64_t amount) {
    if (rate_ == 0) return;
    const std::chrono::duration<double> cost(static_cast<double>(amount) / static_cast<double>(rate_));
    next_start_ = std::max(next_start_, get_time() - kBurst) + std::chrono::duration_cast<Duration>(cost);
  }
  Instant get_next_start() const { return next_start_; }

 private:
  static constexpr Duration kBurst = 100ms;
  std::uint64_t rate_ = 0;
  Instant next_start_ = Instant::min();
};

}  // namespace fhv
