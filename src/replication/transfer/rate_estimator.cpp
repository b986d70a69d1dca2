#include "replication/transfer/rate_estimator.h"

#include <algorithm>
#include <utility>

namespace fhv {
namespace {

constexpr double kMinimumCapacity = 16e3;
constexpr double kMaximumCapacity = 100e9;
constexpr double kMaximumBurstSeconds = 0.3;
constexpr Duration kIdleGap = 2s;
constexpr Duration kRestartGap = 5s;
constexpr double kRestartShare = 1.0 / 32;
constexpr double kMaximumRestartRate = 700e3;  // Above it, the rate doubles every 15 ms anyway.

// A tenant's request takes less time on a faster link, so the queue is limited in bytes, between these times. A
// fragment is also delayed by part of its own transmission.
constexpr double kTargetQueueBytes = 6000;
constexpr double kMinimumTargetSeconds = 0.3e-3;
constexpr double kMaximumTargetSeconds = 1e-3;
constexpr double kTargetFragmentCount = 0.5;
// The share of the delivered rate that is sent while the external delay is measured.
constexpr double kMeasurementGain = 0.75;
constexpr double kBurstShare = 0.35;  // Of an interval's capacity.
// An interval lasts these multiples of the queue's target and the external delay, and has at least this many samples.
constexpr double kIntervalTargetCount = 6;
constexpr double kIntervalExternalDelayCount = 3;
constexpr int kIntervalSampleCount = 4;
// The gain is 1 at the target delay, and changes by this much per target delay.
constexpr double kGainSlope = 0.04;
constexpr double kMinimumGain = 0.5;
constexpr double kIntegralGainPerSecond = 1;
constexpr double kIntegralDecrease = 0.7;
constexpr double kMaximumIntegralStep = 0.03;
// The rate limits the traffic if the pacer is idle for less than this share of an interval.
constexpr double kIdleShare = 0.15;
constexpr double kEmptyQueueShare = 0.45;  // Of the queue's target.
// Every node holds its own queue at the target, so a delay well above it is this link's.
constexpr double kCongestedDelayRatio = 2;
constexpr double kCongestedShare = 0.8;  // Of a period's intervals.

// A period is this long, and shorter by up to the given factor while the capacity grows.
constexpr double kPeriodSeconds = 0.2;
constexpr double kMaximumPeriodSpeedup = 15;
constexpr int kPeriodSampleCount = 8;
constexpr double kSmoothing = 0.5;
constexpr double kProbeGainPerGrowth = 3;
// A fragment that takes this long has probably been retransmitted.
constexpr Duration kLateDelay = 40ms;
constexpr double kLateShare = 0.3;
constexpr double kLimitingShare = 0.9;
constexpr double kMinimumCapacityShare = 0.7;

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void RateEstimator::restart_if_idle(Instant now) {
  if (now - last_sample_time_ < kRestartGap || is_restarted_) return;
  const double capacity = std::clamp(kRestartShare * capacity_, kInitialRate, kMaximumRestartRate);
  *this = {};
  capacity_ = capacity;
}

void RateEstimator::add_delivery(Instant now, const Delivery& delivery) {
  const Duration elapsed = now - std::exchange(last_sample_time_, now);
  is_restarted_ = false;
  if (elapsed > kIdleGap) {
    unsent_foreground_bytes_ = 0;
    interval_ = {now};
    period_ = {};
    external_delay_.cancel_measurement();
    return;
  }
  const double foreground_bytes = std::min(unsent_foreground_bytes_, capacity_ * convert_to_seconds(elapsed));
  unsent_foreground_bytes_ = std::min(unsent_foreground_bytes_ - foreground_bytes, capacity_ * kMaximumBurstSeconds);
  interval_.foreground_bytes += foreground_bytes;
  if (!external_delay_.is_measuring()) {
    period_.seconds += convert_to_seconds(elapsed);
    period_.delivered_bytes += static_cast<double>(delivery.byte_count) + foreground_bytes;
    period_.allowed_bytes += get_rate() * convert_to_seconds(elapsed);
  }
  if (delivery.is_delay_outdated) return;
  ++period_.sample_count;
  if (1us * delivery.queueing_delay_us > kLateDelay) ++period_.late_sample_count;
  interval_.minimum_delay = std::min<Duration>(interval_.minimum_delay, 1us * delivery.queueing_delay_us);
  if (++interval_.sample_count < kIntervalSampleCount) return;
  const double interval_seconds =
      kIntervalTargetCount * get_queue_target_seconds() + kIntervalExternalDelayCount * external_delay_.get_delay();
  if (convert_to_seconds(now - interval_.start) >= interval_seconds) finish_interval(now);
}

double RateEstimator::get_target_seconds() const { return get_queue_target_seconds() + external_delay_.get_delay(); }

double RateEstimator::get_queue_target_seconds() const {
  return std::clamp(kTargetQueueBytes / capacity_, kMinimumTargetSeconds, kMaximumTargetSeconds) +
         kTargetFragmentCount * FragmentSizer::compute_base_size(capacity_, external_delay_.get_delay()) / capacity_;
}

void RateEstimator::finish_interval(Instant now) {
  const Interval interval = std::exchange(interval_, {now});
  const double seconds = convert_to_seconds(now - interval.start);
  const double delay = convert_to_seconds(interval.minimum_delay);
  // A tenant's burst keeps the queue from draining.
  if (interval.foreground_bytes > kBurstShare * capacity_ * seconds) {
    external_delay_.cancel_measurement();
  } else {
    external_delay_.add_interval(now, delay, get_target_seconds());
  }
  if (external_delay_.is_measuring()) {
    gain_ = kMeasurementGain * std::clamp(delivered_rate_ / capacity_, kMinimumGain, 1.0);
    return;
  }
  const double delay_ratio = delay / get_target_seconds();
  ++period_.interval_count;
  if (delay_ratio >= kCongestedDelayRatio) ++period_.congested_interval_count;
  const double period_seconds = kPeriodSeconds / (1 + (kMaximumPeriodSpeedup - 1) * probe_gain_);
  if (period_.sample_count >= kPeriodSampleCount && period_.seconds >= period_seconds) finish_period();
  fragment_sizer_.add_interval(delay, get_target_seconds());
  const bool is_queue_empty = delay < external_delay_.get_delay() + kEmptyQueueShare * get_queue_target_seconds();
  const bool is_rate_limiting = is_queue_empty && convert_to_seconds(interval.idle_time) < kIdleShare * seconds;
  const double step = std::min(kIntegralGainPerSecond * seconds, kMaximumIntegralStep);
  update_gain(delay_ratio, is_rate_limiting ? step : -step);
}

void RateEstimator::update_gain(double delay_ratio, double integral_step) {
  gain_ = std::max(kMinimumGain, 1 + kGainSlope * (1 - delay_ratio));
  if (delay_ratio > 1) {
    probe_gain_ /= 2;
    integral_gain_ *= kIntegralDecrease;
    return;
  }
  integral_gain_ = std::clamp(integral_gain_ + integral_step, 0.0, 1.0);
  gain_ += std::max(probe_gain_, integral_gain_);
}

void RateEstimator::finish_period() {
  const Period period = std::exchange(period_, {});
  // More than was allowed can arrive only when a stalled receiver catches up.
  const double delivered = std::min(period.delivered_bytes, period.allowed_bytes) / period.seconds;
  delivered_rate_ = delivered;
  const double growth = delivered / capacity_ - 1;
  if (growth > 0) {
    capacity_ += std::max(kSmoothing, probe_gain_) * (delivered - capacity_);
    minimum_capacity_ = kMinimumCapacityShare * capacity_;
  } else if (period.late_sample_count > kLateShare * period.sample_count && delivered < capacity_ / 2) {
    // A flooded link loses packets. Its queue is then often empty, so the minimum delay does not show the congestion.
    capacity_ = delivered / kMinimumCapacityShare;
    minimum_capacity_ = std::min(minimum_capacity_, kMinimumCapacityShare * delivered);
  } else if (period.congested_interval_count >= kCongestedShare * period.interval_count) {
    // If the link delivers all that is sent, the queue may be at another node, and backing off would never end it.
    const bool is_link_limiting = period.delivered_bytes < kLimitingShare * period.allowed_bytes;
    if (is_link_limiting) minimum_capacity_ = std::min(minimum_capacity_, kMinimumCapacityShare * delivered);
    capacity_ = std::max(minimum_capacity_, capacity_ + kSmoothing * (delivered - capacity_));
  }
  capacity_ = std::clamp(capacity_, kMinimumCapacity, kMaximumCapacity);
  probe_gain_ = std::clamp(kProbeGainPerGrowth * growth, probe_gain_ / 2, 1.0);
}

}  // namespace fhv
