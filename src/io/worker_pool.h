#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace fhv {

// Runs blocking functions on threads that are started on demand. The thread that finished last is woken first, since
// its buffers are the most likely to be in a cache.
class WorkerPool {
 public:
  explicit WorkerPool(bool has_low_priority = false) : has_low_priority_(has_low_priority) {}

  void submit(std::move_only_function<void()> function);
  // Waits for every submitted function. Call it once, before destruction.
  void join_workers();

 private:
  struct Worker {
    std::condition_variable woken;
    bool is_idle = false;
    std::thread thread;
  };

  void run_worker(Worker& worker);

  bool has_low_priority_;
  std::mutex mutex_;
  std::deque<std::move_only_function<void()>> queue_;
  std::vector<Worker*> idle_workers_;
  bool is_stopping_ = false;
  std::deque<Worker> workers_;
};

}  // namespace fhv
