#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

namespace fhv::file {

// Starts each function at once, on an idle thread or else a new one. Unlike in a WorkerPool, no function waits for
// another, and the threads are detached, since one can block in the kernel until the mount has ended.
class ThreadCache {
 public:
  // `function` must own what it uses.
  void start_function(std::move_only_function<void()> function);

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable function_added;
    std::deque<std::move_only_function<void()>> functions;
    std::size_t idle_thread_count = 0;  // At least the number of `functions`.
  };

  // Returns an empty function if none arrives in time.
  static std::move_only_function<void()> wait_for_function(State& state);

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fhv::file
