#include "store/frame_payload_reader.h"

namespace fhv::store {

void FramePayloadReader::add_piece(const ReadPiece& piece, std::shared_ptr<File> file) {
  pieces_.push_back({piece, std::move(file)});
}

void FramePayloadReader::add_frames(const ReadRequest& request, const Bytes& frames) {
  loaded_size_ += request.size;
  for (const ReadPiece& piece : request.pieces) pieces_.push_back({piece, nullptr, request.first_frame, frames});
}

void FramePayloadReader::sort_pieces() {
  std::ranges::sort(pieces_, {}, [](const StoredPiece& stored) { return stored.piece.output_offset; });
}

bool FramePayloadReader::read_bytes(std::uint64_t offset, std::span<char> output) const {
  const auto get_end = [](const StoredPiece& stored) { return stored.piece.output_offset + stored.piece.range.length; };
  auto stored = std::ranges::upper_bound(pieces_, offset, {}, get_end);
  for (std::uint64_t filled_size = 0; filled_size < output.size();) {
    const std::uint64_t start = offset + filled_size;
    if (stored == pieces_.end() || stored->piece.output_offset > start) return false;
    const std::uint64_t length = std::min({get_end(*stored) - start, output.size() - filled_size, kMemoryReadSize});
    const ReadPiece part{{stored->piece.range.position + start - stored->piece.output_offset, length}, filled_size};
    if (!read_part(*stored, part, output.data())) return false;
    filled_size += length;
    if (start + length == get_end(*stored)) ++stored;
  }
  return true;
}

bool FramePayloadReader::read_part(const StoredPiece& stored, const ReadPiece& part, char* output) const {
  ReadRequest request{.pieces = {&part, 1}, .first_frame = stored.first_frame};
  if (!stored.file) return !request.unpack_frames(stored.frames.view(), layout_, output);
  thread_local const Bytes buffer = Bytes::allocate(kMemoryReadSize + 4 * kBlockSize, kBlockSize);
  const std::uint64_t aligned_frames = read_alignment_ / kFrameSize;
  request.first_frame = part.range.position / kFramePayloadSize / aligned_frames * aligned_frames;
  const FrameIndex end =
      round_up(part.range.position + part.range.length, aligned_frames * kFramePayloadSize) / kFramePayloadSize;
  const Result<std::size_t> size = stored.file->read_once(
      layout_.get_file_offset(request.first_frame), {buffer.mutable_data(), (end - request.first_frame) * kFrameSize});
  return size && !request.unpack_frames(buffer.view().substr(0, *size), layout_, output);
}

}  // namespace fhv::store
