#pragma once

#include <cstddef>

#include "io/scheduler.h"

namespace fhv {

// Decides how long an event loop polls before it sleeps. Waking a sleeping thread costs both threads tens of
// microseconds on a virtual machine, so polling pays while events follow each other closely and CPUs are spare. See
// journal/adaptive-polling.md.
class PollPolicy {
 public:
  // For this machine. $FHV_POLLING=off disables polling.
  static PollPolicy create();
  PollPolicy(std::size_t cpu_count, std::size_t (*count_runnable_threads)())
      : runnable_limit_(cpu_count * 3 / 4), count_runnable_threads_(count_runnable_threads) {}

  Duration get_poll_duration(Instant now);
  // `duration` is the time from the start of a wait, polling included, to its first event or to a timer.
  void record_wait(Duration duration, bool has_event);

 private:
  std::size_t runnable_limit_;  // Polling needs fewer runnable threads on the machine, this one included.
  std::size_t (*count_runnable_threads_)();
  int short_wait_score_ = 0;
  bool has_spare_cpus_ = false;
  Instant next_load_check_time_;
};

}  // namespace fhv
