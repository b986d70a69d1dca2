#include "store/frame_reader.h"

#include <fcntl.h>

#include "base/try.h"

namespace fhv::store {
namespace {

constexpr std::uint64_t kSampledBlockCount = 16;

}  // namespace

Result<std::optional<FrameReader::Frame>> FrameReader::read_frame(FrameIndex index) {
  if (verified_index_ == index) return verified_frame_;
  verified_index_.reset();
  const std::uint64_t offset = index % (window_.size() / kFrameSize);
  if (window_start_ != index - offset) FHV_TRY(return, load_window(index - offset));
  const char* frame = window_.data() + offset * kFrameSize;
  const std::optional<FrameIndex> durable_end = directory_.get_layout().verify_frame(frame, index);
  verified_index_ = index;
  verified_frame_ = durable_end ? std::optional(Frame{{frame, kFramePayloadSize}, *durable_end}) : std::nullopt;
  return verified_frame_;
}

Result<std::optional<FrameIndex>> FrameReader::read_bytes(StreamRange range, std::string& output) {
  while (range.length > 0) {
    FHV_TRY_VALUE(return, frame, read_frame(range.position / kFramePayloadSize));
    if (!frame) return range.position / kFramePayloadSize;
    const std::string_view part = frame->payload.substr(range.position % kFramePayloadSize, range.length);
    output += part;
    range = {range.position + part.size(), range.length - part.size()};
  }
  return std::nullopt;
}

// The file is synced first, so that nothing is recovered from the page cache alone.
Status FrameReader::open_segment(SegmentId segment) {
  auto file = directory_.open_segment(segment);
  if (!file && file.error().code != ErrorCode::not_found) return std::unexpected(file.error());
  if (file) {
    FHV_TRY(return, (*file)->sync());
    ::posix_fadvise((*file)->get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }
  file_ = file.value_or(nullptr);
  segment_ = segment;
  return {};
}

Status FrameReader::load_window(FrameIndex first) {
  const Layout& layout = directory_.get_layout();
  window_start_.reset();
  const SegmentId segment = first / layout.get_segment_frame_count();
  if (segment_ != segment) FHV_TRY(return, open_segment(segment));
  const std::span window(window_.mutable_data(), window_.size());
  const std::uint64_t start = layout.get_file_offset(first);
  if (!file_) {
    std::ranges::fill(window, 0);
  } else if (const auto size = file_->read_with_retries(start, window); !size) {
    if (!is_corrupt(size)) return std::unexpected(size.error());
    // An unreadable block is left as zeros, which are invalid frames.
    for (std::uint64_t offset = 0; offset < window.size(); offset += kBlockSize) {
      auto block = file_->read_once(start + offset, window.subspan(offset, kBlockSize));
      if (is_corrupt(block)) {
        FHV_TRY(return, check_file());
        block = file_->read_once(start + offset, window.subspan(offset, kBlockSize));
      }
      if (!block && !is_corrupt(block)) return std::unexpected(block.error());
    }
  }
  window_start_ = first;
  return {};
}

Status FrameReader::check_file() const {
  FHV_TRY(return, directory_.check_device());
  const Bytes block = Bytes::allocate(kBlockSize, kBlockSize);
  const std::uint64_t segment_size = directory_.get_layout().segment_size;
  Result<std::size_t> size;
  for (std::uint64_t offset = 0; offset < segment_size; offset += segment_size / kSampledBlockCount) {
    size = file_->read_once(offset, {block.mutable_data(), block.size()});
    if (size) return {};
  }
  return make_error(ErrorCode::io_error, "no part of a log segment is readable: {}", size.error().message);
}

}  // namespace fhv::store
