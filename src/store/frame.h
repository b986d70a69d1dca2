#pragma once

// A stream is a byte sequence stored in checksummed frames, which fill fixed-size segment files. A store has two: the
// log, and the bulk stream for merged and relocated extent data. docs/internals/formats.md describes the bytes.

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace fhv::store {

// Counts payload bytes. The two streams occupy disjoint ranges, and no position is written twice.
using Position = std::uint64_t;
using FrameIndex = std::uint64_t;
using SegmentId = std::uint64_t;

inline constexpr std::uint64_t kFrameSize = 1024;
inline constexpr std::uint64_t kFramePayloadSize = kFrameSize - 8;
// Writes are padded to whole blocks, so no write touches a sector that holds acknowledged data.
inline constexpr std::uint64_t kBlockSize = 4096;
inline constexpr std::uint64_t kBlockPayloadSize = kBlockSize / kFrameSize * kFramePayloadSize;
inline constexpr std::uint64_t kMinSegmentSize = 256 * kKiB;
inline constexpr std::uint64_t kMaxSegmentSize = 32 * kMiB;
inline constexpr SegmentId kFirstBulkSegment = 1ULL << 32;

constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) { return (value + unit - 1) / unit * unit; }

struct StreamRange {
  Position position = 0;
  std::uint64_t length = 0;
};

// Calls `visit` for each part of `range`, split at the multiples of `unit`.
template <typename Visitor>
void split_range(StreamRange range, std::uint64_t unit, Visitor visit) {
  while (range.length > 0) {
    const std::uint64_t length = std::min(range.length, unit - range.position % unit);
    visit(StreamRange{range.position, length});
    range = {range.position + length, range.length - length};
  }
}

// The parameters that are fixed when a store is formatted.
struct Layout {
  std::uint64_t segment_size = kMaxSegmentSize;
  std::uint64_t salt = 0;  // Random, so that neither tenant data nor another store's frames pass the checksum.

  std::uint64_t get_segment_frame_count() const { return segment_size / kFrameSize; }
  std::uint64_t get_segment_payload_size() const { return get_segment_frame_count() * kFramePayloadSize; }
  SegmentId get_segment(Position position) const { return position / get_segment_payload_size(); }
  Position get_segment_start(SegmentId segment) const { return segment * get_segment_payload_size(); }
  std::uint64_t get_file_offset(FrameIndex frame) const { return frame % get_segment_frame_count() * kFrameSize; }

  // Fills the trailer of `frame`. All frames of the stream before `durable_end` are on stable storage.
  void seal_frame(char* frame, FrameIndex index, FrameIndex durable_end) const;
  // Returns the `durable_end` that `frame` was sealed with, or nullopt if it is not an intact frame number `index`.
  std::optional<FrameIndex> verify_frame(const char* frame, FrameIndex index) const;
};

}  // namespace fhv::store
