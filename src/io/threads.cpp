#include "io/threads.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <mutex>
#include <semaphore>
#include <sstream>
#include <thread>

#include "io/event_loop.h"
#include "io/file.h"

namespace fhv {
namespace {

class ThreadGroup {
 public:
  explicit ThreadGroup(const std::function<Task<Status>(std::size_t)>& create_task) : create_task_(create_task) {}

  Status run_threads(std::size_t thread_count) {
    std::vector<std::jthread> threads;
    for (std::size_t index = 0; index < thread_count && !is_stopping_; ++index) {
      threads.emplace_back([this, index] {
        EventLoop loop;
        loop.run(run_thread(loop, index));
      });
      started_.acquire();
    }
    threads.clear();
    return status_;
  }

 private:
  Task<> run_thread(EventLoop& loop, std::size_t index) {
    TaskScope scope;
    scope.spawn(run_task(index));
    scope.spawn(stop_at_termination(loop));
    started_.release();
    co_await loop.wait_readable(stopped_.get());
  }

  Task<> run_task(std::size_t index) { stop_threads(co_await create_task_(index)); }

  Task<> stop_at_termination(EventLoop& loop) {
    co_await loop.wait_for_termination();
    stop_threads({});
  }

  void stop_threads(Status status) {
    const std::lock_guard lock(mutex_);
    if (status_) status_ = std::move(status);
    is_stopping_ = true;
    ::eventfd_write(stopped_.get(), 1);
  }

  const std::function<Task<Status>(std::size_t)>& create_task_;
  UniqueDescriptor stopped_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::binary_semaphore started_{0};
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  Status status_;
};

// Returns the tightest cgroup v2 quota of this process, in CPUs and rounded up.
std::size_t read_cpu_quota() {
  const std::string groups = read_small_file("/proc/self/cgroup", 64 * kKiB).value_or("");
  const std::size_t start = groups.find("0::/");
  if (start == std::string::npos) return SIZE_MAX;
  std::filesystem::path group = groups.substr(start + 3, groups.find('\n', start) - start - 3);
  for (std::size_t cpu_count = SIZE_MAX;; group = group.parent_path()) {
    std::istringstream fields(read_small_file("/sys/fs/cgroup" + (group / "cpu.max").string(), kKiB).value_or(""));
    if (std::size_t quota = 0, period = 0; fields >> quota >> period && period > 0) {
      cpu_count = std::min(cpu_count, (quota + period - 1) / period);
    }
    if (!group.has_relative_path()) return cpu_count;
  }
}

}  // namespace

Status run_on_threads(std::size_t thread_count, const std::function<Task<Status>(std::size_t)>& create_task) {
  return ThreadGroup(create_task).run_threads(thread_count);
}

std::size_t count_available_cpus() {
  cpu_set_t cpus;
  const bool has_mask = ::sched_getaffinity(0, sizeof cpus, &cpus) == 0;
  return std::min<std::size_t>(has_mask ? CPU_COUNT(&cpus) : std::thread::hardware_concurrency(), read_cpu_quota());
}

}  // namespace fhv
