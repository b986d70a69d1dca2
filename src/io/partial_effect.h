#pragma once

// A refusal promises that an operation has had no effect (R10), which the refusal of one of its steps does not show.

#include "io/task_pool.h"

namespace fhv {

// Converts the error of a step that followed `effect` to `unknown`. Retry on the original code first.
inline std::unexpected<Error> make_partial_failure(const Error& error, std::string_view effect) {
  return make_error(ErrorCode::unknown, "{}: {}", effect, error.message);
}

// Like await_first_failure, for tasks that change something. The failure is a refusal only if every task was refused.
inline Task<Status> await_changes(std::vector<Task<Status>> changes, std::size_t max_running_count,
                                  std::string effect) {
  bool may_have_effect = false;
  for (Task<Status>& change : changes) {
    change = [](Task<Status> task, bool& may_have_run) -> Task<Status> {
      Status status = co_await task;
      may_have_run |= status || is_outcome_unknown(status.error().code);
      co_return status;
    }(std::move(change), may_have_effect);
  }
  Status status = co_await await_first_failure(std::move(changes), max_running_count);
  if (status || !may_have_effect || is_outcome_unknown(status.error().code)) co_return status;
  co_return make_partial_failure(status.error(), effect);
}

}  // namespace fhv
