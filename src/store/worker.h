#pragma once

#include <mutex>
#include <shared_mutex>

#include "io/event_loop.h"
#include "store/store.h"

namespace fhv::store {

// Runs blocking jobs off the event loop. A job may refer to any object that is destroyed after the Worker.
class Worker {
 public:
  Worker() = default;
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() { close(); }

  // Waits for the running jobs and discards the queued ones. Precondition: no task still awaits a job.
  void close() {
    const std::unique_lock lock(state_->mutex);
    state_->is_closed = true;
  }

  // Yields the return value of `job`, which must not be void. Only IoClass::tenant runs at the normal CPU priority.
  template <typename Job, typename T = std::invoke_result_t<Job>>
  Task<T> run(Job job, IoClass io_class = IoClass::tenant) {
    const auto result = std::make_shared<std::optional<T>>();
    auto run_unless_closed = [state = state_, result, job = std::move(job)]() mutable {
      const std::shared_lock lock(state->mutex);
      if (!state->is_closed) result->emplace(job());
    };
    EventLoop& loop = EventLoop::get_current();
    const Future<Done> finished = io_class == IoClass::tenant ? loop.run_blocking(std::move(run_unless_closed))
                                                              : loop.run_background(std::move(run_unless_closed));
    co_await finished;
    co_return std::move(**result);
  }

 private:
  struct State {
    std::shared_mutex mutex;
    bool is_closed = false;
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fhv::store
