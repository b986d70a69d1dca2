#pragma once

// Hashes the extent data of a comparison. Each byte is read once, in steps that stay in the processor's cache.

#include "protocol/peer_messages.h"
#include "store/payload_stream.h"

namespace fhv {

// The ExtentFilter of a source that relies on the checksums in its index.
bool lacks_checksum(const Change& change);

// Sets the data_digest and the part_sizes of `reply` from `data`, which was read with the filter lacks_checksum if
// `is_filtered`. Yields false if its payload is unreadable, or lacks bytes that are needed.
Task<bool> add_data_digest(Store& store, const StreamedChanges& data, bool is_filtered, CompareIndexReply& reply);
// Yields whether the bytes of `data` have the digest of `reply`, or nullopt if they are unreadable.
Task<std::optional<bool>> match_data_digest(Store& store, const StreamedChanges& data, const CompareIndexReply& reply);

}  // namespace fhv
