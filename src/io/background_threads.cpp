#include "io/background_threads.h"

#include <pthread.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "io/background.h"
#include "io/mailbox.h"
#include "io/thread_load.h"
#include "io/threads.h"

namespace fhv {
namespace {

// A thread carries 1 to 3 GiB/s.
constexpr std::size_t kMaxThreadCount = 6;
constexpr std::size_t kCpusPerThread = 2;

// The current interval of a background thread, and the load of a step in the previous one.
struct ThreadState {
  std::size_t index = 0;
  std::uint64_t interval_number = 1;
  Instant start_time;
  std::uint64_t step_count = 0;
  double step_load = 0;
};
thread_local ThreadState thread_state;
thread_local ThreadLoadMeter load_meter;

class BackgroundThreads {
 public:
  // Cancels the tasks that remain at the exit of the process.
  ~BackgroundThreads() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    for (Slot& slot : slots_) {
      if (slot.task_count > 0) slot.mailbox->push(nullptr);
    }
  }

  ThreadLoads& get_loads() { return loads_; }

  TaskFactory start_task(TaskFactory create_task, std::size_t index) {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return {};
    Slot& slot = slots_[index];
    if (slot.task_count == 0) {
      const auto mailbox = std::make_shared<Mailbox<TaskFactory>>();
      EventLoop::Descriptors opened = EventLoop::open_descriptors();
      if (!mailbox->is_open() || !opened.is_open()) return create_task;
      slot.mailbox = mailbox;
      // The new thread joins its predecessor, so that the caller never waits for a thread of low priority.
      slot.thread = std::jthread([this, &slot, index, mailbox, descriptors = std::move(opened),
                                  predecessor = std::move(slot.thread)]() mutable {
        ::pthread_setname_np(::pthread_self(), "fhv-bulk");
        lower_thread_priority();
        predecessor = {};
        thread_state.index = index;
        EventLoop loop(std::move(descriptors));
        loop.run(run_tasks(slot, *mailbox));
      });
    }
    ++slot.task_count;
    slot.mailbox->push(std::move(create_task));
    return {};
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
  bool is_stopping_ = false;
  std::size_t thread_count_ = std::clamp<std::size_t>(count_available_cpus() / kCpusPerThread, 1, kMaxThreadCount);
  ThreadLoads loads_{thread_count_};
  std::vector<Slot> slots_{thread_count_};
};

BackgroundThreads& get_threads() {
  static BackgroundThreads threads;
  return threads;
}

void start_interval(Instant now) {
  ThreadState& state = thread_state;
  const double load = load_meter.measure_load(now);
  get_threads().get_loads().record_load(state.index, load, now);
  state = {state.index, state.interval_number + 1, now, 0,
           load / static_cast<double>(std::max<std::uint64_t>(state.step_count, 1))};
}

}  // namespace

TaskFactory start_background_task(TaskFactory create_task, std::size_t thread_index) {
  return get_threads().start_task(std::move(create_task), thread_index);
}

void BackgroundWork::record_step() {
  ThreadState& state = thread_state;
  if (const Instant now = get_time(); now >= state.start_time + ThreadLoads::kInterval) start_interval(now);
  if (interval_number_ != state.interval_number) {
    load_.reset();
    if (interval_number_ + 1 == state.interval_number && step_count_ > 0)
      load_ = static_cast<double>(step_count_) * state.step_load;
    interval_number_ = state.interval_number;
    step_count_ = 0;
  }
  ++step_count_;
  ++state.step_count;
}

std::optional<std::size_t> BackgroundWork::choose_other_thread() {
  const std::optional<double> load = std::exchange(load_, std::nullopt);
  return load ? get_threads().get_loads().move_task(thread_state.index, *load, get_time()) : std::nullopt;
}

}  // namespace fhv
