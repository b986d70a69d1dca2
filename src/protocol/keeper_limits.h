#pragma once

#include <algorithm>
#include <cstddef>

namespace fhv {

inline constexpr std::size_t kMaxKeeperCount = 9;
// Of nine keepers, a failover can then lack six, as the name index can, and a confirmation two.
inline constexpr std::size_t kMaxKeeperWriteQuorum = 3;
inline constexpr std::size_t kMaxKeepersPerRack = kMaxKeeperWriteQuorum - 1;  // Except in the node's own.

inline std::size_t get_max_write_quorum(std::size_t keeper_count) {
  return std::min(kMaxKeeperWriteQuorum, (keeper_count + 1) / 2);
}

}  // namespace fhv
