#include "base/latency_histogram.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

namespace fhv {
namespace {

constexpr std::uint64_t kFirstExportedBoundUs = 1 << 7;
constexpr std::uint64_t kLastExportedBoundUs = 1 << 23;

// Exclusive.
std::uint64_t get_upper_bound_us(std::size_t index) {
  return index < 4 ? index + 1 : (5 + index % 4) << (index / 4 - 1);
}

}  // namespace

void LatencyHistogram::add_histogram(const LatencyHistogram& other) {
  const std::size_t bucket_count = std::min(other.counts.size(), kBucketCount);
  counts.resize(std::max(counts.size(), bucket_count));
  for (std::size_t index = 0; index < bucket_count; ++index) counts[index] += other.counts[index];
  total_ns += other.total_ns;
}

void LatencyHistogram::subtract_histogram(const LatencyHistogram& earlier) {
  for (std::size_t index = 0; index < earlier.counts.size(); ++index) counts[index] -= earlier.counts[index];
  total_ns -= earlier.total_ns;
  while (!counts.empty() && counts.back() == 0) counts.pop_back();
}

std::uint64_t LatencyHistogram::get_count() const { return std::reduce(counts.begin(), counts.end()); }

std::uint64_t LatencyHistogram::get_quantile_us(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(get_count())));
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    count += counts[index];
    if (count > 0 && count >= rank) return get_upper_bound_us(index);
  }
  return 0;
}

void append_histogram_series(std::string& text, std::string_view name, std::string_view labels,
                             const LatencyHistogram& histogram) {
  std::uint64_t count = 0;
  std::size_t index = 0;
  for (std::uint64_t bound = kFirstExportedBoundUs; bound <= kLastExportedBoundUs; bound *= 2) {
    while (index < histogram.counts.size() && get_upper_bound_us(index) <= bound) count += histogram.counts[index++];
    text += fmt::format("{}_bucket{{{},le=\"{}\"}} {}\n", name, labels, static_cast<double>(bound) / 1e6, count);
  }
  text += fmt::format("{0}_bucket{{{1},le=\"+Inf\"}} {2}\n{0}_sum{{{1}}} {3}\n{0}_count{{{1}}} {2}\n", name, labels,
                      histogram.get_count(), static_cast<double>(histogram.total_ns) / 1e9);
}

}  // namespace fhv
