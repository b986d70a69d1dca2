#pragma once

#include <semaphore.h>

#include <atomic>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

namespace fhv {

// Runs blocking functions on threads that are started on demand. Its methods are for one thread, the owner, which hands
// each function to one worker. They share no lock, so a preempted worker never blocks the owner.
class WorkerPool {
 public:
  using Function = std::move_only_function<void()>;

  // `post` is called on the workers, and must make the owner call its argument.
  WorkerPool(std::function<void(Function)> post, bool has_low_priority)
      : post_(std::move(post)), has_low_priority_(has_low_priority) {}

  // Calls `run` on a worker, and then `finish` on the owner, which also destroys both.
  void submit(Function run, Function finish);
  // Completes every submitted `run`, and calls no further `finish`. Call it once, before destruction. The owner must
  // then discard the functions that were posted to it.
  void join_workers();

 private:
  struct Job {
    Function run;
    Function finish;
  };
  struct Worker {
    Job job;
    std::atomic<bool> has_job = false;
    sem_t wakeup{};  // Without a job, a wake-up ends the thread.
    std::thread thread;
  };

  void start_next_job();
  void run_worker(Worker& worker);
  void finish_job(Worker& worker);

  std::function<void(Function)> post_;
  bool has_low_priority_;
  std::deque<Job> queue_;
  std::deque<Worker> workers_;
  // The last one is used first, since its buffers are the most likely to be in a cache.
  std::vector<Worker*> idle_workers_;
};

}  // namespace fhv
