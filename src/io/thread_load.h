#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "io/scheduler.h"

namespace fhv {

// Keeps tasks on as few threads as can carry them. A busy thread finds its next work without sleeping, and its caches
// are warm. A load is the fraction of the time in which a thread has work. Thread-safe.
class ThreadLoads {
 public:
  // A thread reports its load this often while it has work.
  static constexpr Duration kInterval = 20ms;

  explicit ThreadLoads(std::size_t thread_count) : entries_(thread_count) {}

  void record_load(std::size_t thread_index, double load, Instant now);
  // Returns the thread that should take over a task with `task_load` from `thread_index`, if any, and counts the task
  // there.
  std::optional<std::size_t> move_task(std::size_t thread_index, double task_load, Instant now);

 private:
  struct Entry {
    double load = 0;
    Instant time;
  };

  std::mutex mutex_;
  std::vector<Entry> entries_;
};

Duration get_thread_cpu_time();
// Returns once the calling thread has run for `duration`.
void consume_thread_cpu_time(Duration duration);

// The load of a thread that has run and has waited for a CPU for these times. Long waits count only in part: CPUs are
// then scarce, and a further thread would add switches and delay tenants, but carry nothing more.
double compute_thread_load(Duration run_time, Duration wait_time, Duration elapsed);

// Measures the load of one thread, which makes all calls.
class ThreadLoadMeter {
 public:
  // Returns the load since the previous call. The first result is near 0.
  double measure_load(Instant now);

 private:
  Instant time_;
  Duration run_time_{};
  Duration wait_time_{};
};

}  // namespace fhv
