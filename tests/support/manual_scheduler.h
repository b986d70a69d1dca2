#pragma once

#include <random>

#include "base/log.h"
#include "io/future.h"

namespace fhv {

// A scheduler on a virtual clock for unit tests. It is the current scheduler for its lifetime.
class ManualScheduler final : public Scheduler {
 public:
  explicit ManualScheduler(std::uint64_t seed = 1) : random_(seed), previous_(set_current(this)) {}
  ~ManualScheduler() override { set_current(previous_); }

  Instant get_time() override { return time_; }
  std::chrono::system_clock::time_point get_wall_time() override {
    return std::chrono::system_clock::time_point(time_.time_since_epoch() + wall_clock_offset);
  }
  std::uint64_t draw_random() override { return random_(); }

  // Runs every coroutine that is ready or whose timer expires within `duration`.
  void advance_time(Duration duration) {
    const Instant end_time = time_ + duration;
    while (run_step(end_time)) {
    }
    time_ = end_time;
  }

  // Aborts if `task` waits for an event that no timer can cause.
  template <typename T>
  T run_task(Task<T> task) {
    TaskScope scope;
    const Future<T> result = start_task(scope, std::move(task));
    while (!result.is_ready()) FHV_CHECK(run_step(Instant::max()));
    return std::move(result.get_value());
  }

  Duration wall_clock_offset{};

 private:
  bool run_step(Instant end_time) {
    if (!has_ready()) {
      const std::optional<Instant> deadline = get_next_deadline();
      if (!deadline || *deadline > end_time) return false;
      time_ = std::max(time_, *deadline);
    }
    run_ready();
    return true;
  }

  Instant time_{1h};
  std::mt19937_64 random_;
  Scheduler* previous_;
};

}  // namespace fhv
