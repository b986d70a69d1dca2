#pragma once

#include "io/scheduler.h"
#include "protocol/methods.h"

namespace fhv {

inline constexpr Duration kRestartLockLifetime = 30s;

struct RestartLockReply {
  bool is_granted = false;
  bool was_held = false;    // The sender held the lock already, so this node has granted it to no other since.
  std::string holder_name;  // Of the holder after the request.
};

// Acquires, renews or releases the lock of rolling restarts. The receiver keeps its holder in memory, for
// kRestartLockLifetime after the last renewal. Version 0.5 lacks the method.
struct RestartLockRequest {
  static constexpr Method kMethod = Method::lock_restart;
  using Reply = RestartLockReply;
  std::uint64_t holder_id = 0;
  std::string holder_name;  // For messages.
  bool is_release = false;
};

}  // namespace fhv
