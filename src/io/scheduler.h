#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <chrono>
#include <coroutine>
#include <cstdint>
#include <optional>

namespace fhv {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

class Scheduler;

// A suspended coroutine. It lives in the coroutine's frame and unlinks itself on destruction, which is what makes
// destroying a suspended coroutine a safe cancellation.
struct Waiter {
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  boost::intrusive::list_member_hook<AutoUnlink> queue_hook;
  boost::intrusive::set_member_hook<AutoUnlink> timer_hook;
  std::coroutine_handle<> handle;
  Scheduler* scheduler = nullptr;
  Instant deadline;
  bool timed_out = false;

  bool operator<(const Waiter& other) const { return deadline < other.deadline; }
};

using WaiterQueue =
    boost::intrusive::list<Waiter,
                           boost::intrusive::member_hook<Waiter, decltype(Waiter::queue_hook), &Waiter::queue_hook>,
                           boost::intrusive::constant_time_size<false>>;

enum class MessageEvent : std::uint8_t { request_received, request_sent, reply_received, reply_sent };

// Runs the coroutines of one thread, or of one simulated process. It is their only source of time and randomness, so
// that a simulation is deterministic. Not thread-safe.
class Scheduler {
 public:
  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  virtual ~Scheduler() = default;

  // Precondition: set_current was called on this thread with a scheduler.
  static Scheduler& get_current();
  // Returns the previous scheduler of the calling thread.
  static Scheduler* set_current(Scheduler* scheduler);

  virtual Instant get_time() = 0;
  // The latest result of get_time, which is of this pass of the loop. It reads no clock.
  virtual Instant get_recent_time() { return get_time(); }
  // For display and expiry only: no safety rule depends on it (R8).
  virtual std::chrono::system_clock::time_point get_wall_time() = 0;
  // Suitable for ids and jitter, not for secrets.
  virtual std::uint64_t draw_random() = 0;

  // Hints for the decision to poll. This one reports a request or a reply for which a client waits.
  virtual void record_foreground_message(MessageEvent) {}
  // Reports that so many requests are in progress that the delay of a wake-up does not limit their rate.
  virtual void record_deep_queue() {}

  void make_ready(Waiter& waiter);
  void add_timer(Waiter& waiter) { timers_.insert(waiter); }
  void add_deferred(Waiter& waiter) { deferred_.push_back(waiter); }

  // Resumes expired timers, then ready coroutines, then deferred ones, until none is left or a batch limit is reached.
  // Precondition: this is the current scheduler.
  void run_ready();
  bool has_ready() const { return !ready_.empty() || !deferred_.empty(); }
  std::optional<Instant> get_next_deadline() const;

 protected:
  // Lets a simulator notice a wake-up that another simulated process caused.
  virtual void handle_ready() {}

 private:
  WaiterQueue ready_;
  WaiterQueue deferred_;
  boost::intrusive::multiset<Waiter,
                             boost::intrusive::member_hook<Waiter, decltype(Waiter::timer_hook), &Waiter::timer_hook>,
                             boost::intrusive::constant_time_size<false>>
      timers_;
};

inline Instant get_time() { return Scheduler::get_current().get_time(); }
inline Instant get_recent_time() { return Scheduler::get_current().get_recent_time(); }
std::uint64_t get_unix_milliseconds();
inline std::uint64_t draw_random() { return Scheduler::get_current().draw_random(); }
// Uniform between half and all of `limit`.
Duration draw_jitter(Duration limit);

template <typename Id>
Id draw_id() {
  return Id{draw_random() | 1};
}

// Suspends until notified through `queue`, if given, or until `deadline`. co_await yields false on timeout.
class [[nodiscard]] WaitOperation {
 public:
  WaitOperation(WaiterQueue* queue, Instant deadline) : queue_(queue) { waiter_.deadline = deadline; }
  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle);
  bool await_resume() const noexcept { return !waiter_.timed_out; }

 private:
  WaiterQueue* queue_;
  Waiter waiter_;
};

class [[nodiscard]] DeferOperation {
 public:
  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle);
  void await_resume() const noexcept {}

 private:
  Waiter waiter_;
};

inline WaitOperation sleep_until(Instant deadline) { return {nullptr, deadline}; }
// With a zero `duration`, resumes after the next poll for I/O, which is how a long computation yields.
inline WaitOperation sleep_for(Duration duration) { return sleep_until(get_time() + duration); }
// Resumes once no other coroutine is ready, before the next poll for I/O. This is the point at which to flush a batch.
inline DeferOperation defer_until_idle() { return {}; }

// A condition variable. Waiters resume from the scheduler, never inside notify_all, and must recheck their condition.
class Signal {
 public:
  WaitOperation wait() { return {&waiters_, Instant::max()}; }
  WaitOperation wait_until(Instant deadline) { return {&waiters_, deadline}; }
  WaitOperation wait_for(Duration timeout) { return wait_until(get_time() + timeout); }
  void notify_one() {
    if (!waiters_.empty()) waiters_.front().scheduler->make_ready(waiters_.front());
  }
  void notify_all() {
    while (!waiters_.empty()) notify_one();
  }

 private:
  WaiterQueue waiters_;
};

}  // namespace fhv
