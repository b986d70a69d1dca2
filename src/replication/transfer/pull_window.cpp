#include "replication/transfer/pull_window.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace fhv {
namespace {

// The target for the network's queue is this time plus that for which so many fragments occupy the link. With less, a
// link idles between two fragments.
constexpr double kQueueSeconds = 50e-6;
constexpr double kQueueFragmentCount = 0.75;
// Both targets also allow for the delay that the other direction shows. That is jitter, or the queues that any high use
// of the links causes while all hosts send and receive at once. Tenants wait in those, so the allowance is at most so
// many round trips, or the time of so many bytes (journal/decisions/filling-the-links.md).
constexpr double kAllowedRoundTripCount = 1.5;
constexpr double kAllowedBytes = 20e3;
// Bounds the time of those bytes. Every round trip of a return or a handoff waits in the same queues.
constexpr double kMaxAllowedSeconds = 6e-3;
constexpr double kOutboundGain = 1.0 / 16;
// Where the allowance is most of the target, a longer delay counts as so many targets. It shows a pause of a host,
// which a smaller window would not shorten.
constexpr double kMaxCountedTargets = 2;
// Delays scatter as widely as the allowance, so a correction is spread over so many times that.
constexpr double kPeriodAllowanceCount = 10;
constexpr double kProbeSeconds = 4e-3;
constexpr double kProbesPerPeriod = 3;
// The target for a reply's whole delay is this time plus that of these bytes. It bounds the bursts that reach the link
// when a late thread catches up.
constexpr double kReplySeconds = 1e-3;
constexpr double kReplyBytes = 3e6, kReplyExponent = 0.55;
// A wait for a CPU delays a reply whatever the window is, so that bound also makes transfers yield scarce CPUs. Without
// busy tenants, it is relaxed by up to this time while the probes meet no burst
// (journal/decisions/transfer-streams.md).
constexpr double kMaximumSlackSeconds = 16e-3;
constexpr double kSlackIncreaseSeconds = 100e-6, kSlackDecrease = 0.5;
constexpr double kBurstPart = 0.5;  // Of the reply target.
// The parts of the two errors that one round trip corrects.
constexpr double kQueueGain = 0.5;
constexpr double kReplyGain = 0.125;
// Per round trip. A window that meets no queue grows by this much more in each, since its distance is unknown.
constexpr double kAcceleration = 1.0 / 128;
constexpr double kMaximumStep = 0.5;
// Long fragments lengthen the queues, and short ones cost CPU. The size is the base plus these bytes at 10 Gbit/s,
// which gives 7 kB (1.6 ms) at 35 Mbit/s, and 59 kB (0.5 ms) at 1 Gbit/s.
constexpr double kFragmentBaseBytes = 2000;
constexpr double kFragmentBytes = 300e3, kFragmentExponent = 0.72;
// Beyond 10 Gbit/s, CPUs are scarcer than the link, so the sizes double between these bytes per second.
constexpr double kDoublingStartRate = 1.25e9, kDoublingEndRate = 1.5e9;
constexpr double kMinimumFragmentBytes = 1300;
constexpr double kMaximumWindowBytes = 64 * kMiB;
constexpr double kMaximumScale = 4;
constexpr double kRateGain = 0.125;
constexpr double kStarvationFactor = 1.25;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
Duration to_duration(double seconds) { return std::chrono::duration_cast<Duration>(1s * seconds); }

}  // namespace

// `bytes` is the result at 10 Gbit/s. Above that rate, every size grows as a reply's target does.
double PullWindow::scale_to_rate(double bytes, double exponent) const {
  const double rate = rate_ + sibling_rate_;
  const double doubled_part = std::clamp((rate - kDoublingStartRate) / (kDoublingEndRate - kDoublingStartRate), 0., 1.);
  return bytes * std::pow(rate / kDoublingStartRate, doubled_part > 0 ? kReplyExponent : exponent) * (1 + doubled_part);
}

double PullWindow::get_fragment_size() const {
  return kFragmentBaseBytes + scale_to_rate(kFragmentBytes, kFragmentExponent);
}

Duration PullWindow::get_queue_target() const {
  const double fragment_seconds = get_fragment_size() / (rate_ + sibling_rate_);
  return to_duration(kQueueSeconds + kQueueFragmentCount * fragment_seconds + allowance_seconds_);
}

Duration PullWindow::get_reply_target() const {
  const double burst_seconds = scale_to_rate(kReplyBytes, kReplyExponent) / (rate_ + sibling_rate_);
  return to_duration(kReplySeconds + burst_seconds + 2 * allowance_seconds_);
}

Duration PullWindow::get_probe_interval() const {
  return to_duration(std::max(kProbeSeconds, allowance_seconds_ * kPeriodAllowanceCount / kProbesPerPeriod));
}

