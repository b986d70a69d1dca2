#pragma once

#include "io/scheduler.h"
#include "protocol/methods.h"

namespace fhv {

inline constexpr Duration kDrainBidLifetime = 3s;

struct DrainBidReply {
  std::uint64_t highest_bid = 0;
};

// Offers to start the role changes of the receiver's drain. The receiver keeps the highest bid in memory, for
// kDrainBidLifetime or until its connection closes. It enforces nothing: any process may still send any request.
struct DrainBidRequest {
  static constexpr Method kMethod = Method::bid_for_drain;
  using Reply = DrainBidReply;
  std::uint64_t bid = 0;
};

}  // namespace fhv
