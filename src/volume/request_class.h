#pragma once

#include "protocol/client_messages.h"

namespace fhv {

// Only `data` counts towards a volume's limits, or waits for them. See
// journal/bugs/limits/limit_expires_live_sessions.md.
enum class RequestClass : std::uint8_t {
  data,
  control,  // Admits or fences a client, or releases what it holds.
  renewal,  // Keeps a lease alive or answers a notice, so it must not wait behind data on a connection either.
  poll,     // Like `renewal`, but the owner delays its reply for up to file::kNoticePollDurationMs.
};

// Of a client's kMaxSlotCount slots, `control` and `renewal` mutations have this many each, and `data` has the rest.
inline constexpr std::size_t kReservedSlotCount = 256;
inline constexpr std::size_t kMaxDataMutationCount = kMaxSlotCount - 2 * kReservedSlotCount;

// A malformed command is `data`.
RequestClass classify_request(VolumeKind kind, const IoRequest& request);

// True for a chunk of a bucket's data shard. The range that has admitted or located it has charged the limits.
bool is_charged_by_range(VolumeKind kind, const IoRequest& request);

}  // namespace fhv
