#pragma once

#include <algorithm>

#include "io/task.h"

namespace fhv {

// Decides when transfers leave a saturated event loop to the tenants, whose requests would otherwise queue for as long
// as their burst lasts. Performs no I/O. See journal/decisions/drain-tenant-tail.md.
class LoopSaturation {
 public:
  static constexpr Duration kInterval = 10ms;
  // Transfers pause for about this long at most, and for a fifth of the time if the saturation lasts.
  static constexpr Duration kMaxPause = 400ms;

  // Running totals.
  struct Sample {
    Instant time;
    Duration idle_time{};
    std::uint64_t tenant_message_count = 0;
  };

  // Judges by the last completed interval.
  bool should_pause(const Sample& sample);

 private:
  Sample previous_;
  Duration pause_credit_ = kMaxPause;
  bool is_paused_ = false;
};

// Counts a message on Channel::data for the calling thread.
void count_tenant_message();
// Waits while the calling thread's LoopSaturation says so. Never suspends in a simulation.
Task<> yield_to_tenants();

}  // namespace fhv
