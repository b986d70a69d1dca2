#pragma once

#include "store/store.h"

namespace fhv {

// Shares the buffers of `batch`, and hashes them on the calling thread.
PackedChanges pack_changes(ChangeBatch batch);
// Does not verify the checksum. Precondition: check_payload_size succeeds.
ChangeBatch unpack_changes(PackedChanges changes);

// Fails with `io_error` unless the write_extent operations have no data, and their lengths add up to the payload's.
Status check_payload_size(const PackedChanges& changes);
std::uint64_t compute_payload_checksum(std::span<const Bytes> payload);
// Fails with `io_error` if the two differ.
Status verify_payload_checksum(std::uint64_t expected, std::uint64_t actual);

}  // namespace fhv
