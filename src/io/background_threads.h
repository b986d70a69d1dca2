#pragma once

#include <functional>

#include "io/task.h"

namespace fhv {

using TaskFactory = std::move_only_function<Task<>()>;

// Runs `create_task()` on the EventLoop of a thread with low priority. The process has a few such threads, each of
// which exists only while it has tasks. `create_task` is destroyed on that thread, after its task. Thread-safe.
// `thread_index` is 0, or a result of BackgroundWork::choose_other_thread.
// Returns `create_task` itself if the process lacks the descriptors for a new thread, and otherwise an empty function.
TaskFactory start_background_task(TaskFactory create_task, std::size_t thread_index);

// Estimates the part of a background thread's load that one of its tasks causes. See io/thread_load.h.
class BackgroundWork {
 public:
  // The steps of all tasks are taken to cost the same.
  void record_step();
  // Returns a thread if the task should end, and start its continuation there.
  std::optional<std::size_t> choose_other_thread();

 private:
  std::uint64_t interval_number_ = 0;
  std::uint64_t step_count_ = 0;  // In that interval.
  std::optional<double> load_;    // In the previous one, until choose_other_thread has used it.
};

}  // namespace fhv
