#pragma once

#include <cstdint>
#include <span>

#include "placement/placement.h"

namespace fhv {

// The bytes that one move pulls from the two copies of its volume.
struct Transfer {
  const Host* source_host = nullptr;
  const Host* other_host = nullptr;
  std::uint64_t byte_count = 0;
  std::uint32_t source_share_permille = 500;
  bool is_fixed = false;  // Its share counts as load, and is not changed.
};

// Sets the shares so that the host that sends most sends as little as possible. Returns the bytes that each host then
// sends.
std::vector<double> balance_senders(std::span<Transfer> transfers);

}  // namespace fhv
