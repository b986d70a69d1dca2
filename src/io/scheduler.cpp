#include "io/scheduler.h"

#include <utility>

#include "base/log.h"

namespace fhv {
namespace {

// Bounds the time between polls for I/O when coroutines keep waking each other.
constexpr int kResumeBatchLimit = 4096;

thread_local Scheduler* current_scheduler = nullptr;

}  // namespace

Scheduler& Scheduler::get_current() {
  FHV_CHECK(current_scheduler != nullptr);
  return *current_scheduler;
}

Scheduler* Scheduler::set_current(Scheduler* scheduler) { return std::exchange(current_scheduler, scheduler); }

void Scheduler::make_ready(Waiter& waiter) {
  waiter.queue_hook.unlink();
  waiter.timer_hook.unlink();
  ready_.push_back(waiter);
  handle_ready();
}

void Scheduler::run_ready() {
  const Instant now = get_time();
  while (!timers_.empty() && timers_.begin()->deadline <= now) {
    timers_.begin()->timed_out = true;
    make_ready(*timers_.begin());
  }
  for (int count = 0; count < kResumeBatchLimit && has_ready(); ++count) {
    WaiterQueue& queue = ready_.empty() ? deferred_ : ready_;
    const std::coroutine_handle<> handle = queue.front().handle;
    queue.pop_front();
    handle.resume();
  }
  ready_.splice(ready_.end(), deferred_);
}

std::optional<Instant> Scheduler::get_next_deadline() const {
  return timers_.empty() ? std::nullopt : std::optional(timers_.begin()->deadline);
}

std::uint64_t get_unix_milliseconds() { return Scheduler::get_current().get_wall_time().time_since_epoch() / 1ms; }

Duration draw_jitter(Duration limit) { return limit / 2 + Duration(draw_random() % (limit.count() / 2 + 1)); }

void WaitOperation::await_suspend(std::coroutine_handle<> handle) {
  waiter_.handle = handle;
  waiter_.scheduler = &Scheduler::get_current();
  if (queue_ != nullptr) queue_->push_back(waiter_);
  if (waiter_.deadline != Instant::max()) waiter_.scheduler->add_timer(waiter_);
}

void DeferOperation::await_suspend(std::coroutine_handle<> handle) {
  waiter_.handle = handle;
  Scheduler::get_current().add_deferred(waiter_);
}

}  // namespace fhv
