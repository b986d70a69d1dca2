#include "orchestrator/pass_schedule.h"

#include <algorithm>
#include <utility>

namespace fhv {
namespace {

constexpr Duration kMinInterval = 5ms;
constexpr Duration kMaxInterval = 1s;
constexpr Duration kMinIntervalPerVolume = 100us;  // A few times the CPU time of its poll.
// An interval is this part of the distance to the expected end, so a rate that is off by this factor costs no time.
constexpr int kDistanceDivisor = 4;
constexpr double kMaxEstimateSeconds = 1e6;

// Returns the time that `remaining_bytes` take at a rate of `copied_bytes` per `elapsed`.
Duration estimate_duration(std::uint64_t remaining_bytes, std::uint64_t copied_bytes,
                           std::chrono::duration<double> elapsed) {
  const double seconds = elapsed.count() * static_cast<double>(remaining_bytes) / static_cast<double>(copied_bytes);
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::min(seconds, kMaxEstimateSeconds)));
}

}  // namespace

Duration PassSchedule::choose_interval(Instant now, std::size_t pending_count, std::uint64_t remaining_bytes) {
  const std::uint64_t previous_bytes = std::exchange(remaining_bytes_, remaining_bytes);
  const bool has_count_changed = std::exchange(pending_count_, pending_count) != pending_count;
  if (!start_time_ || remaining_bytes > 2 * previous_bytes) {
    start_time_ = progress_time_ = end_time_ = now;
    copied_bytes_ = 0;
  } else if (remaining_bytes < previous_bytes) {
    const std::uint64_t recent_bytes = previous_bytes - remaining_bytes;
    copied_bytes_ += recent_bytes;
    // Progress comes in bursts, so one pass can see a rate near 0. The mean rate bounds the estimate then.
    end_time_ = now + std::min(estimate_duration(remaining_bytes, recent_bytes, now - progress_time_),
                               estimate_duration(remaining_bytes, copied_bytes_, now - *start_time_));
    progress_time_ = now;
  } else if (has_count_changed && remaining_bytes == 0) {
    progress_time_ = end_time_ = now;
  }
  // The first estimates are too long, since moves start slowly. Past the expected end, the distance is a backoff.
  const Duration distance = std::min<Duration>(std::chrono::abs(end_time_ - now), now - *start_time_);
  const Duration volume_interval = static_cast<std::int64_t>(pending_count) * kMinIntervalPerVolume;
  return std::clamp<Duration>(std::max(distance / kDistanceDivisor, volume_interval), kMinInterval, kMaxInterval);
}

}  // namespace fhv
