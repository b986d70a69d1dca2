#include "io/worker_pool.h"

#include "io/background.h"

namespace fhv {
namespace {

// Also the disk queue depth where io_uring is unavailable.
constexpr std::size_t kMaxWorkerCount = 32;

}  // namespace

void WorkerPool::join_workers() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (Worker& worker : workers_) worker.woken.notify_one();
  for (Worker& worker : workers_) worker.thread.join();
}

void WorkerPool::submit(std::move_only_function<void()> function) {
  std::unique_lock lock(mutex_);
  queue_.push_back(std::move(function));
  if (!idle_workers_.empty()) {
    Worker& worker = *idle_workers_.back();
    idle_workers_.pop_back();
    worker.is_idle = false;
    lock.unlock();
    worker.woken.notify_one();
  } else if (workers_.size() < kMaxWorkerCount) {
    Worker& worker = workers_.emplace_back();
    worker.thread = std::thread(&WorkerPool::run_worker, this, std::ref(worker));
  }
}

void WorkerPool::run_worker(Worker& worker) {
  if (has_low_priority_) lower_thread_priority();
  while (true) {
    std::unique_lock lock(mutex_);
    while (queue_.empty()) {
      if (is_stopping_) return;
      worker.is_idle = true;
      idle_workers_.push_back(&worker);
      worker.woken.wait(lock, [&] { return is_stopping_ || !worker.is_idle; });
    }
    auto function = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    function();
  }
}

}  // namespace fhv
