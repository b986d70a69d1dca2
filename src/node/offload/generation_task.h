#pragma once

#include <utility>

#include "node/volume.h"

namespace fhv {

// Runs `task` for a request handler. If the generation's end cancels it, the result is an error with `cancel_code`.
template <typename T>
Future<Result<T>> start_in_generation(Volume& volume, Task<Result<T>> task, ErrorCode cancel_code) {
  const auto run_task = [](Task<Result<T>> started, Future<Result<T>> result, ErrorCode code) -> Task<> {
    struct Cancellation {
      Future<Result<T>>& result;
      ErrorCode code;
      ~Cancellation() { result.set_value(make_error(code, "the generation ended during the request")); }
    };
    const Cancellation cancellation{result, code};
    result.set_value(co_await started);
  };
  Future<Result<T>> result;
  volume.spawn(run_task(std::move(task), result, cancel_code));
  return result;
}

}  // namespace fhv
