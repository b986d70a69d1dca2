#pragma once

#include <functional>

#include "protocol/peer_messages.h"
#include "rpc/transport.h"

namespace fhv {

inline constexpr Duration kRepairTimeout = 10s;

// Rewrites the local content in [start, end) from the copy on `source` (R14). It stops without effect if the local copy
// is dropped meanwhile. If that copy is damaged too, it repairs every sector that is intact there, and fails with
// `unreachable` if any is not. It calls `on_source_damage`, if set, whenever `source` reports damage.
Task<Status> repair_range(Store& store, Transport& transport, Configuration configuration, Member source, Address start,
                          Address end, std::function<void()> on_source_damage);

struct ScrubResult {
  Address next;
  std::uint64_t byte_count = 0;
  Status status;  // `corrupt` if damage remains although the source supplied the range.
};

// Verifies the checksums of the next chunk of the local copy from `start`, and repairs it from `source` if needed.
Task<Result<ScrubResult>> scrub_chunk(Store& store, Transport& transport, Configuration configuration, Member source,
                                      Address start);

}  // namespace fhv
