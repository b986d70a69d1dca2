#pragma once

#include <array>
#include <cstdint>

#include "io/scheduler.h"

namespace fhv {

// What the errno of a disk operation says about the data.
enum class DiskErrorKind : std::uint8_t {
  interrupted,  // The call had no effect, and is repeated.
  exhausted,    // The process or the kernel lacks descriptors or memory. The data is unaffected.
  // The device or the file system could not deliver the sectors. They count as damaged only if every retry fails too.
  media,
  other,
};

DiskErrorKind classify_disk_error(int error_number);

// The delays before the retries of a read that fails with DiskErrorKind::media.
inline constexpr std::array<Duration, 3> kReadRetryDelays = {1ms, 20ms, 200ms};

}  // namespace fhv
