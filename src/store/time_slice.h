#pragma once

#include <algorithm>

#include "io/background.h"
#include "io/scheduler.h"
#include "io/task.h"

namespace fhv::store {

// Divides background work on the event loop by time. A replicated write takes about four passes of the loop on each
// node, and waits in each for one slice of every background task. A slice grows with the other work of a pass, so that
// the task keeps its share of a saturated loop.
class TimeSlice {
 public:
  bool is_expired() const { return get_time() >= end_time_; }

  // Lets the loop poll for I/O, and then starts the next slice.
  Task<> yield_to_loop() {
    yield_cpu_periodically();
    const Instant start_time = get_time();
    co_await sleep_for(0s);
    const Instant now = get_time();
    end_time_ = now + std::clamp((now - start_time) / kOtherWorkDivisor, kMinDuration, kMaxDuration);
  }

 private:
  static constexpr Duration kMinDuration = 20us, kMaxDuration = 250us;
  // It exceeds the number of tasks that usually run together, which would otherwise extend each other's slices.
  static constexpr int kOtherWorkDivisor = 4;
  Instant end_time_ = get_time() + kMinDuration;
};

}  // namespace fhv::store
