#pragma once

#include <functional>

#include "io/task.h"

namespace fhv {

// Calls a function when a deadline passes. Postponing the deadline is only an assignment, so a hot path can do that
// for every request. The function may set a new deadline, but must not destroy the timer.
class DeadlineTimer {
 public:
  explicit DeadlineTimer(std::move_only_function<void()> handle_expiry) : handle_expiry_(std::move(handle_expiry)) {
    scope_.spawn(run_timer());
  }

  Instant get_deadline() const { return deadline_; }
  void set_deadline(Instant deadline) {
    deadline_ = deadline;
    if (deadline >= wakeup_time_) return;
    wakeup_time_ = deadline;
    advanced_.notify_one();
  }
  void set_timeout(Duration timeout) { set_deadline(get_time() + timeout); }
  void clear_deadline() { deadline_ = Instant::max(); }

 private:
  Task<> run_timer() {
    while (true) {
      // A pending wakeup stays although its deadline is cleared, since the next deadline would otherwise advance it.
      if (wakeup_time_ <= get_time()) wakeup_time_ = deadline_;
      co_await advanced_.wait_until(wakeup_time_);
      // The operation that the deadline guards may have become ready in the same pass, as after a long pause.
      co_await defer_until_idle();
      if (deadline_ > get_time()) continue;
      clear_deadline();
      handle_expiry_();
    }
  }

  std::move_only_function<void()> handle_expiry_;
  Instant deadline_ = Instant::max();
  Instant wakeup_time_ = Instant::max();
  Signal advanced_;
  TaskScope scope_;
};

}  // namespace fhv
