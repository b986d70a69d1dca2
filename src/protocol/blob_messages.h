#pragma once

// The offload of a file tree's data, between the copies of its root.

#include <optional>
#include <vector>

#include "protocol/methods.h"
#include "store/store.h"

namespace fhv {

struct OffloadedVersion {
  RemoteExtent extent;
  Sequence stamp = 0;
};

struct SentBlob {
  Address next;                            // The blob has the local data of the range up to here.
  std::uint64_t byte_count = 0;            // If it is 0, no blob was sent.
  std::vector<OffloadedVersion> versions;  // Empty after a `shard_error`.
  std::optional<Error> shard_error;        // The shard may hold the blob anyway.
};

// To the mirror: appends a prefix of `range`, whose sequences are committed, to a data shard.
struct SendBlobRequest {
  static constexpr Method kMethod = Method::send_blob;
  using Reply = SentBlob;
  Target target;
  ChangeRange range;
  std::uint32_t shard_index = 0;
  std::uint64_t min_offset = 0;  // As in file::AppendBlob.
};

}  // namespace fhv
