#pragma once

#include <array>
#include <cstddef>
#include <utility>

#include "io/scheduler.h"

namespace fhv {

// Polling is suspended while two clients each have this many requests in progress. A single one is still limited by
// latency at this depth, and so is a client with few requests beside it.
inline constexpr std::size_t kDeepQueueCount = 24;

// Decides how long an event loop polls before it sleeps. Waking a sleeping thread costs both threads tens of
// microseconds on a virtual machine, so polling pays while clients' messages follow each other closely and CPUs are
// spare. See journal/decisions/adaptive-polling.md.
class PollPolicy {
 public:
  // For this machine. $FHV_POLLING=off disables polling.
  static PollPolicy create();
  PollPolicy(std::size_t cpu_count, std::size_t (*count_runnable_threads)())
      : runnable_limit_(cpu_count * 3 / 4), count_runnable_threads_(count_runnable_threads) {}

  Duration get_poll_duration(Instant now);
  // Whether few enough threads are runnable to poll. The answer is up to 10 ms old.
  bool has_spare_cpus(Instant now);
  // `duration` is the time from the start of a wait, polling included, to its first event or to a timer.
  void record_wait(Duration duration) { idle_time_ += duration; }
  // Only the waits between such messages count as short, so timers and bulk transfers never cause polling.
  void record_foreground_message(MessageEvent event);
  // Suspends polling for a short time. Other requests then hide a wake-up, and sleeping makes the batches larger.
  void record_deep_queue() { has_deep_queue_ = true; }

 private:
  std::size_t runnable_limit_;  // Polling needs fewer runnable threads on the machine, this one included.
  std::size_t (*count_runnable_threads_)();
  Duration idle_time_{};  // Since the last foreground message.
  // One for the waits after each MessageEvent. A node with few requests thus polls while it has one in progress, and
  // sleeps between them.
  std::array<int, std::to_underlying(MessageEvent::reply_sent) + 1> short_wait_scores_{};
  MessageEvent last_event_ = MessageEvent::reply_sent;
  bool has_deep_queue_ = false;
  Instant suspension_end_;
  bool has_spare_cpus_ = false;
  Instant next_load_check_time_;
};

}  // namespace fhv
