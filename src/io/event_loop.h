#pragma once

#include <functional>
#include <memory>

#include "base/error.h"
#include "io/descriptor.h"
#include "io/future.h"

namespace fhv {

// The edge-triggered state of a descriptor. The loop sets a flag and notifies its signal at each event; the user clears
// the flag after a system call that would block or that transferred less than it asked for.
struct Readiness {
  bool is_readable = false;
  bool is_writable = false;
  bool is_hung_up = false;  // No further event follows, so the flags must stay set.
  Signal readable;
  Signal writable;
};

// The scheduler of a real thread. It is the thread's current scheduler from construction to destruction, and uses no
// CPU while idle. Every method except post must be called on that thread.
class EventLoop final : public Scheduler {
 public:
  struct Descriptors {
    UniqueDescriptor epoll;
    UniqueDescriptor wakeup;
    bool is_open() const { return epoll && wakeup; }
  };
  // For any thread. The result is not open if the process lacks descriptors.
  static Descriptors open_descriptors();

  EventLoop() : EventLoop(open_descriptors()) {}
  // Precondition: descriptors.is_open().
  explicit EventLoop(Descriptors descriptors);
  ~EventLoop() override;

  // Precondition: the current scheduler is an EventLoop.
  static EventLoop& get_current();

  // Runs the loop until `task` finishes.
  template <typename T>
  T run(Task<T> task) {
    TaskScope scope;
    if constexpr (std::is_void_v<T>) {
      scope.spawn(std::move(task));
      while (!scope.is_empty()) run_once();
    } else {
      const Future<T> result = start_task(scope, std::move(task));
      while (!scope.is_empty()) run_once();
      return std::move(result.get_value());
    }
  }

  // Thread-safe. Calls `function` on the loop's thread.
  void post(std::move_only_function<void()> function);
  // Calls `function` on a worker thread. It keeps running if the result is dropped, so it must own what it uses.
  Future<Done> run_blocking(std::move_only_function<void()> function);
  // The same on a thread that yields the CPU to those that serve tenants.
  Future<Done> run_background(std::move_only_function<void()> function);

  // Waits for level-triggered readiness of a non-blocking descriptor. Call forget_descriptor before closing it.
  Task<> wait_readable(int descriptor);
  void forget_descriptor(int descriptor);
  // Like wait_readable, without a system call per wait. The result is valid until forget_descriptor.
  Readiness& watch_descriptor(int descriptor);

  // Asynchronous disk I/O. Each yields the transferred size, or -errno, and holds the buffers until completion.
  // Operations start by the end of the scheduler pass, or, for reads of a busy disk, before the loop sleeps; keep
  // `descriptor` open until they complete.
  Future<std::int64_t> read_file(int descriptor, std::uint64_t offset, Bytes buffer);
  Future<std::int64_t> write_file(int descriptor, std::uint64_t offset, ByteChain buffers, bool is_durable);

  // Yields at SIGINT or SIGTERM. Precondition: block_termination_signals ran before any thread was started.
  Task<> wait_for_termination();

  Instant get_time() override;
  Instant get_recent_time() override { return recent_time_; }
  std::chrono::system_clock::time_point get_wall_time() override;
  std::uint64_t draw_random() override;
  void record_foreground_message(MessageEvent event) override;
  void record_deep_queue() override;

 private:
  // Runs the ready coroutines; if there were none, first waits for I/O or the next timer.
  void run_once();

  Instant recent_time_ = std::chrono::steady_clock::now();
  struct State;
  std::unique_ptr<State> state_;
};

// Owns a non-blocking descriptor and its registration with the current EventLoop.
class WatchedDescriptor {
 public:
  explicit WatchedDescriptor(UniqueDescriptor descriptor)
      : descriptor_(std::move(descriptor)),
        loop_(EventLoop::get_current()),
        readiness_(loop_.watch_descriptor(descriptor_.get())) {}
  ~WatchedDescriptor() { loop_.forget_descriptor(descriptor_.get()); }

  int get() const { return descriptor_.get(); }
  Readiness& get_readiness() const { return readiness_; }

 private:
  UniqueDescriptor descriptor_;
  EventLoop& loop_;
  Readiness& readiness_;
};

// Blocks SIGINT and SIGTERM for wait_for_termination, and ignores SIGPIPE.
void block_termination_signals();
// Whether a blocked SIGINT or SIGTERM has arrived.
bool is_termination_pending();

}  // namespace fhv
