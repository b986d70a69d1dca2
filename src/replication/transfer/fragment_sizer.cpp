#include "replication/transfer/fragment_sizer.h"

#include <algorithm>

#include "base/bytes.h"

namespace fhv {
namespace {

constexpr double kMinimumFragmentBytes = 1300;
constexpr double kSlowLinkFragmentBytes = 8500;  // Six packets of 1,500 bytes, with all headers.
constexpr double kSlowLinkFragmentSeconds = 4e-3;
constexpr double kFragmentSeconds = 0.4e-3;
constexpr double kExternalDelayShare = 0.25;  // Shorter fragments would not lower the delay.
// The target includes the fragments' own transmission as external delay, so it does not limit their size.
constexpr double kMaximumDelaySeconds = 6e-3;
constexpr double kSizeIncrease = 1.06;
constexpr double kSizeDecrease = 0.8;

}  // namespace

double FragmentSizer::compute_base_size(double capacity, double external_delay) {
  const double minimum = std::clamp(capacity * kSlowLinkFragmentSeconds, kMinimumFragmentBytes, kSlowLinkFragmentBytes);
  return std::clamp(capacity * std::max(kFragmentSeconds, kExternalDelayShare * external_delay), minimum, 1.0 * kMiB);
}

std::size_t FragmentSizer::get_size(double capacity, double external_delay) const {
  return static_cast<std::size_t>(std::max(compute_base_size(capacity, external_delay), tested_size_));
}

void FragmentSizer::add_interval(double delay, double target) {
  const double factor = delay < std::min(target, kMaximumDelaySeconds) ? kSizeIncrease : kSizeDecrease;
  tested_size_ = std::clamp(tested_size_ * factor, kMinimumFragmentBytes, kSlowLinkFragmentBytes);
}

}  // namespace fhv
