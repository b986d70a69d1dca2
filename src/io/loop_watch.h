#pragma once

#include <sys/types.h>

#include <atomic>
#include <ctime>

#include "io/event_loop.h"

namespace fhv {

// Lets another thread tell a hung EventLoop from one that only waits for a CPU. Construct and destroy it on the loop's
// thread, and call its methods on one other thread.
class LoopWatch {
 public:
  // `on_heartbeat` runs on the loop's thread.
  explicit LoopWatch(std::function<void()> on_heartbeat);

  // Has no effect while the previous heartbeat is waiting to run.
  void post_heartbeat();
  // True if a heartbeat is overdue, and the loop's thread is blocked or has spent that time on something else.
  bool is_loop_hung() const;

 private:
  struct Heartbeat {
    std::function<void()> callback;
    std::atomic<bool> is_pending = false;
  };

  Duration read_cpu_time() const;
  bool is_thread_runnable() const;

  EventLoop& loop_ = EventLoop::get_current();
  pid_t thread_id_;
  clockid_t cpu_clock_{};
  std::shared_ptr<Heartbeat> heartbeat_ = std::make_shared<Heartbeat>();
  Instant post_time_;
  Duration cpu_time_at_post_{};
};

}  // namespace fhv
