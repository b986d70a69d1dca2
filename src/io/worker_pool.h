#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace fhv {

// Runs blocking functions on threads that are started on demand.
class WorkerPool {
 public:
  explicit WorkerPool(bool has_low_priority = false) : has_low_priority_(has_low_priority) {}

  void submit(std::move_only_function<void()> function);
  // Waits for every submitted function. Call it once, before destruction.
  void join_workers();

 private:
  void run_worker();

  bool has_low_priority_;
  std::mutex mutex_;
  std::condition_variable submitted_;
  std::deque<std::move_only_function<void()>> queue_;
  std::size_t idle_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace fhv
