#pragma once

#include <algorithm>

#include "io/task.h"

namespace fhv {

// An exponential backoff with jitter for many concurrent attempts. They all resume together, so they can share their
// requests, and their failures count as one.
class SharedBackoff {
 public:
  // Yields false at `deadline`.
  Task<bool> wait_for_turn(Instant deadline = Instant::max()) const {
    const Instant turn_time = turn_time_;
    if (get_time() < turn_time) co_await sleep_until(std::min(turn_time, deadline));
    co_return turn_time <= deadline;
  }
  void record_success() { pause_ = {}; }
  void record_failure(Duration min_pause, Duration max_pause) {
    if (get_time() < turn_time_) return;
    pause_ = std::clamp(2 * pause_, min_pause, max_pause);
    turn_time_ = get_time() + draw_jitter(pause_);
  }

 private:
  Instant turn_time_;
  Duration pause_{};
};

}  // namespace fhv
