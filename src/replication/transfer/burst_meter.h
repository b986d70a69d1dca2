#pragma once

#include <algorithm>
#include <utility>

#include "io/scheduler.h"

namespace fhv {

// Measures the most bytes that have recently arrived within one short interval. Replies to simultaneous requests leave
// a queue together, so this follows the link's rate even while tenants keep the mean rate low. Performs no I/O.
class BurstMeter {
 public:
  explicit BurstMeter(Duration interval) : interval_(interval) {}

  void record_arrival(std::size_t byte_count, Instant time) {
    if (time >= period_end_) {
      previous_peak_bytes_ = std::exchange(peak_bytes_, 0);
      period_end_ = time + kPeriod;
    }
    if (time >= interval_end_) {
      interval_bytes_ = 0;
      interval_end_ = time + interval_;
    }
    interval_bytes_ += byte_count;
    peak_bytes_ = std::max(peak_bytes_, interval_bytes_);
  }

  std::size_t get_peak_bytes() const { return std::max(peak_bytes_, previous_peak_bytes_); }
  double get_peak_rate() const {  // Bytes per second.
    return static_cast<double>(get_peak_bytes()) / std::chrono::duration<double>(interval_).count();
  }

 private:
  static constexpr Duration kPeriod = 5s;  // A peak applies during its own period and the next one.

  Duration interval_;
  std::size_t interval_bytes_ = 0;
  std::size_t peak_bytes_ = 0;
  std::size_t previous_peak_bytes_ = 0;
  Instant interval_end_;
  Instant period_end_;
};

}  // namespace fhv
