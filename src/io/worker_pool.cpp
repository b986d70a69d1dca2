#include "io/worker_pool.h"

#include <pthread.h>

#include <utility>

#include "io/background.h"

namespace fhv {
namespace {

// Also the disk queue depth where io_uring is unavailable.
constexpr std::size_t kMaxWorkerCount = 32;

}  // namespace

void WorkerPool::join_workers() {
  for (Worker& worker : workers_) ::sem_post(&worker.wakeup);
  for (Worker& worker : workers_) {
    worker.thread.join();
    ::sem_destroy(&worker.wakeup);
  }
  for (Job& job : std::exchange(queue_, {})) job.run();
  workers_.clear();
}

void WorkerPool::submit(Function run, Function finish) {
  queue_.push_back({std::move(run), std::move(finish)});
  if (idle_workers_.empty() && workers_.size() < kMaxWorkerCount) {
    Worker& worker = workers_.emplace_back();
    ::sem_init(&worker.wakeup, /*pshared=*/0, /*value=*/0);
    worker.thread = std::thread(&WorkerPool::run_worker, this, std::ref(worker));
    idle_workers_.push_back(&worker);
  }
  start_next_job();
}

void WorkerPool::start_next_job() {
  if (queue_.empty() || idle_workers_.empty()) return;
  Worker& worker = *idle_workers_.back();
  idle_workers_.pop_back();
  worker.job = std::move(queue_.front());
  queue_.pop_front();
  worker.has_job = true;
  ::sem_post(&worker.wakeup);
}

void WorkerPool::run_worker(Worker& worker) {
  if (has_low_priority_) {
    ::pthread_setname_np(::pthread_self(), "fhv-job");
    lower_thread_priority();
  }
  while (true) {
    if (::sem_wait(&worker.wakeup) != 0) continue;  // Interrupted by a signal.
    if (!worker.has_job.exchange(false)) return;
    worker.job.run();
    post_([this, &worker] { finish_job(worker); });
  }
}

void WorkerPool::finish_job(Worker& worker) {
  Job job = std::move(worker.job);
  idle_workers_.push_back(&worker);
  start_next_job();
  job.finish();
}

}  // namespace fhv
