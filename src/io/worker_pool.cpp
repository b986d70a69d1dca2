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
  submitted_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::submit(std::move_only_function<void()> function) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(function));
    if (queue_.size() > idle_count_ && threads_.size() < kMaxWorkerCount) {
      threads_.emplace_back(&WorkerPool::run_worker, this);
    }
  }
  submitted_.notify_one();
}

void WorkerPool::run_worker() {
  if (has_low_priority_) lower_thread_priority();
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_count_;
    submitted_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
    --idle_count_;
    if (queue_.empty()) return;
    auto function = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    function();
  }
}

}  // namespace fhv
