#include "store/log_reader.h"

#include "base/codec.h"

namespace fhv::store {
namespace {

constexpr std::uint64_t kBlockFrames = kBlockSize / kFrameSize;

}  // namespace

Result<const char*> LogReader::load_frame(FrameIndex index) {
  const auto is_loaded = [&] { return index >= first_frame_ && index - first_frame_ < frames_.size() / kFrameSize; };
  if (!is_loaded()) {
    first_frame_ = index / kBlockFrames * kBlockFrames;
    frames_ = {};
    Result<Bytes> frames = source_(first_frame_);
    if (!frames) return std::unexpected(frames.error());
    frames_ = std::move(*frames);
  }
  return is_loaded() ? frames_.data() + (index - first_frame_) * kFrameSize : nullptr;
}

Result<bool> LogReader::read_bytes(std::uint64_t length, std::string* output) {
  while (length > 0) {
    const FrameIndex index = position_ / kFramePayloadSize;
    const Result<const char*> frame = load_frame(index);
    if (!frame) return std::unexpected(frame.error());
    if (*frame == nullptr || (verified_frame_ != index && !layout_.verify_frame(*frame, index))) return false;
    verified_frame_ = index;
    const std::uint64_t offset = position_ % kFramePayloadSize;
    const std::uint64_t size = std::min(length, kFramePayloadSize - offset);
    if (output != nullptr) output->append(*frame + offset, size);
    position_ += size;
    length -= size;
  }
  return true;
}

Result<std::optional<LogReader::Entry>> LogReader::read_record() {
  std::string bytes;
  Result<bool> is_intact = read_bytes(1, &bytes);
  while (is_intact == true && bytes.front() == 0) {
    position_ = round_up(position_, kBlockPayloadSize);
    bytes.clear();
    is_intact = read_bytes(1, &bytes);
  }
  const Position start = position_ - 1;
  RecordHeader header;
  if (is_intact == true) is_intact = read_bytes(sizeof header - 1, &bytes);
  if (is_intact == true) {
    std::memcpy(&header, bytes.data(), sizeof header);
    bytes.clear();
    is_intact = read_bytes(header.encoded_size, &bytes);
  }
  std::optional<Entry> entry;
  if (is_intact == true) {
    Result<LogRecord> record = decode<LogRecord>(std::string_view(bytes));
    if (!record || header.tag != RecordHeader::kTag) {
      return make_error(ErrorCode::corrupt, "malformed log record at position {}", start);
    }
    entry = Entry{std::move(*record), position_};
    const auto* append = std::get_if<AppendRecord>(&entry->record);
    if (append != nullptr) is_intact = read_bytes(get_extent_size(append->mutation), nullptr);
  }
  if (!is_intact) return std::unexpected(is_intact.error());
  return *is_intact ? std::move(entry) : std::nullopt;
}

Result<bool> LogReader::is_damaged(Position limit) {
  const FrameIndex invalid_frame = position_ / kFramePayloadSize;
  for (FrameIndex index = invalid_frame + 1; index < limit / kFramePayloadSize; ++index) {
    const Result<const char*> frame = load_frame(index);
    if (!frame) return std::unexpected(frame.error());
    if (*frame == nullptr) {
      index = round_up(index + 1, kMinSegmentSize / kFrameSize) - 1;
    } else if (layout_.verify_frame(*frame, index).value_or(0) > invalid_frame) {
      return true;
    }
  }
  return false;
}

}  // namespace fhv::store
