#pragma once

#include <cstdint>

namespace fhv {

// What a node knows about everything that it has synced since some boot (R28). Part of the wire format: append only.
enum class DiskState : std::uint8_t {
  unchecked,    // It had no keepers for a part of that time, or runs version 0.4.
  unrefuted,    // No position shows a loss, but too few keepers have answered.
  confirmed,    // It has not restarted, or its disk holds everything up to the last position that it published.
  rolled_back,  // Its disk has lost some of it.
};

}  // namespace fhv
