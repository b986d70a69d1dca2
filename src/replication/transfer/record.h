#pragma once

// A record is a fragment of a streamed payload, followed by a checksum of its bytes, its payload's id and its offset.

#include "protocol/peer_messages.h"
#include "store/payload_stream.h"

namespace fhv {

inline constexpr std::size_t kRecordTrailerSize = sizeof(std::uint64_t);

// Fails with `corrupt` if `payload` is unreadable there. Precondition: the request lies within the payload.
Result<Bytes> read_record(const PayloadReader& payload, const FetchFragmentRequest& request);
// Removes the trailer from `record`, and returns the compute_payload_checksum that the rest must have.
std::uint64_t take_record_checksum(Bytes& record, const FetchFragmentRequest& request);

}  // namespace fhv
