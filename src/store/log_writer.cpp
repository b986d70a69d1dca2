#include "store/log_writer.h"

namespace fhv::store {
namespace {

// A larger record consists mostly of values, which a third write would make too expensive.
constexpr std::size_t kMaxFarRecordSize = 4 * kKiB;
constexpr std::uint64_t kFarDistance = 256 * kKiB;
// Far duplicates are written in batches that cover this much of the log.
constexpr std::uint64_t kFarBatchSpan = 64 * kKiB;
constexpr std::size_t kMaxSpareCapacity = kMiB;

}  // namespace

void LogWriter::DuplicateQueue::push_record(const DuplicateHeader& header, Position start, const ByteChain& encoded) {
  entries_.push_back({start, header.end, sizeof header + header.encoded_size});
  duplicates_ += view_object(header);
  for (const Bytes& part : encoded) duplicates_ += part.view();
}

void LogWriter::DuplicateQueue::write_batch(LogWriter& log, Position limit, bool covers_padding) {
  std::size_t size = 0;
  Position end = 0;
  for (; has_record_before(limit); entries_.pop_front()) {
    size += entries_.front().duplicate_size;
    end = entries_.front().end;
  }
  const Position next = entries_.empty() ? log.get_end() : entries_.front().start;
  const DuplicateHeader padding{next, static_cast<std::uint32_t>(next - end)};
  const auto batch_size = static_cast<std::uint32_t>(size + (covers_padding ? sizeof padding : 0));
  log.append(view_object(DuplicateBatchHeader{{RecordHeader::kDuplicatesTag, batch_size}, log.salt_, log.get_end()}));
  log.append(std::string_view(duplicates_).substr(0, size));
  if (covers_padding) log.append(view_object(padding));
  duplicates_.erase(0, size);
  if (duplicates_.capacity() > kMaxSpareCapacity + 2 * duplicates_.size()) duplicates_.shrink_to_fit();
}

LogWriter::LogWriter(SegmentFiles& files, DiskScheduler& scheduler, Options options)
    : StreamWriter(files, scheduler, std::move(options)), salt_(files.get_layout().salt), last_record_end_(get_end()) {}

Position LogWriter::write_encoded_record(const ByteChain& encoded, std::span<const Bytes> data) {
  // A duplicate makes recovery accept its record, so the record's extent data must be durable by then.
  const Position durable_end = get_durable_end();
  if (near_queue_.has_record_before(durable_end)) near_queue_.write_batch(*this, durable_end, /*covers_padding=*/true);
  const Position far_limit = std::min(durable_end, get_end() - std::min(get_end(), kFarDistance));
  if (far_queue_.has_record_before(far_limit - std::min(far_limit, kFarBatchSpan))) {
    far_queue_.write_batch(*this, far_limit, /*covers_padding=*/false);
  }

  const Position start = get_end();
  const auto size = static_cast<std::uint32_t>(get_total_size(encoded));
  append(view_object(RecordHeader{.encoded_size = size}));
  for (const Bytes& part : encoded) append(part.view());
  const Position data_position = get_end();
  for (const Bytes& bytes : data) append(bytes.view());

  const DuplicateHeader header{get_end(), static_cast<std::uint32_t>(get_end() - last_record_end_), size};
  last_record_end_ = get_end();
  near_queue_.push_record(header, start, encoded);
  if (size <= kMaxFarRecordSize) far_queue_.push_record(header, start, encoded);
  return data_position;
}

}  // namespace fhv::store
