#pragma once

// Turns ranges of the streams into disk requests, and the frames that those return into bytes. Thread-safe.

#include <map>

#include "store/directory.h"
#include "store/disk_scheduler.h"

namespace fhv::store {

// Where a read is a copy, the frames of this size stay in the processor's cache until they are unpacked.
inline constexpr std::uint64_t kMemoryReadSize = 128 * kKiB;

// Asks for the bytes of `range` at `output_offset` of a read's result.
struct ReadPiece {
  StreamRange range;
  std::uint64_t output_offset = 0;
};

// Returns the pieces, each within one segment. Those that continue each other are joined.
std::vector<ReadPiece> join_pieces(std::span<const ReadPiece> pieces, const Layout& layout);
// The same, in stream order.
std::vector<ReadPiece> sort_pieces(std::span<const ReadPiece> pieces, const Layout& layout);

// One disk request.
struct ReadRequest {
  std::span<const ReadPiece> pieces;
  SegmentId segment = 0;
  FrameIndex first_frame = 0;
  std::uint64_t size = 0;

  // Selects the longest prefix of `sorted_pieces` that is worth one request, and spans at most `max_size` unless it is
  // a single piece. The request is aligned to at least `min_alignment`, which is kFrameSize or kBlockSize.
  static ReadRequest select_prefix(std::span<const ReadPiece> sorted_pieces, const Directory& directory,
                                   std::uint64_t max_size, std::uint64_t min_alignment = kFrameSize);
  // Verifies `frames`, which the disk has returned, and copies the pieces to `output`. Returns a frame that is damaged
  // or missing, if any.
  std::optional<FrameIndex> unpack_frames(std::string_view frames, const Layout& layout, char* output) const;
};

// The files of segments. A null entry is opened on demand.
using SegmentFileMap = std::map<SegmentId, std::shared_ptr<File>>;

// Gets the unverified frames that the disk has returned for a request. Returns false to stop.
using FrameConsumer = std::function<bool(const ReadRequest&, const Bytes& frames)>;

// Reads the frames of `sorted_pieces`. Blocks. Returns false after any failure, without a retry.
bool read_sorted_pieces(std::span<const ReadPiece> sorted_pieces, const Directory& directory, SegmentFileMap& files,
                        const DiskScheduler::Limits& limits, const FrameConsumer& consume);

}  // namespace fhv::store
