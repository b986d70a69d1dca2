#include "store/streams.h"

#include "base/metrics.h"
#include "base/try.h"
#include "io/disk_error.h"

namespace fhv::store {
namespace {

// Reading a gap of this size costs less than a second request.
constexpr std::uint64_t kMaxReadGap = 16 * kKiB;

Position get_end(const ReadPiece& piece) { return piece.range.position + piece.range.length; }

// Returns the pieces in stream order, each within one segment.
std::vector<ReadPiece> sort_pieces(const std::vector<ReadPiece>& pieces, const Layout& layout) {
  std::vector<ReadPiece> sorted;
  sorted.reserve(pieces.size());
  for (const ReadPiece& piece : pieces) {
    split_range(piece.range, layout.get_segment_payload_size(), [&](StreamRange part) {
      sorted.push_back({part, piece.output_offset + part.position - piece.range.position});
    });
  }
  std::ranges::sort(sorted, {}, [](const ReadPiece& piece) { return piece.range.position; });
  return sorted;
}

// Returns the longest prefix of `pieces` that one disk read serves.
std::span<const ReadPiece> select_read(std::span<const ReadPiece> pieces, const Layout& layout,
                                       std::uint64_t max_size) {
  const Position start = pieces.front().range.position;
  const Position limit = std::min(start + max_size, layout.get_segment_start(layout.get_segment(start) + 1));
  std::size_t count = 1;
  while (count < pieces.size() && get_end(pieces[count]) <= limit &&
         pieces[count].range.position <= get_end(pieces[count - 1]) + kMaxReadGap) {
    ++count;
  }
  return pieces.first(count);
}

}  // namespace

bool Streams::is_sealed(SegmentId segment) const {
  const StreamWriter& writer = segment < kFirstBulkSegment ? log_ : bulk_;
  return segment < files_.get_layout().get_segment(writer.get_durable_end());
}

SegmentUsage::Pin Streams::append_bulk(std::span<const Bytes> parts) {
  const Position start = bulk_.get_end();
  for (const Bytes& part : parts) bulk_.append(part.view());
  return {usage_, {start, bulk_.get_end() - start}};
}

Task<Result<Bytes>> Streams::read_pieces(std::vector<ReadPiece> pieces, Bytes output, ReadLimits limits) {
  const Layout& layout = files_.get_layout();
  pieces = sort_pieces(pieces, layout);
  std::vector<SegmentUsage::Pin> pins;
  pins.reserve(pieces.size());
  bool needs_sync = false;
  for (const ReadPiece& piece : pieces) {
    pins.emplace_back(usage_, piece.range);
    needs_sync |= get_end(piece) > log_.get_durable_end() && get_end(piece) <= log_.get_end();
  }
  if (needs_sync) co_await log_.sync();

  std::vector<DiskRead> reads;
  std::span<const ReadPiece> remaining = pieces;
  for (std::size_t finished_count = 0; !remaining.empty() || finished_count < reads.size(); ++finished_count) {
    while (!remaining.empty() && reads.size() - finished_count < limits.request_count) {
      Result<DiskRead> read = start_read(select_read(remaining, layout, limits.merged_size));
      if (!read) co_return std::unexpected(read.error());
      remaining = remaining.subspan(read->pieces.size());
      reads.push_back(std::move(*read));
    }
    const DiskRead read = std::move(reads[finished_count]);
    co_await read.result;
    if (has_media_error(read)) {
      FHV_TRY(co_return, co_await retry_read(read, output, limits));
    } else {
      FHV_TRY(co_return, finish_read(read, output, limits.media_error_code));
    }
  }
  co_return output;
}

bool Streams::has_media_error(const DiskRead& read) {
  const std::int64_t size = read.result.get_value();
  return size < 0 && classify_disk_error(static_cast<int>(-size)) == DiskErrorKind::media;
}

Task<Status> Streams::retry_read(DiskRead read, Bytes output, ReadLimits limits) {
  // The bad sector can lie between two pieces.
  if (read.pieces.size() > 1) {
    limits.merged_size = 0;
    FHV_TRY(co_return, co_await read_pieces(std::vector(read.pieces.begin(), read.pieces.end()), output, limits));
    co_return Status();
  }
  for (const Duration delay : kReadRetryDelays) {
    if (!has_media_error(read)) break;
    co_await sleep_for(delay);
    FHV_TRY_VALUE(co_return, repeated, start_read(read.pieces));
    read = std::move(repeated);
    co_await read.result;
  }
  co_return finish_read(read, output, limits.media_error_code);
}

Result<Streams::DiskRead> Streams::start_read(std::span<const ReadPiece> pieces) {
  const Layout& layout = files_.get_layout();
  const auto file = files_.open_segment(layout.get_segment(pieces.front().range.position));
  if (!file) {
    const bool is_missing = file.error().code == ErrorCode::not_found;
    return make_error(is_missing ? ErrorCode::corrupt : file.error().code, "{}", file.error().message);
  }
  const std::uint64_t aligned_frames = files_.get_directory().get_read_alignment() / kFrameSize;
  const FrameIndex first = pieces.front().range.position / kFramePayloadSize / aligned_frames * aligned_frames;
  const FrameIndex end = round_up(get_end(pieces.back()), aligned_frames * kFramePayloadSize) / kFramePayloadSize;
  const Bytes buffer = attach_file(Bytes::allocate((end - first) * kFrameSize, kBlockSize), *file);
  return DiskRead{pieces, first, buffer,
                  EventLoop::get_current().read_file((*file)->get_descriptor(), layout.get_file_offset(first), buffer)};
}

Status Streams::finish_read(const DiskRead& read, const Bytes& output, ErrorCode media_error_code) const {
  const Layout& layout = files_.get_layout();
  const std::int64_t size = read.result.get_value();
  if (size < 0 && !has_media_error(read)) return make_system_error(static_cast<int>(-size), "read segment");
  std::optional<FrameIndex> damaged_frame;
  for (const ReadPiece& piece : read.pieces) {
    char* destination = output.mutable_data() + piece.output_offset;
    split_range(piece.range, kFramePayloadSize, [&](StreamRange part) {
      const FrameIndex index = part.position / kFramePayloadSize;
      const std::uint64_t offset = (index - read.first_frame) * kFrameSize;
      const char* frame = read.buffer.data() + offset;
      if (std::cmp_greater(offset + kFrameSize, size) || !layout.verify_frame(frame, index)) {
        damaged_frame = index;
      } else {
        destination = std::copy_n(frame + part.position % kFramePayloadSize, part.length, destination);
      }
    });
  }
  if (!damaged_frame) return {};
  ++get_metric(MetricType::counter, "fhv_store_corrupt_reads_total", "Segment reads that failed verification.");
  return make_error(
      size < 0 ? media_error_code : ErrorCode::corrupt, "{} at offset {} of {}",
      size < 0 ? std::generic_category().message(static_cast<int>(-size)) : "checksum mismatch",
      layout.get_file_offset(*damaged_frame),
      files_.get_directory().get_segment_path(*damaged_frame / layout.get_segment_frame_count()).string());
}

}  // namespace fhv::store
