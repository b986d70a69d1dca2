#pragma once

#include "protocol/methods.h"

namespace fhv {

struct ChargeLimitsReply {
  std::uint64_t iops_limit = 0;  // Of the whole volume.
  std::uint64_t bandwidth_limit = 0;
  std::uint64_t delay_us = 0;   // Until the volume may start its next request.
  bool is_using_share = false;  // For a poll: the shard serves requests that it cannot report.
};

// From the owner of a further shard to that of its root, which accounts for the limits of the whole volume.
struct ChargeLimitsRequest {
  static constexpr Method kMethod = Method::charge_limits;
  using Reply = ChargeLimitsReply;
  VolumeId volume;  // The root, or for a poll the shard.
  std::uint64_t request_count = 0;
  std::uint64_t byte_count = 0;
  bool needs_relay = false;       // The receiver is another member of the root, and passes the request on to the owner.
  std::uint32_t shard_index = 0;  // Of the sender. A poll goes from the root to a further shard, and charges nothing.
  std::uint32_t shard_count = 0;  // Of the root that polls.
};

}  // namespace fhv
