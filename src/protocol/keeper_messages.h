#pragma once

// Requests between a node and its keepers, which store its log position on other hosts (R28).

#include "ownership/configuration.h"
#include "protocol/methods.h"
#include "store/position_file.h"

namespace fhv {

struct KeepPositionReply {
  Member node;
  LogPosition position;  // What the keeper now has on stable storage for the sender.
  bool is_draining = false;
  std::uint64_t epoch = 0;  // As in KeeperEpoch.
};

// Stores `position` in place of a lower offset of its boot, or of exactly `replaced`. So a position of another boot,
// which may show that the sender's disk is old, stays until the sender has seen it. A node other than `receiver` stores
// nothing, and only describes itself.
struct KeepPositionRequest {
  static constexpr Method kMethod = Method::keep_position;
  using Reply = KeepPositionReply;
  NodeId receiver;
  Member sender;
  LogPosition position;
  LogPosition replaced;
  std::string relayed_name;  // If not empty, the request is only passed on to that node.
};

// From a keeper that has started, or whose drain has begun or ended. The receiver then sends it a KeepPositionRequest.
struct AnnounceKeeperRequest {
  static constexpr Method kMethod = Method::announce_keeper;
  using Reply = EmptyReply;
  NodeId keeper;
  // Instead, the receiver looks for missing keepers, and answers once it no longer depends on the previous ones.
  bool awaits_review = false;
};

}  // namespace fhv
