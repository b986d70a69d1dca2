#pragma once

#include <cstddef>

#include "io/scheduler.h"

namespace fhv {

// Adds to a total for its lifetime, and notifies `released` at the end.
class ScopedAmount {
 public:
  ScopedAmount(std::size_t& total, std::size_t amount, Signal& released)
      : total_(total), amount_(amount), released_(released) {
    total_ += amount_;
  }
  ScopedAmount(const ScopedAmount&) = delete;
  ~ScopedAmount() {
    total_ -= amount_;
    released_.notify_all();
  }

 private:
  std::size_t& total_;
  std::size_t amount_;
  Signal& released_;
};

}  // namespace fhv
