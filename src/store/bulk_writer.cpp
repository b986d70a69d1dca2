#include "store/bulk_writer.h"

#include <cmath>

#include "base/metrics.h"
#include "base/try.h"
#include "io/background.h"
#include "io/disk_queue.h"
#include "store/packed_changes.h"

namespace fhv::store {
namespace {

// A batch of this size is written without waiting for the write interval.
constexpr std::uint64_t kLargeBatchSize = 256 * kKiB;
// Where a write is a copy, the frames of this size stay in the processor's cache until then.
constexpr std::uint64_t kMemoryWriteSize = 256 * kKiB;
constexpr Duration kClosePollInterval = 1ms;
// Segment files are created for what the stream writes in this time, within these bounds.
constexpr Duration kCreationLeadTime = 50ms;
constexpr double kMinLeadSegments = 0.125, kMaxLeadSegments = 2.5;
// The files remain if the writes stop, which a small or full disk cannot afford.
constexpr double kMaxScarceLeadSegments = 0.75;

void count_written_frames(std::uint64_t frame_count) {
  static Metric& written_bytes =
      get_metric(MetricType::counter, "fhv_store_written_bytes_total", "Bytes written to segment files.");
  written_bytes += static_cast<std::int64_t>(frame_count * kFrameSize);
}

struct WriteFailure {
  int error_number = 0;
  std::shared_ptr<File> file;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

struct WriteJob {
  Layout layout;
  StreamRange frames;
  std::vector<Payload> payloads;
  std::map<SegmentId, std::shared_ptr<File>> files;

