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
  void delay_until(Instant start) {
    if (rate_ != 0) next_start_ = std::max(next_start_, start);
  }
  Instant get_next_start() const { return next_start_; }

 private:
  static constexpr Duration kBurst = 100ms;
  std::uint64_t rate_ = 0;
  Instant next_start_ = Instant::min();
};

// When a volume's limits let its next request start. Both copies keep it, since either can be the only one that is also
// a copy of the next generation.
struct LimitDebt {
  static LimitDebt convert_microseconds(std::uint64_t debt_us) {
    return debt_us == 0 ? LimitDebt() : LimitDebt{get_time() + std::chrono::microseconds(debt_us)};
  }
  std::uint64_t get_microseconds() const {
    return end == Instant::min() ? 0 : std::max(end - get_time(), Duration()) / 1us;
  }
  void merge_debt(LimitDebt other) { end = std::max(end, other.end); }

  Instant end = Instant::min();
};

}  // namespace fhv
