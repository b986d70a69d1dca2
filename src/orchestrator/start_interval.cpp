#include "orchestrator/start_interval.h"

#include <algorithm>

namespace fhv {
namespace {

constexpr Duration kDelayTolerance = 300us;  // The wake-ups of idle CPUs vary by this much.
constexpr Duration kMaxInterval = 100ms;
// The baseline's variation may be queueing on slow links, so the first interval is this multiple of it.
constexpr int kInitialDelayFactor = 20;
// The interval is stable if 37% of the probes are slow, against 25% in the baseline.
constexpr double kFastProbeFactor = 0.9, kMinSlowProbeFactor = 1.2, kMaxSlowProbeFactor = 2;

}  // namespace

bool StartInterval::is_steady(const std::vector<Duration>& round_trips) {
  constexpr std::size_t kMinSampleCount = 6;
  return round_trips.size() >= kMinSampleCount &&
         std::ranges::max(round_trips) < std::ranges::min(round_trips) + kDelayTolerance;
}

void StartInterval::set_baseline(std::vector<Duration> round_trips) {
  if (round_trips.empty()) return;
  std::ranges::sort(round_trips, std::greater());
  if (threshold_ == Duration::max()) {
    const Duration variation = round_trips[round_trips.size() / 2] - round_trips.back();
    interval_ = std::clamp(kInitialDelayFactor * (variation - kDelayTolerance), Duration(), kMaxInterval);
  }
  const Duration threshold = round_trips[(round_trips.size() - 1) / 4] + kDelayTolerance;
  // A later baseline includes the changes that still run, so it may be higher only after few have started.
  if (threshold < threshold_ / 5 * 4 || interval_ > kMaxInterval / 2) threshold_ = threshold;
}

void StartInterval::add_sample(Duration round_trip) {
  const double slow_factor = std::clamp(round_trip * 1.0 / threshold_, kMinSlowProbeFactor, kMaxSlowProbeFactor);
  const auto interval =
      round_trip > threshold_ ? std::max(interval_, kDelayTolerance) * slow_factor : interval_ * kFastProbeFactor;
  interval_ = std::min(std::chrono::duration_cast<Duration>(interval), kMaxInterval);
}

}  // namespace fhv