  // Writes durably, in equal parts of about `write_size`. Returns the checksums of the payloads as written. Blocks.
  std::expected<std::vector<std::uint64_t>, WriteFailure> write_frames(std::uint64_t write_size) const {
    const std::uint64_t size = frames.length * kFrameSize;
    const std::uint64_t write_count = std::max<std::uint64_t>((size + write_size / 2) / write_size, 1);
    const Bytes buffer = Bytes::allocate(round_up(size, write_count * kBlockSize) / write_count, kBlockSize);
    PayloadCopier copier(payloads);
    for (FrameIndex first = frames.position, end = first + frames.length; first < end;) {
      const std::uint64_t offset = layout.get_file_offset(first);
      const std::uint64_t length = std::min({buffer.size(), (end - first) * kFrameSize, layout.segment_size - offset});
      const std::shared_ptr<File>& file = files.at(first / layout.get_segment_frame_count());
      for (char* frame = buffer.mutable_data(); frame < buffer.data() + length; frame += kFrameSize) {
        copier.copy_bytes({frame, kFramePayloadSize});
        layout.seal_frame(frame, first++, /*durable_end=*/0);
      }
      yield_cpu_periodically();
      DiskOperation write{DiskOperation::Kind::write, file->get_descriptor(), offset, RWF_DSYNC};
      write.vectors = {{buffer.mutable_data(), length}};
      const std::int64_t result = write.execute_blocking();
      if (result < 0) return std::unexpected(WriteFailure{static_cast<int>(-result), file, offset, length});
    }
    return copier.take_checksums();
  }
};

}  // namespace

BulkWriter::BulkWriter(SegmentFiles& files, SegmentUsage& usage, Worker& worker, DiskScheduler& scheduler,
                       Options options)
    : files_(files),
      usage_(usage),
      worker_(worker),
      scheduler_(scheduler),
      write_interval_(options.write_interval),
      end_(files.get_layout().get_segment_start(options.first_segment)),
      segments_(files) {
  scope_.spawn(run_flusher());
}

Future<Result<SegmentUsage::Pin>> BulkWriter::write_payload(Payload payload, IoClass io_class) {
  const std::size_t size = get_total_size(payload.parts);
  files_.add_appended_bytes(size);
  open_batch_.size += size;
  open_batch_.io_class = std::min(open_batch_.io_class, io_class);
  open_batch_.payloads.push_back(std::move(payload));
  Future<Result<SegmentUsage::Pin>> result = open_batch_.results.emplace_back();
  if (open_batch_.size >= kLargeBatchSize) {
    submit_batch();
  } else {
    batch_opened_.notify_all();
  }
  return result;
}

Task<> BulkWriter::run_flusher() {
  for (;;) {
    while (open_batch_.size == 0) co_await batch_opened_.wait();
    co_await sleep_until(last_write_time_ + write_interval_);
    if (open_batch_.size > 0) submit_batch();
  }
}

void BulkWriter::submit_batch() {
  const StreamRange range{end_, round_up(open_batch_.size, kBlockPayloadSize)};
  files_.add_appended_bytes(range.length - open_batch_.size);
  end_ += range.length;
  scope_.spawn(write_batch(std::exchange(open_batch_, {}), range));
  prepare_next_segments(range.length);
}

void BulkWriter::prepare_next_segments(std::uint64_t written_size) {
  const Instant now = get_time();
  const std::chrono::duration<double> elapsed = now - std::exchange(last_write_time_, now);
  recent_bytes_ = recent_bytes_ * std::exp(-elapsed / kCreationLeadTime) + static_cast<double>(written_size);
  const Layout& layout = files_.get_layout();
  const auto size = static_cast<double>(layout.segment_size);
  const bool is_spacious = layout.segment_size == kMaxSegmentSize && files_.has_spare_space();
  const double max_count = is_spacious ? kMaxLeadSegments : kMaxScarceLeadSegments;
  const auto lead = static_cast<std::uint64_t>(std::clamp(recent_bytes_, kMinLeadSegments * size, max_count * size));
  segments_.forget_segments(layout.get_segment(end_));
  for (SegmentId segment = layout.get_segment(end_); segment <= layout.get_segment(end_ + lead); ++segment) {
    segments_.prepare_segment(segment);
  }
}

BulkWriter::SegmentEntries BulkWriter::prepare_segments(StreamRange range) {
  const Layout& layout = files_.get_layout();
  SegmentEntries entries;
  split_range(range, layout.get_segment_payload_size(), [&](StreamRange part) {
    entries[layout.get_segment(part.position)] = segments_.prepare_segment(layout.get_segment(part.position));
  });
  return entries;
}

BulkWriter::Reservation::~Reservation() {
  bulk_.scope_.spawn(bulk_.release_range(std::move(pin_), std::move(entries_), std::move(writer_)));
}

Task<std::unique_ptr<BulkWriter::Reservation>> BulkWriter::reserve_payload(std::uint64_t size) {
  const StreamRange range{end_, round_up(size, kBlockPayloadSize)};
  end_ += range.length;
  files_.add_appended_bytes(range.length);
  files_.add_optional_bytes(static_cast<std::int64_t>(range.length));
  auto reservation = std::make_unique<Reservation>(*this, SegmentUsage::Pin(usage_, range), prepare_segments(range));
  prepare_next_segments(range.length);
  SegmentFileMap files;
  for (const auto& [segment, entry] : reservation->entries_) {
    co_await entry->created;
    files[segment] = entry->file.file;
  }
  reservation->writer_ = std::make_shared<RecordWriter>(files_.get_layout(), StreamRange{range.position, size},
                                                        std::move(files), !files_.get_directory().is_in_memory());
  co_return reservation;
}

Task<Result<SegmentUsage::Pin>> BulkWriter::complete_payload(std::unique_ptr<Reservation> reservation,
                                                             IoClass io_class) {
  const std::shared_ptr<RecordWriter> writer = reservation->get_writer();
  FHV_TRY(co_return, writer->check_completeness());
  if (writer->has_unwritten_frames()) {
    const DiskScheduler::Permit permit = co_await scheduler_.request_permit(io_class);
    auto write_frames = [writer, size = permit.get_limits().write_bytes] { return writer->write_frames(size); };
    FHV_TRY(co_return, co_await worker_.run(std::move(write_frames), io_class));
  }
  count_written_frames(reservation->pin_.get_range().length / kFramePayloadSize);
  co_return SegmentUsage::Pin(usage_, writer->get_range());
}

// The pin lasts until the files exist and no thread writes to them, since they may be recycled afterwards.
Task<> BulkWriter::release_range(SegmentUsage::Pin pin, SegmentEntries entries, std::shared_ptr<RecordWriter> writer) {
  for (const auto& [segment, entry] : entries) co_await entry->created;
  while (writer && !writer->try_close()) co_await sleep_for(kClosePollInterval);
  files_.add_optional_bytes(-static_cast<std::int64_t>(pin.get_range().length));
  files_.add_durable_bytes(pin.get_range().length);
}

Task<> BulkWriter::write_batch(Batch batch, StreamRange range) {
  const Layout& layout = files_.get_layout();
  const SegmentUsage::Pin pin(usage_, range);
  const SegmentEntries entries = prepare_segments(range);
  const auto job = std::make_shared<WriteJob>(
      layout, StreamRange{range.position / kFramePayloadSize, range.length / kFramePayloadSize},
      std::move(batch.payloads));
  for (const auto& [segment, entry] : entries) {
    co_await entry->created;
    job->files[segment] = entry->file.file;
  }

  std::expected<std::vector<std::uint64_t>, WriteFailure> checksums;
  for (;;) {
    {
      const DiskScheduler::Permit permit = co_await scheduler_.request_permit(batch.io_class);
      const std::uint64_t size =
          files_.get_directory().is_in_memory() ? kMemoryWriteSize : permit.get_limits().write_bytes;
      auto write_frames = [job, size] { return job->write_frames(size); };
      checksums = co_await worker_.run(std::move(write_frames), batch.io_class);
    }
    if (checksums) break;
    // Only a lack of space is retried, and with the whole data, so that no lost page counts as written.
    const auto& [error_number, file, offset, length] = checksums.error();
    const Error error = file->describe_failure(error_number, "write").error();
    if (error.code != ErrorCode::no_space) terminate_process(error);
    co_await files_.recover_write_space(error, file, offset, length);
  }
  count_written_frames(job->frames.length);
  files_.add_durable_bytes(range.length);

  for (std::size_t index = 0; const Payload& payload : job->payloads) {
    const StreamRange written{range.position, get_total_size(payload.parts)};
    range.position += written.length;
    const std::uint64_t checksum = (*checksums)[index];
    if (Status status = verify_payload_checksum(payload.checksum.value_or(checksum), checksum); !status) {
      batch.results[index++].set_value(std::unexpected(std::move(status.error())));
    } else {
      batch.results[index++].set_value(SegmentUsage::Pin(usage_, written));
    }
  }
}

}  // namespace fhv::store
