#pragma once

#include <functional>

#include "base/error.h"
#include "io/task.h"

namespace fhv {

// Runs `create_task(thread_index)` on each of `thread_count` threads, each with its own EventLoop, until SIGINT or
// SIGTERM arrives or one of the tasks finishes. It then cancels the other tasks, and returns the first error, if any.
//
// A thread starts only once the previous thread's task has first suspended. Thread 0 can therefore open a shared
// listener on port 0 and leave the address for the others, and the last thread can report that all are listening.
// Precondition: block_termination_signals ran before any thread was started.
Status run_on_threads(std::size_t thread_count, const std::function<Task<Status>(std::size_t)>& create_task);

// The number of CPUs that this process may use, by its affinity mask and its cgroup quota.
std::size_t count_available_cpus();

}  // namespace fhv
