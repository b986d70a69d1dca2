#include "replication/transfer/pull_window.h"

#include <algorithm>
#include <cmath>
#include "replication/transfer/tuning.h"

namespace fhv {
namespace {

// The target for the network's queue is this time plus that for which so many fragments occupy the link. With less, a
// link idles between two fragments.
constexpr double kQueueSeconds = 50e-6;
constexpr double kQueueFragmentCount = 0.75;
// The same for a reply's whole delay. It bounds the bursts that reach the link when a late thread catches up.
constexpr double kReplySeconds = 1e-3;
constexpr double kReplyFragmentCount = 10;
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
// Tenants wait behind long fragments, and short ones cost CPU. This factor times the rate to this power gives 13 kB
// (3 ms) at 35 Mbit/s, and 300 kB (0.24 ms) at 10 Gbit/s.
constexpr double kFragmentFactor = 3;
constexpr double kFragmentExponent = 0.55;
// Beyond 10 Gbit/s, CPUs are scarcer than the link, so the size doubles between these bytes per second.
constexpr double kDoublingStartRate = 1.25e9, kDoublingEndRate = 1.5e9;
constexpr double kMinimumFragmentBytes = 1300;
constexpr double kMaximumWindowBytes = 64 * kMiB;
constexpr double kMaximumScale = 4;
constexpr double kRateGain = 0.125;
constexpr double kStarvationFactor = 1.25;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
Duration to_duration(double seconds) { return std::chrono::duration_cast<Duration>(1s * seconds); }

}  // namespace

double PullWindow::get_fragment_size() const {
  const double rate = rate_ + sibling_rate_;
  const double doubled_part = std::clamp((rate - kDoublingStartRate) / (kDoublingEndRate - kDoublingStartRate), 0., 1.);
  return kFragmentFactor * std::pow(kDoublingStartRate, kFragmentExponent) * std::pow(rate / kDoublingStartRate, tuning.fragment) * (1 + doubled_part);
}

double PullWindow::get_fragment_seconds() const { return get_fragment_size() / (rate_ + sibling_rate_); }

Duration PullWindow::get_queue_target() const {
  return to_duration(kQueueSeconds + kQueueFragmentCount * get_fragment_seconds());
}

Duration PullWindow::get_reply_target() const {
  return to_duration(kReplySeconds + kReplyFragmentCount * get_fragment_seconds());
}

std::size_t PullWindow::get_request_size() const {
  const double size = std::max(kMinimumFragmentBytes, std::min(get_fragment_size(), window_bytes_));
  const bool has_space = outstanding_bytes_ == 0 || static_cast<double>(outstanding_bytes_) + size / 2 <= window_bytes_;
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
  const double queue_target = scale * to_seconds(get_queue_target() + delays.allowance);
  double queue_delay = to_seconds(delays.queue_delay);
  if (tuning.clamp > 0) queue_delay = std::min(queue_delay, tuning.clamp * to_seconds(get_queue_target() + delays.allowance));
  const double slack = tenant_load_ == TenantLoad::light ? slack_seconds_.value_or(0) : 0;
  const double reply_error = scale * to_seconds(get_reply_target() + delays.allowance * int(tuning.whole)) + slack - to_seconds(delays.reply_delay);
  const bool is_full = get_request_size() == 0;
  // A correction shows after one round trip, and no sooner than the next probe.
  const double period = std::max({latency, to_seconds(kProbeInterval), kProbeIntervalBytes / rate_});
  if (queue_delay > queue_target / 2 || reply_error < 0) {
    acceleration_ = 0;
  } else if (is_full) {
    acceleration_ =
        std::min(acceleration_ + kAcceleration * byte_count / window_bytes_ * latency / period, kMaximumAcceleration);
  }
  const double step =
      (std::min(2 * tuning.gain * kQueueGain * (queue_target - queue_delay), kReplyGain * reply_error) + acceleration_ * latency) /
      period;
  window_bytes_ += byte_count * std::clamp(step, -kMaximumStep, is_full ? kMaximumAcceleration : 0);
  const double minimum = std::max({kMinimumFragmentBytes, get_fragment_size() * share_, starvation_floor_bytes_});
  window_bytes_ = std::min(std::max(window_bytes_, minimum), kMaximumWindowBytes);
  if (tuning.fixed > 0) window_bytes_ = std::max(kMinimumFragmentBytes, tuning.fixed * share_);
}

void PullWindow::record_probe(std::optional<Duration> queue_delay) {
  if (!queue_delay) return slack_seconds_.reset();
  const double slack = slack_seconds_.value_or(kMaximumSlackSeconds);
  const bool has_met_burst = *queue_delay > get_reply_target() * kBurstPart;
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
  starvation_floor_bytes_ = sibling_rate_ = 0;
}

}  // namespace fhv
