#include "replication/transfer/merge_window.h"

namespace fhv {
namespace {

// Above the least latency. The store batches merges for up to 20 ms, so the target must be longer than that.
constexpr Duration kTargetDelay = 35ms;
constexpr std::size_t kMaximumLimitBytes = 64 * kMiB;
// A smaller merge may not reach the disk at all, so its latency says nothing.
constexpr std::size_t kMinimumSampleBytes = 64 * kKiB;
constexpr Duration kMaximumPause = 250ms;

}  // namespace

MergeWindow::Merge::Merge(MergeWindow& window, std::size_t byte_count)
    : window_(window),
      byte_count_(byte_count),
      start_(get_time()),
      amount_(window.merging_bytes_, byte_count, window.merge_finished_) {}

MergeWindow::Merge::~Merge() { window_.adjust_limit(byte_count_, get_time() - start_); }

Task<> MergeWindow::wait_for_space() {
  while (merging_bytes_ >= limit_bytes_ || get_time() < pause_end_) {
    co_await (merging_bytes_ >= limit_bytes_ ? merge_finished_.wait() : merge_finished_.wait_until(pause_end_));
  }
}

// The merge that has ended is still counted.
void MergeWindow::adjust_limit(std::size_t byte_count, Duration latency) {
  if (byte_count < kMinimumSampleBytes) return;
  const Duration excess = latency - base_latency_.add_sample(latency) - kTargetDelay;
  if (excess <= 0ms) {
    if (merging_bytes_ >= limit_bytes_ / 2) limit_bytes_ = std::min(limit_bytes_ + byte_count / 2, kMaximumLimitBytes);
  } else if (limit_bytes_ > byte_count) {
    limit_bytes_ -= byte_count / 2;
  } else {
    // Even one merge at a time is too much for a disk that others share.
    pause_end_ = get_time() + std::min(excess, kMaximumPause);
  }
}

}  // namespace fhv
