#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>

#include "base/error.h"

namespace fhv::store {

// Blocks the threads whose writes must not fail on a full file system, while the event loop frees space. Thread-safe.
class SpaceWaiter {
 public:
  // It is initially disabled, since nothing would free space.
  void set_enabled(bool is_enabled);
  bool has_been_enabled() const { return has_been_enabled_; }
  // Blocks until the write that failed with `error` should be repeated. Returns false if it must fail instead.
  bool wait_for_retry(Error error);

  // Returns the error of a blocked write, if that has failed since the last request_retry.
  std::optional<Error> find_error();
  void request_retry();

 private:
  std::mutex mutex_;
  std::condition_variable retry_requested_;
  std::optional<Error> error_;
  bool is_enabled_ = false;
  std::atomic<bool> has_been_enabled_ = false;
};

}  // namespace fhv::store
