#include "store/space_waiter.h"

namespace fhv::store {
namespace {

// Another program can free space too, and between checkpoints nothing requests a retry.
constexpr std::chrono::milliseconds kRetryInterval(100);

}  // namespace

void SpaceWaiter::set_enabled(bool is_enabled) {
  const std::lock_guard lock(mutex_);
  is_enabled_ = is_enabled;
  if (is_enabled) has_been_enabled_ = true;
  retry_requested_.notify_all();
}

bool SpaceWaiter::wait_for_retry(Error error) {
  std::unique_lock lock(mutex_);
  error_ = std::move(error);
  retry_requested_.wait_for(lock, kRetryInterval, [this] { return !is_enabled_ || !error_; });
  error_.reset();
  return is_enabled_;
}

std::optional<Error> SpaceWaiter::find_error() {
  const std::lock_guard lock(mutex_);
  return error_;
}

void SpaceWaiter::request_retry() {
  const std::lock_guard lock(mutex_);
  error_.reset();
  retry_requested_.notify_all();
}

}  // namespace fhv::store
