#include "store/log_writer.h"

namespace fhv::store {
namespace {

// A larger record consists mostly of values, which a third write would make too expensive.
constexpr std::size_t kMaxFarRecordSize = 4 * kKiB;
constexpr std::uint64_t kFarDistance = 256 * kKiB;
// Far duplicates are written in batches that cover this much of the log.
constexpr std::uint64_t kFarBatchSpan = 64 * kKiB;

}  // namespace

void LogWriter::DuplicateQueue::push_record(const DuplicateHeader& header, Position start, const ByteChain& encoded) {
  entries_.push_back({start, header.end, sizeof header + header.encoded_size});
  duplicates_ += view_object(header);
  for (const Bytes& part : encoded) duplicates_ += part.view();
}

std::string LogWriter::DuplicateQueue::take_duplicates(Position limit, std::optional<Position> log_end) {
  std::size_t size = 0;
  Position end = 0;
  for (; has_record_before(limit); entries_.pop_front()) {
    size += entries_.front().duplicate_size;
    end = entries_.front().end;
  }
  std::string taken = std::exchange(duplicates_, duplicates_.substr(size));
  taken.resize(size);
  if (log_end) {
    const Position next = entries_.empty() ? *log_end : entries_.front().start;
    taken += view_object(DuplicateHeader{next, static_cast<std::uint32_t>(next - end)});
  }
  return taken;
}

LogWriter::LogWriter(SegmentFiles& files, Options options)
    : StreamWriter(files, std::move(options)), salt_(files.get_layout().salt), last_record_end_(get_end()) {}

Position LogWriter::write_record(const LogRecord& record, std::span<const Bytes> data) {
  // A duplicate makes recovery accept its record, so the record's extent data must be durable by then.
  const Position durable_end = get_durable_end();
  if (near_queue_.has_record_before(durable_end)) write_duplicates(near_queue_.take_duplicates(durable_end, get_end()));
  const Position far_limit = std::min(durable_end, get_end() - std::min(get_end(), kFarDistance));
  if (far_queue_.has_record_before(far_limit - std::min(far_limit, kFarBatchSpan))) {
    write_duplicates(far_queue_.take_duplicates(far_limit, std::nullopt));
  }

  const Position start = get_end();
  const ByteChain encoded = encode_chain(record);
  const auto size = static_cast<std::uint32_t>(get_total_size(encoded));
  append(view_object(RecordHeader{.encoded_size = size}));
  for (const Bytes& part : encoded) append(part.view());
  const Position data_position = get_end();
  for (const Bytes& part : data) append(part.view());

  const DuplicateHeader header{get_end(), static_cast<std::uint32_t>(get_end() - last_record_end_), size};
  last_record_end_ = get_end();
  near_queue_.push_record(header, start, encoded);
  if (size <= kMaxFarRecordSize) far_queue_.push_record(header, start, encoded);
  return data_position;
}

void LogWriter::write_duplicates(std::string_view duplicates) {
  const DuplicateBatchHeader header{
      {RecordHeader::kDuplicatesTag, static_cast<std::uint32_t>(duplicates.size())}, salt_, get_end()};
  append(view_object(header));
  append(duplicates);
}

}  // namespace fhv::store
