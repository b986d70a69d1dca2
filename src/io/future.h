#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "io/task.h"

namespace fhv {

// The result of an operation that has already started. Copies share one state, so the producer keeps a copy and calls
// set_value. Dropping a Future does not stop the operation. Not thread-safe.
template <typename T>
class [[nodiscard]] Future {
 public:
  Future() : state_(std::make_shared<State>()) {}
  static Future make_ready(T value) {
    Future future;
    future.set_value(std::move(value));
    return future;
  }

  // Calls after the first have no effect.
  void set_value(T value) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    state_->completed.notify_all();
  }
  bool is_ready() const { return state_->value.has_value(); }
  // Precondition: is_ready().
  T& get_value() const { return *state_->value; }

  // Yields is_ready().
  Task<bool> wait_until(Instant deadline) const {
    if (!is_ready()) co_await state_->completed.wait_until(deadline);
    co_return is_ready();
  }
  Task<bool> wait_for(Duration timeout) const { return wait_until(get_time() + timeout); }

  // Moves the value out, so several coroutines may await one Future only if T is trivially copyable.
  auto operator co_await() const {
    struct Awaiter {
      std::shared_ptr<State> state;
      WaitOperation wait;
      bool await_ready() const noexcept { return state->value.has_value(); }
      void await_suspend(std::coroutine_handle<> handle) { wait.await_suspend(handle); }
      T await_resume() { return std::move(*state->value); }
    };
    return Awaiter{state_, state_->completed.wait()};
  }

 private:
  struct State {
    std::optional<T> value;
    Signal completed;
  };
  std::shared_ptr<State> state_;
};

// The value of a Future that only reports completion.
struct Done {};

// Runs `task` in `scope`. If `scope` cancels it, the result never becomes ready.
template <typename T>
Future<T> start_task(TaskScope& scope, Task<T> task) {
  Future<T> future;
  scope.spawn(
      [](Task<T> started, Future<T> result) -> Task<> { result.set_value(co_await started); }(std::move(task), future));
  return future;
}

// Runs `tasks` concurrently and yields their results in order.
template <typename T>
Task<std::vector<T>> await_all(std::vector<Task<T>> tasks) {
  TaskScope scope;
  std::vector<Future<T>> futures;
  futures.reserve(tasks.size());
  for (Task<T>& task : tasks) futures.push_back(start_task(scope, std::move(task)));
  std::vector<T> results;
  results.reserve(futures.size());
  for (const Future<T>& future : futures) results.push_back(co_await future);
  co_return results;
}

// Cancels `task` and yields nullopt if it does not finish within `timeout`.
template <typename T>
Task<std::optional<T>> await_with_timeout(Task<T> task, Duration timeout) {
  TaskScope scope;
  const Future<T> future = start_task(scope, std::move(task));
  if (!co_await future.wait_for(timeout)) co_return std::nullopt;
  co_return std::move(future.get_value());
}

}  // namespace fhv
