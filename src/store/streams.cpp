#include "store/streams.h"

#include "base/metrics.h"
#include "base/try.h"
#include "io/disk_error.h"
#include "io/disk_queue.h"
#include "store/frame_payload_reader.h"
#include "store/packed_changes.h"

namespace fhv::store {
namespace {

// The limits of one read on the event loop.
constexpr std::size_t kMaxRequestCount = 32;
constexpr std::uint64_t kMaxMergedSize = kMiB;

// A disk that takes this long to fail a read has made its own retries.
constexpr Duration kMaxRetryTime = 1s;

}  // namespace

bool Streams::is_sealed(SegmentId segment) const {
  const Position end = segment < kFirstBulkSegment ? log_.get_durable_end() : bulk_.get_end();
  return segment < files_.get_layout().get_segment(end);
}

std::vector<SegmentUsage::Pin> Streams::pin_segments(std::span<const ReadPiece> sorted_pieces) {
  const Layout& layout = files_.get_layout();
  std::vector<SegmentUsage::Pin> pins;
  for (Position pinned_end = 0; const ReadPiece& piece : sorted_pieces) {
    if (piece.range.position < pinned_end) continue;
    pins.emplace_back(usage_, piece.range);
    pinned_end = layout.get_segment_start(layout.get_segment(piece.range.position) + 1);
  }
  return pins;
}

bool Streams::has_unwritten_piece(std::span<const ReadPiece> pieces) const {
  return std::ranges::any_of(pieces, [this](const ReadPiece& piece) {
    const Position end = piece.range.position + piece.range.length;
    return end > log_.get_durable_end() && end <= log_.get_end();
  });
}

bool Streams::has_slow_failure(std::span<const ReadPiece> sorted_pieces) const {
  while (media_errors_.has_slow_failures() && !sorted_pieces.empty()) {
    // The largest requests that a background job makes.
    const ReadRequest request =
        ReadRequest::select_prefix(sorted_pieces, files_.get_directory(), kMaxSegmentSize, kBlockSize);
    if (media_errors_.covers_slow_failure(request)) return true;
    sorted_pieces = sorted_pieces.subspan(request.pieces.size());
  }
  return false;
}

Task<Result<Bytes>> Streams::read_pieces(std::vector<ReadPiece> pieces, Bytes output, ErrorCode media_error_code) {
  if (pieces.empty()) co_return output;
  pieces = sort_pieces(pieces, files_.get_layout());
  const std::vector<SegmentUsage::Pin> pins = pin_segments(pieces);
  if (has_unwritten_piece(pieces)) co_await log_.sync();
  const Instant start_time = get_time();
  Result<Bytes> result = co_await read_written_pieces(pieces, std::move(output), kMaxMergedSize, {media_error_code});
  scheduler_.record_tenant_latency(DiskScheduler::RequestKind::read, start_time);
  co_return result;
}

template <typename Job, typename T>
Task<T> Streams::run_read_job(std::span<const SegmentUsage::Pin> pins, IoClass io_class, Job job) {
  const DiskScheduler::Permit permit = co_await scheduler_.request_permit(io_class);
  SegmentFileMap files;
  for (const SegmentUsage::Pin& pin : pins) {
    const SegmentId segment = files_.get_layout().get_segment(pin.get_range().position);
    files.emplace_hint(files.end(), segment, files_.find_open_segment(segment));
  }
  auto run = [job = std::move(job), files = std::move(files), limits = permit.get_limits()]() mutable {
    T value = job(files, limits);
    return std::pair(std::move(value), std::move(files));
  };
  auto [result, opened_files] = co_await worker_.run(std::move(run), io_class);
  for (auto& [segment, file] : opened_files) {
    if (file) files_.add_open_segment(segment, std::move(file));
  }
  co_return std::move(result);
}

Task<Result<Payload>> Streams::read_payload(std::vector<ReadPiece> pieces, std::uint64_t size, IoClass io_class) {
  if (pieces.empty()) co_return Payload{{}, compute_payload_checksum({})};
  pieces = sort_pieces(pieces, files_.get_layout());
  const std::vector<SegmentUsage::Pin> pins = pin_segments(pieces);
  if (has_unwritten_piece(pieces)) co_await log_.sync();

  auto read_in_thread = [&directory = files_.get_directory(), pieces, size](SegmentFileMap& files,
                                                                            const DiskScheduler::Limits& limits) {
    // A large allocation takes a lock that a preempted thread can hold, so the event loop does not make it.
    const Bytes output = Bytes::allocate(size);
    const auto unpack = [&](const ReadRequest& request, const Bytes& frames) {
      return !request.unpack_frames(frames.view(), directory.get_layout(), output.mutable_data());
    };
    const bool is_intact = read_sorted_pieces(pieces, directory, files, limits, unpack);
    return Payload{{output}, is_intact ? std::optional(compute_payload_checksum({&output, 1})) : std::nullopt};
  };
  Payload payload;
  if (has_slow_failure(pieces)) {
    payload.parts.push_back(Bytes::allocate(size));
  } else {
    payload = co_await run_read_job(pins, io_class, std::move(read_in_thread));
  }
  if (payload.checksum) co_return payload;
  // The event loop's reader tells damage from a transient error or a lack of descriptors.
  constexpr ErrorPolicy kPolicy{.locates_slow_frames = true};
  FHV_TRY(co_return, co_await read_written_pieces(pieces, payload.parts.front(), kMaxMergedSize, kPolicy));
  payload.checksum = compute_payload_checksum(payload.parts);
  co_return payload;
}

Task<std::shared_ptr<const PayloadReader>> Streams::open_reader(std::vector<ReadPiece> pieces, std::uint64_t size,
                                                                IoClass io_class) {
  const Directory& directory = files_.get_directory();
  const auto reader = std::make_shared<FramePayloadReader>(directory, size);
  if (directory.is_in_memory()) {
    pieces = join_pieces(pieces, directory.get_layout());
    std::vector<SegmentUsage::Pin> pins;
    if (has_unwritten_piece(pieces)) {
      pins = pin_segments(sort_pieces(pieces, directory.get_layout()));
      co_await log_.sync();
    }
    for (const ReadPiece& piece : pieces) {
      if (auto file = files_.open_segment(directory.get_layout().get_segment(piece.range.position)))
        reader->add_piece(piece, std::move(*file));
    }
  } else if (!pieces.empty()) {
    // The pull window would take a disk's latency for a queue, and the scheduler must see the requests.
    pieces = sort_pieces(pieces, directory.get_layout());
    const std::vector<SegmentUsage::Pin> pins = pin_segments(pieces);
    if (has_unwritten_piece(pieces)) co_await log_.sync();
    auto load_frames = [&directory, pieces, reader](SegmentFileMap& files, const DiskScheduler::Limits& limits) {
      std::ignore = read_sorted_pieces(pieces, directory, files, limits, [&](const auto& request, const Bytes& frames) {
        reader->add_frames(request, frames);
        return true;
      });
      reader->sort_pieces();
      return Done{};
    };
    if (!has_slow_failure(pieces)) co_await run_read_job(pins, io_class, std::move(load_frames));
  }
  co_return reader;
}

Task<Result<Bytes>> Streams::read_written_pieces(std::span<const ReadPiece> sorted_pieces, Bytes output,
                                                 std::uint64_t merged_size, ErrorPolicy policy) {
  const bool is_blocking = files_.get_directory().prefers_blocking_io(output.size());
  std::vector<DiskRead> reads;
  for (std::size_t finished_count = 0; !sorted_pieces.empty() || finished_count < reads.size(); ++finished_count) {
    while (!sorted_pieces.empty() && reads.size() - finished_count < kMaxRequestCount) {
      Result<DiskRead> read =
          start_read(ReadRequest::select_prefix(sorted_pieces, files_.get_directory(), merged_size), is_blocking);
      if (!read) co_return std::unexpected(read.error());
      sorted_pieces = sorted_pieces.subspan(read->request.pieces.size());
      reads.push_back(std::move(*read));
    }
    DiskRead read = std::move(reads[finished_count]);
    const Instant wait_start_time = get_recent_time();
    co_await read.result;
    if (has_media_error(read)) {
      read.duration = get_time() - wait_start_time;
      FHV_TRY(co_return, co_await retry_read(read, output, policy));
    } else {
      FHV_TRY(co_return, finish_read(read, output, policy.media_error_code));
    }
  }
  co_return output;
}

Task<Result<Streams::DiskRead>> Streams::run_read(ReadRequest request) {
  const Instant start_time = get_time();
  FHV_TRY_VALUE(co_return, read, start_read(request));
  co_await read.result;
  read.duration = get_time() - start_time;
  co_return read;
}

bool Streams::has_media_error(const DiskRead& read) {
  const std::int64_t size = read.result.get_value();
  return size < 0 && classify_disk_error(static_cast<int>(-size)) == DiskErrorKind::media;
}

Task<Status> Streams::retry_read(DiskRead read, Bytes output, ErrorPolicy policy) {
  const ReadRequest request = read.request;
  // The bad sector can lie between two pieces.
  if (request.pieces.size() > 1) {
    FHV_TRY(co_return, co_await read_written_pieces(request.pieces, output, /*merged_size=*/0, policy));
    co_return Status();
  }
  if (read.kind == DiskRead::Kind::skipped) co_return finish_read(read, output, policy.media_error_code);
  const Instant deadline = get_time() + kMaxRetryTime - read.duration;
  Duration shortest_duration = read.duration;
  // A search for the bad sectors reads each bad block many times, and would wait for the retries each time.
  const bool is_known = media_errors_.covers_failure(request);
  for (const Duration delay : kReadRetryDelays) {
    if (!has_media_error(read) || is_known || get_time() >= deadline) break;
    co_await sleep_for(delay);
    FHV_TRY_VALUE(co_return, repeated, co_await run_read(request));
    read = std::move(repeated);
    shortest_duration = std::min(shortest_duration, read.duration);
  }
  if (read.kind == DiskRead::Kind::failed_open) {
    media_errors_.record_failed_open(request.segment, shortest_duration);
  } else if (read.kind == DiskRead::Kind::read && has_media_error(read)) {
    if (!is_known) media_errors_.record_failed_read(request);
    if (policy.locates_slow_frames && shortest_duration >= kSlowErrorDuration) {
      FHV_TRY_VALUE(co_return, has_failed, co_await locate_slow_frames(request));
      if (!has_failed) {
        FHV_TRY_VALUE(co_return, repeated, co_await run_read(request));
        read = std::move(repeated);
      }
    }
  }
  co_return finish_read(read, output, policy.media_error_code);
}

// One step at a time, since a disk that executes one command at a time delays the log by each failure in its queue.
Task<Result<bool>> Streams::locate_slow_frames(ReadRequest request) {
  const FrameIndex end = request.first_frame + request.size / kFrameSize;
  request.size = std::max(files_.get_directory().get_read_alignment(), kFrameSize);
  bool has_failed = false;
  for (; request.first_frame < end; request.first_frame += request.size / kFrameSize) {
    if (has_failed && request.first_frame * kFrameSize % kBlockSize == 0) break;
    FHV_TRY_VALUE(co_return, read, co_await run_read(request));
    if (!has_media_error(read)) continue;
    has_failed = true;
    if (read.kind == DiskRead::Kind::read) media_errors_.record_slow_frame(request.first_frame, read.duration);
  }
  co_return has_failed;
}

Result<Streams::DiskRead> Streams::start_read(const ReadRequest& request, bool is_blocking) {
  const auto make_failed_read = [&](DiskRead::Kind kind) {
    return DiskRead{request, {}, Future<std::int64_t>::make_ready(-EIO), {}, kind};
  };
  if (media_errors_.covers_slow_failure(request)) return make_failed_read(DiskRead::Kind::skipped);
  const auto file = files_.open_segment(request.segment);
  if (is_corrupt(file)) return make_failed_read(DiskRead::Kind::failed_open);
  if (!file) {
    const bool is_missing = file.error().code == ErrorCode::not_found;
    return make_error(is_missing ? ErrorCode::corrupt : file.error().code, "{}", file.error().message);
  }
  media_errors_.forget_failed_open(request.segment);
  const Bytes buffer = attach_file(Bytes::allocate(request.size, kBlockSize), *file);
  const std::uint64_t offset = files_.get_layout().get_file_offset(request.first_frame);
  if (is_blocking) {
    DiskOperation read{DiskOperation::Kind::read, (*file)->get_descriptor(), offset};
    read.vectors = {{buffer.mutable_data(), buffer.size()}};
    return DiskRead{request, buffer, Future<std::int64_t>::make_ready(read.execute_blocking())};
  }
  return DiskRead{request, buffer, EventLoop::get_current().read_file((*file)->get_descriptor(), offset, buffer)};
}

Status Streams::finish_read(const DiskRead& read, const Bytes& output, ErrorCode media_error_code) const {
  const Layout& layout = files_.get_layout();
  const std::int64_t size = read.result.get_value();
  if (size < 0 && !has_media_error(read)) return make_system_error(static_cast<int>(-size), "read segment");
  const std::optional<FrameIndex> damaged_frame = read.request.unpack_frames(
      read.buffer.view().substr(0, std::max<std::int64_t>(size, 0)), layout, output.mutable_data());
  if (!damaged_frame) return {};
  ++get_metric(MetricType::counter, "fhv_store_corrupt_reads_total", "Segment reads that failed verification.");
  return make_error(size < 0 ? media_error_code : ErrorCode::corrupt, "{} at offset {} of {}",
                    size < 0 ? std::generic_category().message(static_cast<int>(-size)) : "checksum mismatch",
                    layout.get_file_offset(*damaged_frame),
                    resolve_descriptor_paths(files_.get_directory().get_segment_path(read.request.segment)));
}

}  // namespace fhv::store
