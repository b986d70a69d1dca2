#include "store/piece_reader.h"

#include <list>

#include "io/background.h"
#include "io/disk_queue.h"
#include "store/prefetch.h"

namespace fhv::store {
namespace {

// Reading a gap of this size costs less than a second request.
constexpr std::uint64_t kMaxReadGap = 16 * kKiB;
constexpr std::uint64_t kMaxMemoryReadGap = 2 * kKiB;

Position get_end(const ReadPiece& piece) { return piece.range.position + piece.range.length; }

void append_split_piece(const ReadPiece& piece, std::uint64_t unit, std::vector<ReadPiece>& output) {
  split_range(piece.range, unit, [&](StreamRange part) {
    output.push_back({part, piece.output_offset + part.position - piece.range.position});
  });
}

void prefetch_output(const ReadPiece& piece, const char* output, std::uint64_t offset = 0,
                     std::uint64_t length = kPrefetchDistance) {
  prefetch_bytes<MemoryAccess::write>({output + piece.output_offset, piece.range.length}, offset, length);
}

class BlockingReader {
 public:
  BlockingReader(const Directory& directory, SegmentFileMap& files, const FrameConsumer& consume)
      : directory_(directory), layout_(directory.get_layout()), files_(files), consume_(consume) {}

  // For a file system in memory, where io_uring would pass each request to a thread of its own.
  bool read_sequentially(std::span<const ReadPiece> pieces, std::uint64_t request_size) {
    DiskOperation operation;
    while (!pieces.empty()) {
      const ReadRequest request = ReadRequest::select_prefix(pieces, directory_, request_size);
      pieces = pieces.subspan(request.pieces.size());
      const Bytes buffer = Bytes::allocate(request.size, kBlockSize);
      if (!prepare_operation(request, buffer, operation)) return false;
      if (!pass_result(request, buffer, operation.execute_blocking())) return false;
    }
    return true;
  }

  bool read_concurrently(std::span<const ReadPiece> pieces, const DiskScheduler::Limits& limits, DiskQueue& queue) {
    struct PendingRead {
      ReadRequest request;
      Bytes buffer;
      Future<std::int64_t> result;
    };
    std::list<PendingRead> reads;
    std::uint64_t pending_bytes = 0;
    bool is_intact = true;
    while (!reads.empty() || (is_intact && !pieces.empty())) {
      while (is_intact && !pieces.empty() && reads.size() < limits.read_count && pending_bytes < limits.read_bytes) {
        // Whole blocks are a third more bytes for aged data, and still faster
        // (journal/decisions/background-disk-io.md).
        const ReadRequest request = ReadRequest::select_prefix(pieces, directory_, limits.read_bytes, kBlockSize);
        pieces = pieces.subspan(request.pieces.size());
        const Bytes buffer = Bytes::allocate(request.size, kBlockSize);
        auto operation = std::make_unique<DiskOperation>();
        is_intact = prepare_operation(request, buffer, *operation);
        if (!is_intact) break;
        pending_bytes += request.size;
        reads.push_back({request, buffer, operation->result});
        queue.enqueue_deferred(std::move(operation));
      }
      // Waiting for several at once saves wake-ups, while the others keep the disk busy.
      queue.wait_for_completions(pieces.empty() ? reads.size() : (reads.size() + 1) / 2);
      std::erase_if(reads, [&](const PendingRead& read) {
        if (!read.result.is_ready()) return false;
        is_intact = is_intact && pass_result(read.request, read.buffer, read.result.get_value());
        pending_bytes -= read.request.size;
        return true;
      });
    }
    return is_intact;
  }

 private:
  bool prepare_operation(const ReadRequest& request, const Bytes& buffer, DiskOperation& operation) {
    std::shared_ptr<File>& file = files_[request.segment];
    if (!file) file = directory_.open_segment(request.segment).value_or(nullptr);
    if (!file) return false;
    operation.descriptor = file->get_descriptor();
    operation.offset = layout_.get_file_offset(request.first_frame);
    operation.vectors = {{buffer.mutable_data(), request.size}};
    operation.transferred_size = 0;
    return true;
  }

  bool pass_result(const ReadRequest& request, const Bytes& buffer, std::int64_t size) const {
    yield_cpu_periodically();
    return size >= 0 && consume_(request, buffer.slice(0, size));
  }

