#include "replication/transfer/rate_estimator.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace fhv {
namespace {

// The share of the capacity that is used. The rest lets the queue that a tenant's burst leaves behind drain.
constexpr double kUtilization = 0.95;
constexpr double kMinimumRate = 16e3;
constexpr double kMaximumRate = 100e9;
constexpr double kInitialProbeGrowth = 0.004;
// An overshoot lasts for a few intervals. On a slow link the fragments in flight could then overflow the queue.
constexpr double kMaximumGrowth = 0.3;
constexpr double kMaximumSlowLinkGrowth = 0.15;
constexpr double kSlowLinkRate = 30e6;
// Below this rate an interval is long and few bytes are in flight, so the first growth takes larger steps.
constexpr double kStartRateLimit = 2e6;
constexpr double kStartGrowth = 0.5;
constexpr double kMaximumBurstSeconds = 0.1;
constexpr Duration kInterval = 15ms;
constexpr int kMinimumSampleCount = 4;
constexpr Duration kMeasurementTime = 80ms;
constexpr Duration kUrgentMeasurementTime = 30ms;  // While a long queue grows.
constexpr Duration kLastingDropTime = 1s;
constexpr double kPlausibleShare = 0.6;
constexpr double kDrainRecovery = 1.5;
constexpr double kQueueDrainFactor = 0.85;
constexpr std::size_t kMeasurementCount = 3;
constexpr Duration kIdleGap = 2s;
constexpr Duration kBaseThreshold = 1ms;
constexpr Duration kMinimumHold = 200ms;
constexpr Duration kConfirmedHold = 1s;
constexpr Duration kMaximumHold = 4s;
constexpr double kMinimumFragmentBytes = 1300;
constexpr double kSlowLinkFragmentSeconds = 8e-3;
constexpr double kFragmentSeconds = 1e-3;

double compute_rate(std::uint64_t byte_count, Duration duration) {
  return static_cast<double>(byte_count) / std::chrono::duration<double>(duration).count();
}

}  // namespace

std::size_t RateEstimator::get_fragment_size() const {
  // Small fragments cost CPU and headers, so a slow link gets longer ones, down to a single packet.
  const double minimum = std::clamp(rate_ * kSlowLinkFragmentSeconds, kMinimumFragmentBytes, 8.0 * kKiB);
  return static_cast<std::size_t>(std::clamp(rate_ * kFragmentSeconds, minimum, 1.0 * kMiB));
}

void RateEstimator::add_delivery(Instant now, const Delivery& delivery) {
  const Duration elapsed = now - std::exchange(last_sample_time_, now);
  if (elapsed > kIdleGap) {
    unsent_foreground_bytes_ = 0;
    interval_ = {now};
    busy_period_.reset();
  }
  const double foreground_bytes =
      std::min(unsent_foreground_bytes_, rate_ * std::chrono::duration<double>(elapsed).count());
  unsent_foreground_bytes_ = std::min(unsent_foreground_bytes_ - foreground_bytes, rate_ * kMaximumBurstSeconds);
  interval_.byte_count += delivery.byte_count + static_cast<std::uint64_t>(foreground_bytes);
  interval_.minimum_delay = std::min<Duration>(interval_.minimum_delay, 1us * delivery.queueing_delay_us);
  if (++interval_.sample_count < kMinimumSampleCount || now - interval_.start < kInterval) return;
  // A fragment is also delayed by its own transmission.
  const Duration threshold =
      kBaseThreshold + Duration(static_cast<std::int64_t>(1.5e9 * static_cast<double>(get_fragment_size()) / rate_));
  if (interval_.minimum_delay <= threshold) {
    handle_clear_interval(now);
  } else {
    handle_busy_interval(now, threshold);
  }
  previous_minimum_delay_ = std::exchange(interval_, {now}).minimum_delay;
}

void RateEstimator::handle_clear_interval(Instant now) {
  busy_period_.reset();
  drain_factor_ = std::min(1.0, drain_factor_ * kDrainRecovery);
  const bool is_starting = capacities_.empty() && rate_ < kStartRateLimit;
  const bool is_slow = !is_starting && rate_ < kSlowLinkRate;
  const bool is_limiting = compute_rate(interval_.byte_count, now - interval_.start) >= rate_ * (is_slow ? 0.8 : 0.7);
  if (!is_limiting || now < hold_end_) return;
  const double growth = is_starting ? kStartGrowth : std::min(growth_, is_slow ? kMaximumSlowLinkGrowth : growth_);
  rate_ = std::min(rate_ * (1 + growth), kMaximumRate);
  growth_ = std::min(growth_ * 1.15, kMaximumGrowth);
}

void RateEstimator::handle_busy_interval(Instant now, Duration threshold) {
  if (!busy_period_) {
    busy_period_ = {now};
    busy_start_ = now;
    has_measured_period_ = false;
    return;
  }
  busy_period_->byte_count += interval_.byte_count;
  const bool is_urgent = interval_.minimum_delay > std::max(previous_minimum_delay_, 2 * threshold);
  if (now - busy_period_->start < (is_urgent ? kUrgentMeasurementTime : kMeasurementTime)) return;
  const double measured = compute_rate(busy_period_->byte_count, now - busy_period_->start);
  busy_period_ = {now};
  // A link that delivers far less than its rate has either become slower, or the queue is at another node. The second
  // is common and brief, so the capacity is kept unless that lasts. One busy period counts once: backing off does not
  // shorten another node's queue, and repeated measurements would lower the rate without limit.
  if (measured < rate_ / 2 && now - busy_start_ > kLastingDropTime) {
    capacities_.clear();
    adopt_capacity(now, measured);
  } else if ((capacities_.empty() || measured >= kPlausibleShare * rate_) &&
             !std::exchange(has_measured_period_, true)) {
    adopt_capacity(now, std::max(measured, rate_ / 2));
  } else {
    drain_factor_ = std::min(kQueueDrainFactor, 1.2 * measured / rate_);
  }
}

void RateEstimator::adopt_capacity(Instant now, double measured) {
  // The link has just delivered more, so much lower measurements are wrong or outdated.
  std::erase_if(capacities_, [&](double earlier) { return earlier < 0.75 * measured; });
  if (capacities_.size() == kMeasurementCount) capacities_.erase(capacities_.begin());
  capacities_.push_back(measured);
  // The median, or the higher of two: a queue at another node makes a measurement too low.
  std::vector<double> sorted = capacities_;
  std::ranges::sort(sorted);
  const double capacity = sorted[sorted.size() / 2];
  const bool is_confirmed =
      std::ranges::count_if(sorted, [&](double other) { return std::abs(other / capacity - 1) < 0.05; }) > 1;
  hold_ = is_confirmed ? std::clamp(2 * hold_, kConfirmedHold, kMaximumHold) : kMinimumHold;
  hold_end_ = now + draw_jitter(hold_);
  growth_ = kInitialProbeGrowth;
  drain_factor_ = kQueueDrainFactor;
  rate_ = std::max(kUtilization * capacity, kMinimumRate);
  log_message(LogLevel::debug, "a busy link delivered {:.0f} bytes/s; its capacity is now {:.0f}", measured, capacity);
}

}  // namespace fhv
