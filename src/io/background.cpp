#include "io/background.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "io/poll_policy.h"

namespace fhv {
namespace {

constexpr int kNiceIncrement = 5;
// Since Linux 6.12 a waking thread preempts at once one whose time slice is longer. The default is at most 3 ms.
constexpr Duration kLongTimeSlice = 4ms, kShortTimeSlice = 100us;
constexpr Duration kYieldInterval = 50us;

thread_local Instant next_yield_time;

// The kernel's sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

void set_thread_scheduling(int nice_increment, Duration time_slice) {
  // Relative to the main thread, since a new thread inherits the value of its creator. A refusal costs only latency.
  const SchedulingAttributes attributes{.nice = ::getpriority(PRIO_PROCESS, ::getpid()) + nice_increment,
                                        .runtime_ns = static_cast<std::uint64_t>(time_slice.count())};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void lower_thread_priority() {
  set_thread_scheduling(kNiceIncrement, kLongTimeSlice);
  next_yield_time = Instant::max();
}

bool has_low_priority() { return next_yield_time == Instant::max(); }

void shorten_time_slice() { set_thread_scheduling(0, kShortTimeSlice); }

void yield_cpu_periodically() {
  const auto get_now = std::chrono::steady_clock::now;
  const Instant now = get_now();
  if (now < next_yield_time) return;
  thread_local PollPolicy policy = PollPolicy::create();
  if (policy.has_spare_cpus(now)) ::sched_yield();
  next_yield_time = get_now() + kYieldInterval;
}

}  // namespace fhv
