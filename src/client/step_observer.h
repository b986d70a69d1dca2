#pragma once

#include <functional>
#include <string_view>

namespace fhv::bucket {

// Tells a fault test when a put, a get, a release or a growth of a sharded bucket has completed a step.
struct StepObserver {
  void report_step(std::string_view step) const {
    if (callback) callback(step);
  }
  std::function<void(std::string_view)> callback;
};

}  // namespace fhv::bucket
