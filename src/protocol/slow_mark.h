#pragma once

#include <algorithm>

#include "io/scheduler.h"
#include "protocol/status.h"

namespace fhv {

// For how long a marked node must be healthy before its mark ends.
inline Duration get_healthy_period(const Slowness& slowness) {
  constexpr Duration kInitialPeriod = 15s;
  constexpr std::uint32_t kMaxDoublingCount = 10;
  return kInitialPeriod * (1 << std::min(slowness.relapse_count, kMaxDoublingCount));
}

}  // namespace fhv
