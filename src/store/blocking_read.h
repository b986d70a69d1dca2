#pragma once

#include <chrono>

#include "io/scheduler.h"

namespace fhv::store {

// Times a read for which the calling thread waits, so that an event loop can tell a slow disk from a lack of CPU time.
class BlockingRead {
 public:
  BlockingRead() = default;
  BlockingRead(const BlockingRead&) = delete;
  BlockingRead& operator=(const BlockingRead&) = delete;
  ~BlockingRead() { total_time_ += std::chrono::steady_clock::now() - start_time_; }

  // Of the calling thread's completed reads.
  static Duration get_total_time() { return total_time_; }

 private:
  static inline thread_local Duration total_time_{};
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

}  // namespace fhv::store
