#pragma once

// The mutation that turns versions of a copy into remote extents, once their bytes are stored elsewhere (R29).

#include "protocol/blob_messages.h"

namespace fhv {

struct Conversion {
  std::vector<Operation> operations;
  std::uint64_t converted_bytes = 0;
  // The lowest stamp of a version that is left out only because of the tail, and can be offloaded again.
  std::optional<Sequence> postponed_stamp;
};

// Returns the operations that convert the parts of `versions` which the copy still holds. They are valid only as the
// mutation that follows the present tail.
Result<Conversion> plan_conversion(Store& store, VolumeId volume, std::span<const OffloadedVersion> versions);

}  // namespace fhv
