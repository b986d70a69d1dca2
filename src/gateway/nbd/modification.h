#pragma once

#include "client/block_client.h"

namespace fhv::nbd {

// Whether a modification can be either an earlier, equal request or a new one.
enum class Repetition : std::uint8_t {
  none,
  possible,    // It has the id of the earlier one.
  without_id,  // That id is unknown, or the volume may have dropped its result.
};

struct Modification {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::optional<Bytes> data;  // Otherwise it writes zeros.
  std::optional<block::ModificationId> id;
  Repetition repetition = Repetition::none;
  // If set, the client itself can have caused other content: by an overlapping write, or by changing its buffer.
  std::optional<block::Precedents> precedents;
};

// If the earlier request has or may have run, executing the modification could repeat it, and skipping it
// could lose it. It then succeeds if the range has its content, or is executed if `precedents` show that it
// overwrites no other client's write. Otherwise it fails with `exists`.
Task<Status> execute_modification(block::DiskClient& disk, Modification modification);

}  // namespace fhv::nbd
