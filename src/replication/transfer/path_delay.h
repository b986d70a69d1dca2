#pragma once

#include <algorithm>

#include "rpc/transport.h"

namespace fhv {

// Estimates how long packets from one node wait in the queues on their way to this one. Performs no I/O.
class PathDelay {
 public:
  // Returns the delay that the sample's reply has met. The first sample cannot show it, so it is taken to be
  // `assumed_delay`.
  Duration record_sample(const TransitTimes& times, Duration assumed_delay) {
    const Duration round_trip = std::max(times.outbound + times.inbound, Duration());
    if (!has_samples()) {
      base_round_trip_ = round_trip - assumed_delay;
      base_inbound_ = times.inbound - assumed_delay;
    }
    base_round_trip_ = std::min(base_round_trip_, round_trip);
    // Neither direction has a negative delay, which bounds the error from the clocks' drift.
    base_inbound_ = std::clamp(base_inbound_, times.inbound - (round_trip - base_round_trip_), times.inbound);
    return times.inbound - base_inbound_;
  }

  bool has_samples() const { return base_round_trip_ != Duration::max(); }
  // With empty queues; Duration::max() without samples.
  Duration get_base_round_trip() const { return base_round_trip_; }

 private:
  Duration base_round_trip_ = Duration::max();
  Duration base_inbound_{};  // Includes the offset between the clocks.
};

}  // namespace fhv
