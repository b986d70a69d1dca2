#pragma once

#include <functional>

#include "io/task.h"

namespace fhv {

// Makes the calling thread yield to the threads that serve tenants. It keeps a quarter of a CPU that it shares with
// one of them, so a drain advances on a busy host.
void lower_thread_priority();

// Runs `create_task()` on the EventLoop of a thread with low priority. The process has a few such threads, each of
// which exists only while it has tasks. `create_task` is destroyed on that thread, after its task. Thread-safe.
void start_background_task(std::move_only_function<Task<>()> create_task);

}  // namespace fhv
