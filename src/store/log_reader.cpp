#include "store/log_reader.h"

#include "base/codec.h"
#include "base/try.h"
#include "store/index_schema.h"

namespace fhv::store {
namespace {

// Precondition: `bytes` holds at least a T.
template <typename T>
T load_object(std::string_view bytes) {
  T object;
  bytes.copy(reinterpret_cast<char*>(&object), sizeof object);
  return object;
}

std::unexpected<Error> make_malformed_error(Position position) {
  return make_error(ErrorCode::corrupt, "malformed log record at position {}", position);
}

Result<LogRecord> decode_record(std::string_view encoded, Position position) {
  Result<LogRecord> record = decode<LogRecord>(encoded);
  return record ? std::move(record) : make_malformed_error(position);
}

std::uint64_t get_data_size(const LogRecord& record) {
  const auto* append = std::get_if<AppendRecord>(&record);
  return append != nullptr ? get_extent_size(append->mutation) : 0;
}

}  // namespace

Result<std::optional<LogReader::Entry>> LogReader::read_record() {
  for (;;) {
    std::string encoded;
    FHV_TRY_VALUE(return, invalid_frame, read_original(encoded));
    if (!invalid_frame) {
      FHV_TRY_VALUE(return, record, decode_record(encoded, position_));
      return make_entry(std::move(record), position_ + sizeof(RecordHeader) + encoded.size());
    }
    FHV_TRY_VALUE(return, was_durable, is_damaged(*invalid_frame));
    if (!was_durable) return std::nullopt;
    FHV_TRY_VALUE(return, duplicate, find_duplicate());
    has_lost_records_ = duplicate == duplicates_.end();
    if (has_lost_records_) return std::nullopt;
    if (!duplicate->second.encoded.empty()) {
      FHV_TRY_VALUE(return, record, decode_record(duplicate->second.encoded, position_));
      const Position data_position = duplicate->first - get_data_size(record);
      return make_entry(std::move(record), data_position);
    }
    position_ = duplicate->first;
  }
}

Result<std::optional<FrameIndex>> LogReader::read_original(std::string& encoded) {
  for (;;) {
    std::string header_bytes;
    FHV_TRY_VALUE(return, invalid_tag_frame, frames_.read_bytes({position_, 1}, header_bytes));
    if (invalid_tag_frame) return invalid_tag_frame;
    if (header_bytes.front() == 0) {
      position_ = round_up(position_ + 1, kBlockPayloadSize);
      continue;
    }
    FHV_TRY_VALUE(return, invalid_frame, frames_.read_bytes({position_ + 1, sizeof(RecordHeader) - 1}, header_bytes));
    if (invalid_frame) return invalid_frame;
    const auto header = load_object<RecordHeader>(header_bytes);
    if (header.tag == RecordHeader::kTag) {
      return frames_.read_bytes({position_ + sizeof header, header.encoded_size}, encoded);
    }
    if (header.tag != RecordHeader::kDuplicatesTag) return make_malformed_error(position_);
    // The batch is not verified. Even if it is torn, every record before it has been read.
    position_ += sizeof(DuplicateBatchHeader) + header.encoded_size;
  }
}

Result<std::optional<LogReader::Entry>> LogReader::make_entry(LogRecord record, Position data_position) {
  const Position end = data_position + get_data_size(record);
  Entry entry{std::move(record), data_position};
  for (Position next = data_position; next < end; next = round_up(next + 1, kFramePayloadSize)) {
    FHV_TRY_VALUE(return, frame, frames_.read_frame(next / kFramePayloadSize));
    if (frame) continue;
    FHV_TRY_VALUE(return, was_durable, is_damaged(next / kFramePayloadSize));
    if (!was_durable) return std::nullopt;
    entry.has_damaged_data = true;
  }
  position_ = end;
  return entry;
}

Result<bool> LogReader::is_damaged(FrameIndex invalid_frame) {
  next_proof_frame_ = std::max(next_proof_frame_, invalid_frame + 1);
  for (; proven_end_ <= invalid_frame; ++next_proof_frame_) {
    if (next_proof_frame_ >= limit_ / kFramePayloadSize) return false;
    FHV_TRY_VALUE(return, frame, later_frames_.read_frame(next_proof_frame_));
    if (frame) proven_end_ = std::max(proven_end_, frame->durable_end);
  }
  if (!first_damage_) first_damage_ = invalid_frame;
  return true;
}

Result<std::map<Position, LogReader::Duplicate>::iterator> LogReader::find_duplicate() {
  duplicates_.erase(duplicates_.begin(), duplicates_.upper_bound(position_));
  next_scanned_frame_ = std::max(next_scanned_frame_, position_ / kFramePayloadSize);
  for (; duplicates_.empty() || duplicates_.begin()->second.start > position_; ++next_scanned_frame_) {
    if (next_scanned_frame_ >= limit_ / kFramePayloadSize) return duplicates_.end();
    FHV_TRY(return, scan_frame(next_scanned_frame_));
  }
  return duplicates_.begin();
}

Status LogReader::scan_frame(FrameIndex index) {
  const Position start = index * kFramePayloadSize;
  std::string bytes;
  FHV_TRY(return, later_frames_.read_bytes({start, kFramePayloadSize + sizeof salt_ - 1}, bytes));
  const std::string_view pattern = view_object(salt_);
  for (auto offset = bytes.find(pattern); offset != std::string::npos; offset = bytes.find(pattern, offset + 1)) {
    if (start + offset >= sizeof(RecordHeader)) FHV_TRY(return, load_batch(start + offset - sizeof(RecordHeader)));
  }
  return {};
}

Status LogReader::load_batch(Position position) {
  std::string bytes;
  FHV_TRY_VALUE(return, invalid_frame, later_frames_.read_bytes({position, sizeof(DuplicateBatchHeader)}, bytes));
  if (invalid_frame) return {};
  // A tenant can store a backup of this log, but not at the positions that its batches name.
  const auto batch = load_object<DuplicateBatchHeader>(bytes);
  if (batch.record.tag != RecordHeader::kDuplicatesTag || batch.position != position) return {};
  bytes.clear();
  // The duplicates before an invalid frame are as good as those of an intact batch.
  FHV_TRY(return, later_frames_.read_bytes({position + sizeof batch, batch.record.encoded_size}, bytes));
  for (std::string_view remaining = bytes; remaining.size() >= sizeof(DuplicateHeader);) {
    const auto header = load_object<DuplicateHeader>(remaining);
    remaining.remove_prefix(sizeof header);
    if (remaining.size() < header.encoded_size) break;
    if (const Position end = header.end; end > position_ && header.covered_size > 0) {
      duplicates_.try_emplace(end, end - header.covered_size, std::string(remaining.substr(0, header.encoded_size)));
    }
    remaining.remove_prefix(header.encoded_size);
  }
  return {};
}

}  // namespace fhv::store