  const Directory& directory_;
  const Layout& layout_;
  SegmentFileMap& files_;
  const FrameConsumer& consume_;
};

DiskQueue* get_thread_queue() {
  thread_local const std::unique_ptr<DiskQueue> queue = DiskQueue::create(/*is_blocking=*/true);
  return queue.get();
}

}  // namespace

std::vector<ReadPiece> join_pieces(std::span<const ReadPiece> pieces, const Layout& layout) {
  std::vector<ReadPiece> result;
  result.reserve(pieces.size());
  for (auto next = pieces.begin(); next != pieces.end();) {
    ReadPiece joined = *next++;
    for (; next != pieces.end() && next->range.position == get_end(joined) &&
           next->output_offset == joined.output_offset + joined.range.length;
         ++next) {
      joined.range.length += next->range.length;
    }
    append_split_piece(joined, layout.get_segment_payload_size(), result);
  }
  return result;
}

std::vector<ReadPiece> sort_pieces(std::span<const ReadPiece> pieces, const Layout& layout) {
  std::vector<ReadPiece> sorted = join_pieces(pieces, layout);
  std::ranges::sort(sorted, {}, [](const ReadPiece& piece) { return piece.range.position; });
  return sorted;
}

ReadRequest ReadRequest::select_prefix(std::span<const ReadPiece> sorted_pieces, const Directory& directory,
                                       std::uint64_t max_size, std::uint64_t min_alignment) {
  const Layout& layout = directory.get_layout();
  const Position start = sorted_pieces.front().range.position;
  const SegmentId segment = layout.get_segment(start);
  const Position limit = std::min(start + max_size, layout.get_segment_start(segment + 1));
  const std::uint64_t max_gap = directory.is_in_memory() ? kMaxMemoryReadGap : kMaxReadGap;
  std::size_t count = 1;
  while (count < sorted_pieces.size() && get_end(sorted_pieces[count]) <= limit &&
         sorted_pieces[count].range.position <= get_end(sorted_pieces[count - 1]) + max_gap) {
    ++count;
  }
  const std::uint64_t aligned_frames = std::max(directory.get_read_alignment(), min_alignment) / kFrameSize;
  const FrameIndex first = start / kFramePayloadSize / aligned_frames * aligned_frames;
  const FrameIndex end =
      round_up(get_end(sorted_pieces[count - 1]), aligned_frames * kFramePayloadSize) / kFramePayloadSize;
  return {sorted_pieces.first(count), segment, first, (end - first) * kFrameSize};
}

std::optional<FrameIndex> ReadRequest::unpack_frames(std::string_view frames, const Layout& layout,
                                                     char* output) const {
  std::optional<FrameIndex> damaged_frame, verified_frame;
  for (const ReadPiece& piece : pieces) {
    char* destination = output + piece.output_offset;
    if (&piece != &pieces.back()) prefetch_output(*(&piece + 1), output);
    split_range(piece.range, kFramePayloadSize, [&](StreamRange part) {
      prefetch_output(piece, output, part.position - piece.range.position + kPrefetchDistance, part.length);
      const FrameIndex index = part.position / kFramePayloadSize;
      const std::uint64_t offset = (index - first_frame) * kFrameSize;
      if (offset + kFrameSize > frames.size() ||
          (verified_frame != index && !layout.verify_frame(frames.data() + offset, index))) {
        damaged_frame = index;
        return;
      }
      verified_frame = index;
      destination = std::copy_n(frames.data() + offset + part.position % kFramePayloadSize, part.length, destination);
    });
  }
  return damaged_frame;
}

bool read_sorted_pieces(std::span<const ReadPiece> sorted_pieces, const Directory& directory, SegmentFileMap& files,
                        const DiskScheduler::Limits& limits, const FrameConsumer& consume) {
  const std::uint64_t request_size = directory.is_in_memory() ? kMemoryReadSize : limits.read_bytes;
  std::vector<ReadPiece> pieces;
  pieces.reserve(sorted_pieces.size());
  for (const ReadPiece& piece : sorted_pieces) {
    if (piece.range.length <= request_size) {
      pieces.push_back(piece);
    } else {
      append_split_piece(piece, request_size / kBlockSize * kBlockPayloadSize, pieces);
    }
  }
  BlockingReader reader(directory, files, consume);
  DiskQueue* queue = directory.is_in_memory() || pieces.size() == 1 ? nullptr : get_thread_queue();
  return queue != nullptr ? reader.read_concurrently(pieces, limits, *queue)
                          : reader.read_sequentially(pieces, request_size);
}

}  // namespace fhv::store
