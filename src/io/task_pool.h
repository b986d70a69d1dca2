#pragma once

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "io/task.h"

namespace fhv {

namespace detail {

inline Task<> run_pooled_tasks(std::vector<Task<Status>>& tasks, std::size_t& next_index, Status& result) {
  while (next_index < tasks.size()) {
    Task<Status> task = std::move(tasks[next_index++]);
    if (Status status = co_await task; !status && result) result = std::move(status);
  }
}

}  // namespace detail

// Runs all `tasks` in their order, at most `max_running_count` at a time, and yields the failure that occurred first.
inline Task<Status> await_first_failure(std::vector<Task<Status>> tasks, std::size_t max_running_count) {
  Status result;
  std::size_t next_index = 0;
  TaskScope workers;
  for (std::size_t count = std::min(max_running_count, tasks.size()); count > 0; --count)
    workers.spawn(detail::run_pooled_tasks(tasks, next_index, result));
  co_await workers.join();
  co_return result;
}

}  // namespace fhv
