#include "store/frame.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

#include "store/frame_hash.h"

namespace fhv::store {
namespace {

constexpr std::size_t kLagSize = 3;
constexpr std::size_t kChecksumOffset = kFramePayloadSize + kLagSize;
constexpr std::size_t kChecksumSize = kFrameSize - kChecksumOffset;

static_assert(kChecksumOffset == kHashedFrameSize);

// It depends on `index`, which exposes misdirected writes and the previous contents of a recycled segment file.
std::uint64_t compute_checksum(const char* frame, FrameIndex index, std::uint64_t salt) {
  return get_hash_functions().hash_frame(frame) ^ XXH3_64bits_withSeed(&index, sizeof index, salt);
}

}  // namespace

void Layout::seal_frame(char* frame, FrameIndex index, FrameIndex durable_end) const {
  const std::uint64_t lag = std::min<std::uint64_t>(index - durable_end, (1U << 8 * kLagSize) - 1);
  std::memcpy(frame + kFramePayloadSize, &lag, kLagSize);
  const std::uint64_t checksum = compute_checksum(frame, index, salt);
  std::memcpy(frame + kChecksumOffset, &checksum, kChecksumSize);
}

std::optional<FrameIndex> Layout::verify_frame(const char* frame, FrameIndex index) const {
  const std::uint64_t checksum = compute_checksum(frame, index, salt);
  if (std::memcmp(frame + kChecksumOffset, &checksum, kChecksumSize) != 0) return std::nullopt;
  std::uint64_t lag = 0;
  std::memcpy(&lag, frame + kFramePayloadSize, kLagSize);
  return index - std::min(lag, index);
}

}  // namespace fhv::store
