#include "replication/transfer/pull_window.h"

#include <algorithm>
#include <cmath>

namespace fhv {
namespace {

// A reply is on time if it is delayed by less than this plus the time for which so many fragments occupy the link.
constexpr double kTargetDelaySeconds = 300e-6;
constexpr double kTargetFragmentCount = 2;
// Per byte received. Busy sources and late threads delay only some replies, and a queue at this link delays all. So the
// window is stable when one in twelve is on time, and closes quickly only after a run of late ones.
constexpr double kIncrease = 1.0 / 6;
constexpr double kDecrease = 1.0 / 64;
constexpr double kFastDecrease = 1.0 / 8;
constexpr std::uint64_t kMaxLateCount = 16;
// Tenants wait behind long fragments, and short ones cost CPU. The rate to this power gives 10 kB (2 ms) at
// 35 Mbit/s, and 290 kB (0.2 ms) at 10 Gbit/s.
constexpr double kFragmentExponent = 0.6;
constexpr double kMinimumFragmentBytes = 1300;
constexpr double kMaximumWindowBytes = 64 * kMiB;
constexpr double kMaximumScale = 2;
constexpr double kRetainedPart = 0.85;
constexpr double kRateGain = 0.125;
constexpr double kStarvationFactor = 1.25;

}  // namespace

double PullWindow::get_fragment_size() const { return std::pow(rate_ + sibling_rate_, kFragmentExponent); }

std::size_t PullWindow::get_request_size() const {
  const double size = std::max(kMinimumFragmentBytes, std::min(get_fragment_size(), window_bytes_));
  const bool has_space = outstanding_bytes_ == 0 || static_cast<double>(outstanding_bytes_) + size / 2 <= window_bytes_;
  return has_space ? static_cast<std::size_t>(size) : 0;
}

PullWindow::Request PullWindow::start_request(std::size_t byte_count) {
  outstanding_bytes_ += byte_count;
  return {byte_count, received_bytes_};
}

bool PullWindow::record_reply(const Request& request, Duration latency, Duration delay) {
  using Seconds = std::chrono::duration<double>;
  received_bytes_ += request.byte_count;
  const auto delivered_bytes = static_cast<double>(received_bytes_ - request.prior_received_bytes);
  rate_ += kRateGain * (delivered_bytes / Seconds(std::max<Duration>(latency, 1us)).count() - rate_);
  const double fragment_size = get_fragment_size();
  const auto byte_count = static_cast<double>(request.byte_count);
  const double target = kTargetDelaySeconds + kTargetFragmentCount * fragment_size / (rate_ + sibling_rate_);
  // Between two divisions, this keeps a node from drifting away from its share.
  const double scale = share_ < 1 ? std::clamp(assigned_bytes_ / window_bytes_, 1 / kMaximumScale, kMaximumScale) : 1;
  const bool is_on_time = Seconds(delay).count() <= target * scale;
  late_count_ = is_on_time ? 0 : late_count_ + 1;
  if (!is_on_time) {
    window_bytes_ -= (late_count_ > kMaxLateCount ? kFastDecrease : kDecrease) * byte_count;
  } else if (get_request_size() == 0) {
    window_bytes_ += kIncrease * byte_count;
  }
  // If only this node's sources are busy, the others' growth makes up for its loss, and it keeps its share.
  const double retained_bytes = share_ < 1 ? kRetainedPart * assigned_bytes_ : 0;
  const double minimum =
      std::max({kMinimumFragmentBytes, 2 * fragment_size * share_, starvation_floor_bytes_, retained_bytes});
  window_bytes_ = std::min(std::max(window_bytes_, minimum), kMaximumWindowBytes);
  return is_on_time;
}

void PullWindow::set_share(double share, const WindowState& siblings, bool is_starved) {
  const bool needs_floor = is_starved && get_request_size() == 0;
  starvation_floor_bytes_ =
      needs_floor ? window_bytes_ * kStarvationFactor : starvation_floor_bytes_ / kStarvationFactor;
  share_ = share;
  sibling_rate_ = static_cast<double>(siblings.rate);
  window_bytes_ = assigned_bytes_ = share * (window_bytes_ + static_cast<double>(siblings.window_bytes));
}

void PullWindow::restart() {
  window_bytes_ = kMinimumWindowBytes;
  rate_ = kInitialRate;
  starvation_floor_bytes_ = assigned_bytes_ = sibling_rate_ = 0;
}

}  // namespace fhv