Duration PullWindow::limit_outlier(Duration queue_delay) const {
  const Duration target = get_queue_target();
  const bool is_noisy = to_duration(allowance_seconds_) > target / 2;
  return is_noisy ? std::min(queue_delay, to_duration(kMaxCountedTargets * to_seconds(target))) : queue_delay;
}

std::size_t PullWindow::get_request_size(std::size_t reserved_bytes, std::size_t max_reserved_part) const {
  const double reserved_part =
      std::min(share_ * static_cast<double>(reserved_bytes), static_cast<double>(max_reserved_part));
  const double limit = std::max(window_bytes_, reserved_part);
  const double size = std::max(kMinimumFragmentBytes, std::min(get_fragment_size(), limit));
  const bool has_space = outstanding_bytes_ == 0 || static_cast<double>(outstanding_bytes_) + size / 2 <= limit;
  return has_space ? static_cast<std::size_t>(size) : 0;
}

PullWindow::Request PullWindow::start_request(std::size_t byte_count) {
  outstanding_bytes_ += byte_count;
  return {byte_count, received_bytes_};
}

void PullWindow::record_reply(const Request& request, const Delays& delays) {
  received_bytes_ += request.byte_count;
  const double latency = to_seconds(std::max<Duration>(delays.latency, 1us));
  rate_ += kRateGain * (static_cast<double>(received_bytes_ - request.prior_received_bytes) / latency - rate_);
  const auto byte_count = static_cast<double>(request.byte_count);

  // All nodes of a host see one queue. Each aims higher while it has less than its share of the rate.
  const double scale = std::min(share_ * (rate_ + sibling_rate_) / rate_, kMaximumScale);
  const double queue_target = scale * to_seconds(get_queue_target());
  const double queue_delay = to_seconds(limit_outlier(delays.queue_delay));
  const double slack = tenant_load_ == TenantLoad::light ? slack_seconds_.value_or(0) : 0;
  const double reply_error = scale * to_seconds(get_reply_target()) + slack - to_seconds(delays.reply_delay);
  const bool is_full = get_request_size() == 0;
  // A correction shows after one round trip, and no sooner than the next probe.
  const double period =
      std::max({latency, kProbeSeconds, kProbeIntervalBytes / rate_, kPeriodAllowanceCount * allowance_seconds_});
  if (queue_delay > std::midpoint(queue_target, scale * allowance_seconds_) || reply_error < 0) {
    acceleration_ = 0;
  } else if (is_full) {
    acceleration_ =
        std::min(acceleration_ + kAcceleration * byte_count / window_bytes_ * latency / period, kMaximumAcceleration);
  }
  const double step =
      (std::min(kQueueGain * (queue_target - queue_delay), kReplyGain * reply_error) + acceleration_ * latency) /
      period;
  window_bytes_ += byte_count * std::clamp(step, -kMaximumStep, is_full ? kMaximumAcceleration : 0);
  const double minimum = std::max({kMinimumFragmentBytes, get_fragment_size() * share_, starvation_floor_bytes_});
  window_bytes_ = std::min(std::max(window_bytes_, minimum), kMaximumWindowBytes);
}

void PullWindow::record_probe(std::optional<Probe> probe) {
  if (!probe) {
    allowance_seconds_ = 0;
    return slack_seconds_.reset();
  }
  outbound_seconds_ += kOutboundGain * (to_seconds(probe->outbound_delay) - outbound_seconds_);
  const double max_allowance = std::max(kAllowedRoundTripCount * to_seconds(probe->base_round_trip),
                                        std::min(kAllowedBytes / (rate_ + sibling_rate_), kMaxAllowedSeconds));
  allowance_seconds_ = std::min(std::max(outbound_seconds_, 0.0), max_allowance);

  const double slack = slack_seconds_.value_or(kMaximumSlackSeconds);
  const bool has_met_burst = probe->queue_delay > get_reply_target() * kBurstPart;
  slack_seconds_ =
      std::min(has_met_burst ? slack * kSlackDecrease : slack + kSlackIncreaseSeconds, kMaximumSlackSeconds);
}

void PullWindow::set_share(double share, std::uint64_t sibling_rate, TenantLoad tenant_load) {
  tenant_load_ = tenant_load;
  const bool needs_floor = tenant_load == TenantLoad::starving && get_request_size() == 0;
  starvation_floor_bytes_ =
      needs_floor ? window_bytes_ * kStarvationFactor : starvation_floor_bytes_ / kStarvationFactor;
  share_ = share;
  sibling_rate_ = static_cast<double>(sibling_rate);
}

void PullWindow::restart() {
  window_bytes_ = kInitialWindowBytes;
  rate_ = kInitialRate;
  acceleration_ = kMaximumAcceleration;
  starvation_floor_bytes_ = sibling_rate_ = outbound_seconds_ = allowance_seconds_ = 0;
}

}  // namespace fhv
