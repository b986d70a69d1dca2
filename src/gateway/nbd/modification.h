#pragma once

#include "client/block_client.h"

namespace fhv::nbd {

// Whether a modification's id can belong to an earlier, similar request instead.
enum class Repetition : std::uint8_t {
  none,
  possible,
  expired,  // The same, and the volume may have dropped the result of that id.
};

struct Modification {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::optional<Bytes> data;  // Otherwise it writes zeros.
  std::optional<block::ModificationId> id;
  Repetition repetition = Repetition::none;
};

// If the id has run already and can be another request's, executing the modification could repeat it, and skipping it
// could lose it. It then succeeds if the range has its content, and otherwise fails with `exists`.
Task<Status> execute_modification(block::DiskClient& disk, Modification modification);

}  // namespace fhv::nbd
