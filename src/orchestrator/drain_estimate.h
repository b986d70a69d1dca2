#pragma once

#include "orchestrator/plan.h"

namespace fhv {

inline constexpr double kExpectedLinkEfficiency = 0.85;  // Headers, tenants and the start take the rest.

struct PlanEstimate {
  std::size_t move_count = 0;
  std::size_t destination_host_count = 0;
  double seconds = 0;
  std::string bottleneck;  // A noun phrase; empty if there is no move.
};

// The time that the moves of `plan` take if each host's link carries `link_rate` bytes per second each way, and each
// source node is limited to `rate_limit` unless that is 0. It ignores disks and rack uplinks.
PlanEstimate estimate_plan(const FleetView& view, const Plan& plan, double link_rate, double rate_limit);

}  // namespace fhv
