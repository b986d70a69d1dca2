#include "io/threads.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <mutex>
#include <semaphore>
#include <thread>

#include "io/event_loop.h"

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

}  // namespace

Status run_on_threads(std::size_t thread_count, const std::function<Task<Status>(std::size_t)>& create_task) {
  return ThreadGroup(create_task).run_threads(thread_count);
}

std::size_t count_available_cpus() {
  cpu_set_t cpus;
  return ::sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : std::thread::hardware_concurrency();
}

}  // namespace fhv
