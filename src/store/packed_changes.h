#pragma once

#include "store/store.h"

namespace fhv {

// Shares the buffers of `batch`, and hashes them on the calling thread.
PackedChanges pack_changes(ChangeBatch batch);
// Does not verify the checksum. Precondition: check_payload_size succeeds.
ChangeBatch unpack_changes(PackedChanges changes);

// Fails with `io_error` unless the write_extent operations have no data, and their lengths add up to `size`.
Status check_payload_size(const ChangeBatch& batch, std::size_t size);
std::uint64_t compute_payload_checksum(std::span<const Bytes> payload);
// Shortens the compute_payload_checksum of an extent's bytes to the value that the index keeps. It is never 0.
inline std::uint32_t compute_extent_checksum(std::uint64_t payload_checksum) {
  return std::max(static_cast<std::uint32_t>(payload_checksum), 1U);
}
// Fails with `io_error` if the two differ.
Status verify_payload_checksum(std::uint64_t expected, std::uint64_t actual);

}  // namespace fhv
