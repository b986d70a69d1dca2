#pragma once

#include <optional>
#include <vector>

#include "protocol/methods.h"

namespace fhv {

struct SpaceReservation {
  VolumeId volume;
  std::uint64_t target_bytes = 0;  // As in SpaceLedger::set_reservation.
};

// The node's StoreUsage, as if the volumes of the request had no reservation.
struct NodeSpace {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t free_bytes = 0;
  std::optional<std::uint64_t> write_limit;
};

// Replaces the reservations of some copies. It never fails: a caller whose reservations exceed the reply ends them.
struct ReserveSpaceRequest {
  static constexpr Method kMethod = Method::reserve_space;
  using Reply = NodeSpace;
  std::vector<SpaceReservation> reservations;
  bool is_dry_run = false;
};

}  // namespace fhv
