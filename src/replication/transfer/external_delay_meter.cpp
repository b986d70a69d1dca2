#include "replication/transfer/external_delay_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fhv {
namespace {

// Measurements start at multiples of this on the host's clock. Nodes that share a link therefore drain its queue
// together, and none takes the others' share of it for external delay.
constexpr Duration kCycle = 250ms;
constexpr int kConfirmedCycleCount = 4;  // The cycles from a confirming measurement to the next.
// Shares of the target. A queue is still draining while each interval's delay falls by a significant amount.
constexpr double kSignificantShare = 0.25;
constexpr double kConfirmedShare = 0.75;
// A measurement counts as at most these shares. The larger applies while most recent ones are significant.
constexpr double kIsolatedSampleShare = 0.25;
constexpr double kMaximumSampleShare = 1.5;
constexpr int kPersistentCount = 3;
// The reduced rate shows in the samples only after the queue, and a report's way back.
constexpr double kFeedbackDelayCount = 3;
constexpr double kDelaySmoothing = 0.5;
constexpr double kDeviationFactor = 1.5;
// A longer delay comes from lost packets, for which a lower rate is right.
constexpr double kMaximumSampleSeconds = 8e-3;

}  // namespace

double ExternalDelayMeter::get_delay() const { return mean_ + kDeviationFactor * deviation_; }

void ExternalDelayMeter::add_interval(Instant now, double delay, double target) {
  const double significant_delay = kSignificantShare * target;
  const std::int64_t previous_index = std::exchange(cycle_index_, now.time_since_epoch() / kCycle);
  if (!is_measuring()) {
    has_exceeded_target_ = has_exceeded_target_ || delay > target;
    // An estimate that is too high would hide a queue, so it is checked at any delay.
    const bool is_needed = has_exceeded_target_ || get_delay() > significant_delay;
    const int cycle_count = is_confirmed_ ? kConfirmedCycleCount : 1;
    if (is_needed && cycle_index_ / cycle_count != previous_index / cycle_count) {
      measured_interval_count_ = 0;
      measurement_start_ = now;
    }
    return;
  }
  const bool is_first = ++measured_interval_count_ == 1;
  const double seconds = std::chrono::duration<double>(now - measurement_start_).count();
  const bool is_early = is_first || seconds < kFeedbackDelayCount * std::min(delay, kMaximumSampleSeconds);
  const bool is_draining = is_early || delay < minimum_delay_ - significant_delay;
  minimum_delay_ = is_first ? delay : std::min(minimum_delay_, delay);
  if (!is_draining || minimum_delay_ < significant_delay) finish_measurement(target);
}

void ExternalDelayMeter::finish_measurement(double target) {
  measured_interval_count_ = -1;
  is_confirmed_ = minimum_delay_ < kConfirmedShare * target;
  has_exceeded_target_ = false;
  const bool is_significant = minimum_delay_ > kSignificantShare * (target - get_delay());
  significant_count_ = std::clamp(significant_count_ + (is_significant ? 1 : -1), 0, 2 * kPersistentCount);
  const double share = significant_count_ >= kPersistentCount ? kMaximumSampleShare : kIsolatedSampleShare;
  const double limit = std::min(std::max(share * target, get_delay()), kMaximumSampleSeconds);
  const double error = std::min(minimum_delay_, limit) - mean_;
  mean_ += kDelaySmoothing * error;
  deviation_ += kDelaySmoothing * (std::abs(error) - deviation_);
}

}  // namespace fhv
