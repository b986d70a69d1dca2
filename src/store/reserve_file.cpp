#include "store/reserve_file.h"

#include "base/log.h"

namespace fhv::store {

Task<bool> ReserveFile::release(std::uint64_t byte_count, std::uint64_t min_size) {
  while (resize_count_ > 0) co_await state_changed_.wait();
  const std::uint64_t old_size = size_;
  if (old_size > min_size) co_await resize(old_size - std::min(byte_count, old_size - min_size));
  co_return size_ < old_size;
}

Task<> ReserveFile::restore(std::uint64_t target_size) {
  while (resize_count_ > 0) co_await state_changed_.wait();
  if (suspension_count_ == 0 && target_size != size_) co_await resize(target_size);
}

Task<> ReserveFile::resize(std::uint64_t size) {
  const ScopedAmount resizing(resize_count_, 1, state_changed_);
  const auto [status, new_size] = co_await worker_.run([this, size] {
    Status resized = directory_.resize_reserve_file(size);
    return std::pair(std::move(resized), directory_.get_reserve_size());
  });
  const bool is_growth = size > std::exchange(size_, new_size);
  if (!status && !has_logged_failure_) {
    log_message(LogLevel::warning, "the reserve has {} of {} bytes: {}", size_, size, status.error().message);
  }
  if (is_growth) has_logged_failure_ = !status;
}

}  // namespace fhv::store
