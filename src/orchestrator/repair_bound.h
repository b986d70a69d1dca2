#pragma once

// What one link may carry in the repair that follows the failure of another host.

#include <algorithm>

#include "placement/placement.h"

namespace fhv {

// The copies that the failure of one host would lose.
struct RepairLoad {
  static constexpr std::uint64_t kMinCopyBytes = 256 * kKiB;  // A smaller copy costs more in round trips than in bytes.
  static constexpr std::size_t kMinCopyCount = 32;            // The repair of fewer copies is not worth preparing.
  static constexpr double kBoundFactor = 1.25;                // Of the bytes that each link carries in an even repair.
  // Added to each bound. A smaller excess costs a repair less time than the detection of the failure does.
  static constexpr double kToleratedBytes = 32 * kMiB;

  double byte_count = 0;
  double largest_copy_bytes = 0;
  std::size_t copy_count = 0;

  void add_copy(double copy_bytes) {
    byte_count += copy_bytes;
    largest_copy_bytes = std::max(largest_copy_bytes, copy_bytes);
    ++copy_count;
  }

  // One link carries the largest copy in any case. With three racks or more, the host's own rack takes no part.
  double compute_link_bound(const Placement& placement) const {
    const auto host_count = static_cast<double>(placement.get_host_count());
    const double excluded_count =
        placement.get_rack_count() >= 3 ? host_count / static_cast<double>(placement.get_rack_count()) : 1;
    return std::max(kBoundFactor * byte_count / std::max(1.0, host_count - excluded_count), largest_copy_bytes) +
           kToleratedBytes;
  }
};

}  // namespace fhv
