#include "io/background.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "io/scheduler.h"

namespace fhv {
namespace {

constexpr int kNiceIncrement = 5;
// Since Linux 6.12 a waking thread preempts at once one whose time slice is longer. The default is at most 3 ms.
constexpr Duration kTimeSlice = 4ms;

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

}  // namespace

void lower_thread_priority() {
  // Relative to the main thread, since a new thread inherits the value of its creator. A refusal costs only latency.
  const SchedulingAttributes attributes{.nice = ::getpriority(PRIO_PROCESS, ::getpid()) + kNiceIncrement,
                                        .runtime_ns = kTimeSlice.count()};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace fhv
