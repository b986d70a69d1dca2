#include "io/background.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "io/mailbox.h"
#include "io/threads.h"

namespace fhv {
namespace {

constexpr int kNiceIncrement = 5;
// Since Linux 6.12 a waking thread preempts at once one whose time slice is longer. The default is at most 3 ms.
constexpr Duration kTimeSlice = 4ms;
// A thread carries about 3 GiB/s.
constexpr std::size_t kMaxThreadCount = 4;
constexpr std::size_t kCpusPerThread = 2;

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

using TaskFactory = std::move_only_function<Task<>()>;

class BackgroundThreads {
 public:
  // Cancels the tasks that remain at the exit of the process.
  ~BackgroundThreads() {
    for (Slot& slot : slots_) {
      const std::lock_guard lock(mutex_);
      if (slot.task_count > 0) slot.mailbox->push(nullptr);
    }
  }

  void start_task(TaskFactory create_task) {
    const std::lock_guard lock(mutex_);
    Slot& slot = *std::ranges::min_element(slots_, {}, &Slot::task_count);
    if (slot.task_count++ == 0) {
      slot.mailbox = std::make_shared<Mailbox<TaskFactory>>();
      // The new thread joins its predecessor, so that the caller never waits for a thread of low priority.
      slot.thread = std::jthread([this, &slot, mailbox = slot.mailbox, predecessor = std::move(slot.thread)]() mutable {
        ::pthread_setname_np(::pthread_self(), "fhv-bulk");
        lower_thread_priority();
        predecessor = {};
        EventLoop loop;
        loop.run(run_tasks(slot, *mailbox));
      });
    }
    slot.mailbox->push(std::move(create_task));
  }

 private:
  struct Slot {
    std::size_t task_count = 0;
    std::shared_ptr<Mailbox<TaskFactory>> mailbox;  // An empty function ends the thread.
    std::jthread thread;
  };

  Task<> run_tasks(Slot& slot, Mailbox<TaskFactory>& mailbox) {
    MailboxReader reader(mailbox);
    TaskScope tasks;
    while (true) {
      TaskFactory create_task = co_await reader.receive();
      if (!create_task) co_return;
      tasks.spawn(run_task(slot, std::move(create_task)));
    }
  }

  Task<> run_task(Slot& slot, TaskFactory create_task) {
    co_await create_task();
    const std::lock_guard lock(mutex_);
    if (--slot.task_count == 0) std::exchange(slot.mailbox, nullptr)->push(nullptr);
  }

  std::mutex mutex_;
  std::vector<Slot> slots_{std::clamp<std::size_t>(count_available_cpus() / kCpusPerThread, 1, kMaxThreadCount)};
};

}  // namespace

void lower_thread_priority() {
  // Relative to the main thread, since a new thread inherits the value of its creator. A refusal costs only latency.
  const SchedulingAttributes attributes{.nice = ::getpriority(PRIO_PROCESS, ::getpid()) + kNiceIncrement,
                                        .runtime_ns = kTimeSlice.count()};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void start_background_task(std::move_only_function<Task<>()> create_task) {
  static BackgroundThreads threads;
  threads.start_task(std::move(create_task));
}

}  // namespace fhv
