#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "io/scheduler.h"

namespace fhv {

namespace detail {

template <typename T>
struct TaskResult {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace detail

// A lazy coroutine: it starts when awaited. Destroying a suspended Task cancels it and everything that it awaits.
// Reference parameters must outlive it, and so must the captures of a lambda coroutine: pass values as parameters.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskResult<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// Owns concurrent tasks, and cancels those that remain when it is destroyed. As a member, declare it after everything
// that its tasks use. A task must not destroy or cancel the scope that runs it.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel(); }

  // Runs `task` up to its first suspension before returning.
  void spawn(Task<> task) { run_root(*this, std::move(task)); }
  void cancel() {
    while (!roots_.empty()) std::coroutine_handle<Root::promise_type>::from_promise(roots_.back()).destroy();
  }
  bool is_empty() const { return roots_.empty(); }
  Task<> join() {
    while (!roots_.empty()) co_await finished_.wait();
  }

 private:
  struct Root {
    struct promise_type : boost::intrusive::list_base_hook<Waiter::AutoUnlink> {
      promise_type(TaskScope& scope, Task<>&) { scope.roots_.push_back(*this); }
      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() noexcept { std::terminate(); }
    };
  };

  static Root run_root(TaskScope& scope, Task<> task) {
    co_await task;
    scope.finished_.notify_all();
  }

  Signal finished_;
  boost::intrusive::list<Root::promise_type, boost::intrusive::constant_time_size<false>> roots_;
};

}  // namespace fhv
