#pragma once

#include <memory>
#include <optional>

#include "store/store.h"

namespace fhv {

// Yields the return value of `job`, as a Store::run_background_job. The job and what it owns are destroyed there too.
template <typename Job, typename T = std::invoke_result_t<Job>>
Task<T> run_in_background(Store& store, Job job) {
  const auto result = std::make_shared<std::optional<T>>();
  const Future<Done> finished = store.run_background_job([result, job = std::move(job)]() mutable {
    Job own_job = std::move(job);
    result->emplace(own_job());
  });
  co_await finished;
  co_return std::move(**result);
}

}  // namespace fhv
