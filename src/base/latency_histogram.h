#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace fhv {

// Counts durations in buckets of whole microseconds, four for each power of two, so a bucket's bounds differ by at most
// 25%. The buckets are part of the wire format.
struct LatencyHistogram {
  static constexpr std::size_t kBucketCount = 128;  // The last one also takes everything above two hours.

  static std::size_t find_bucket(std::chrono::nanoseconds duration) {
    const auto microseconds = static_cast<std::uint64_t>(duration.count()) / 1000;
    if (microseconds < 4) return microseconds;
    const std::size_t shift = std::bit_width(microseconds) - 3;
    return std::min(4 * shift + (microseconds >> shift), kBucketCount - 1);
  }

  void record_duration(std::chrono::nanoseconds duration) {
    const std::size_t index = find_bucket(duration);
    if (index >= counts.size()) counts.resize(index + 1);
    ++counts[index];
    total_ns += duration.count();
  }
  void add_histogram(const LatencyHistogram& other);
  // Precondition: `earlier` is an earlier state of this histogram.
  void subtract_histogram(const LatencyHistogram& earlier);

  std::uint64_t get_count() const;
  // Returns the upper bound of the bucket at `fraction` of the durations, or 0 if there are none.
  std::uint64_t get_quantile_us(double fraction) const;

  std::vector<std::uint64_t> counts;  // By bucket. Trailing buckets may be omitted.
  std::uint64_t total_ns = 0;
};

// For several recording threads.
class SharedLatencyHistogram {
 public:
  void record_duration(std::chrono::nanoseconds duration) {
    counts_[LatencyHistogram::find_bucket(duration)].fetch_add(1, std::memory_order_relaxed);
    total_ns_.fetch_add(duration.count(), std::memory_order_relaxed);
  }
  LatencyHistogram take_snapshot() const { return {{counts_.begin(), counts_.end()}, total_ns_}; }

 private:
  std::array<std::atomic<std::uint64_t>, LatencyHistogram::kBucketCount> counts_{};
  std::atomic<std::uint64_t> total_ns_ = 0;
};

// Appends the 20 Prometheus series of the histogram `name`, in seconds, with a bucket for each power of two from 128 us
// to 8.4 s. Precondition: `labels` is not empty.
void append_histogram_series(std::string& text, std::string_view name, std::string_view labels,
                             const LatencyHistogram& histogram);

}  // namespace fhv
