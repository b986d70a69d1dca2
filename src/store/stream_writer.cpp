#include "store/stream_writer.h"

#include <sys/mman.h>

#include <atomic>

#include "base/metrics.h"
#include "io/disk_queue.h"

namespace fhv::store {
namespace {

constexpr std::uint64_t kBufferSize = kMinSegmentSize;
constexpr std::uint64_t kBufferFrames = kBufferSize / kFrameSize;
constexpr std::uint64_t kHugePageSize = 2 * kMiB;
constexpr std::size_t kMaxFreeBuffers = 128;
// A batch of this size is written without waiting for a sync or for a small write to complete.
constexpr std::uint64_t kLargeBatchSize = kMiB;
constexpr std::uint64_t kMaxWriteFrames = 4 * kMiB / kFrameSize;
constexpr std::size_t kMaxSmallWritesInFlight = 2;
// Behind a larger write, a small one waits for no more than half of this size.
constexpr std::uint64_t kMaxAwaitedWriteSize = 256 * kKiB;
constexpr std::size_t kMaxLargeWritesInFlight = 8;
// The next segment file is created this many writes before it is needed.
constexpr std::uint64_t kWritesPerCreation = 64;

// Prewriting doubles the bytes written, and saves the file system's metadata update, which is about 8 KiB and two more
// requests. Above that size it pays only for a stream whose throughput is limited by the latency of its writes.
constexpr std::uint64_t kMaxPrewrittenWriteSize = 16 * kKiB;
constexpr std::uint64_t kMaxBusyPrewrittenWriteSize = 56 * kKiB;
constexpr Duration kBusyWriteInterval = 1ms;
constexpr std::uint64_t kWritesBeforePrewrite = 32;
// A log write can wait for a whole prewrite, so a stream of small writes has small ones.
constexpr std::uint64_t kWritesPerPrewrite = 24;
constexpr std::uint64_t kMinPrewriteFrames = 128 * kKiB / kFrameSize;
constexpr std::uint64_t kMaxPrewriteFrames = kMiB / kFrameSize;
constexpr std::uint64_t kMaxPrewriteWindowFrames = 4 * kMaxPrewriteFrames;

Bytes allocate_buffer() { return Bytes::allocate(kBufferSize, kBlockSize); }

// The kernel pins a huge page for direct I/O in one step instead of 512. Only a busy stream is worth that much memory.
std::vector<Bytes> allocate_buffers(bool is_busy) {
  if (!is_busy) return {allocate_buffer()};
  const Bytes page = Bytes::allocate(kHugePageSize, kHugePageSize);
  ::madvise(page.mutable_data(), page.size(), MADV_HUGEPAGE);
  std::vector<Bytes> buffers;
  for (std::size_t offset = 0; offset < page.size(); offset += kBufferSize)
    buffers.push_back(page.slice(offset, kBufferSize));
  return buffers;
}

Bytes allocate_zero_buffer() {
  Bytes buffer = allocate_buffer();
  std::fill_n(buffer.mutable_data(), buffer.size(), 0);
  return buffer;
}

}  // namespace

StreamWriter::StreamWriter(SegmentFiles& files, DiskScheduler& scheduler, Options options)
    : files_(files),
      layout_(files.get_layout()),
      scheduler_(scheduler),
      end_(layout_.get_segment_start(options.first_segment)),
      submitted_end_(end_ / kFramePayloadSize),
      durable_end_(submitted_end_),
      segments_(files) {
  files_.adopt_segments();
  segments_.adopt_segment(options.first_segment, std::move(options.first_file));
  scope_.spawn(run_flusher());
}

char* StreamWriter::get_frame(FrameIndex frame) {
  const std::size_t index = frame / kBufferFrames - durable_end_ / kBufferFrames;
  if (index == buffers_.size()) {
    if (free_buffers_.empty())
      free_buffers_ = allocate_buffers(/*is_busy=*/buffers_.size() * kBufferSize >= kLargeBatchSize);
    buffers_.push_back(std::move(free_buffers_.back()));
    free_buffers_.pop_back();
  }
  return buffers_[index].mutable_data() + frame % kBufferFrames * kFrameSize;
}

// Only the disk reads the buffers, so non-temporal stores fill them without first loading each cache line.
void StreamWriter::finish_frame(FrameIndex index) {
  using Vector [[gnu::vector_size(16), gnu::may_alias]] = std::uint64_t;
  layout_.seal_frame(open_frame_.data(), index, durable_end_);
  const auto* source = reinterpret_cast<const Vector*>(open_frame_.data());
  auto* destination = reinterpret_cast<Vector*>(get_frame(index));
  for (std::size_t offset = 0; offset < kFrameSize / sizeof(Vector); ++offset) {
    __builtin_nontemporal_store(source[offset], destination + offset);
  }
}

void StreamWriter::append(std::string_view data) {
  split_range({end_, data.size()}, kFramePayloadSize, [&](StreamRange part) {
    const std::uint64_t offset = part.position % kFramePayloadSize;
    std::memcpy(open_frame_.data() + offset, data.data() + (part.position - end_), part.length);
    if (offset + part.length == kFramePayloadSize) finish_frame(part.position / kFramePayloadSize);
  });
  end_ += data.size();
  files_.add_appended_bytes(data.size());
  if (get_unsubmitted_size() >= kLargeBatchSize) state_changed_.notify_all();
}

Future<Done> StreamWriter::sync() {
  if (end_ == get_durable_end()) {
    report_sync(end_);
    return Future<Done>::make_ready({});
  }
  // Callers share a future if the same write completes their syncs.
  const bool can_share =
      !syncs_.empty() && (syncs_.back().end == end_ || syncs_.back().end > submitted_end_ * kFramePayloadSize);
  if (!can_share) syncs_.push_back({.start_time = get_time()});
  syncs_.back().end = end_;
  state_changed_.notify_all();
  return syncs_.back().completed;
}

void StreamWriter::report_sync(Position end) const {
  if (sync_observer_) sync_observer_(round_up(end, kBlockPayloadSize));
}

void StreamWriter::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) && !is_paused) state_changed_.notify_all();
}

bool StreamWriter::can_start_write() const {
  if (is_paused_) return false;
  if (get_unsubmitted_size() >= kLargeBatchSize) return writes_.size() < kMaxLargeWritesInFlight;
  const bool is_awaited = !syncs_.empty() && syncs_.back().end > submitted_end_ * kFramePayloadSize;
  // A much smaller write than the one in flight would take the last slot from the requests that are about to arrive.
  const std::uint64_t in_flight_size = (submitted_end_ - durable_end_) * kFramePayloadSize;
  return is_awaited && writes_.size() < kMaxSmallWritesInFlight &&
         round_up(get_unsubmitted_size(), kBlockPayloadSize) * 2 >= std::min(in_flight_size, kMaxAwaitedWriteSize);
}

Task<> StreamWriter::run_flusher() {
  for (;;) {
    if (!can_start_write()) {
      co_await state_changed_.wait();
    } else {
      co_await defer_until_idle();
      submit_writes();
    }
  }
}

void StreamWriter::submit_writes() {
  static constexpr std::array<char, kBlockPayloadSize> kPadding{};
  append({kPadding.data(), round_up(end_, kBlockPayloadSize) - end_});
  std::atomic_thread_fence(std::memory_order_seq_cst);  // Completes the non-temporal stores.
  const StreamRange batch{submitted_end_, end_ / kFramePayloadSize - submitted_end_};
  submitted_end_ += batch.length;
  split_range(batch, std::min(kMaxWriteFrames, layout_.get_segment_frame_count()), [&](StreamRange frames) {
    ByteChain chain;
    split_range(frames, kBufferFrames, [&](StreamRange part) {
      const Bytes& buffer = buffers_[part.position / kBufferFrames - durable_end_ / kBufferFrames];
      chain.push_back(buffer.slice(part.position % kBufferFrames * kFrameSize, part.length * kFrameSize));
    });
    scope_.spawn(
        write_batch(frames, std::move(chain), writes_.emplace_back(PendingWrite{frames.position + frames.length})));
  });
  const Instant now = get_time();
  const Duration interval = std::min(now - std::exchange(last_write_time_, now), 16 * kBusyWriteInterval);
  mean_write_interval_ = (63 * mean_write_interval_ + interval) / 64;
  ++write_count_;
  mean_write_size_ = (15 * mean_write_size_ + batch.length * kFrameSize) / 16;
  // A burst can start at any time, so a disk that can afford it always has the longest lead.
  const bool is_spacious = layout_.segment_size == kMaxSegmentSize && files_.has_spare_space();
  const std::uint64_t max_lead = layout_.segment_size * 3 / 4;
  const std::uint64_t lead =
      is_spacious ? max_lead : std::clamp(kWritesPerCreation * mean_write_size_, layout_.segment_size / 8, max_lead);
  segments_.prepare_segment(layout_.get_segment(end_ + lead));
}

Task<> StreamWriter::write_batch(StreamRange frames, ByteChain chain, PendingWrite& write) {
  while (prewrite_start_ && write.end > *prewrite_start_) co_await prewrite_completed_.wait();
  const Instant start_time = get_time();
  co_await write_frames(frames.position, std::move(chain));
  scheduler_.record_tenant_latency(DiskScheduler::RequestKind::write, start_time);
  write.is_complete = true;
  complete_writes();
  start_prewrite();  // The disk is idle while the replies and the next requests travel.
}

Task<> StreamWriter::write_frames(FrameIndex first, ByteChain chain) {
  static Metric& written_bytes =
      get_metric(MetricType::counter, "fhv_store_written_bytes_total", "Bytes written to segment files.");
  const auto segment = segments_.prepare_segment(first / layout_.get_segment_frame_count());
  co_await segment->created;
  const File& file = *segment->file.file;
  chain.front() = attach_file(std::move(chain.front()), segment->file.file);
  const auto size = static_cast<std::int64_t>(get_total_size(chain));
  written_bytes += size;
  for (;;) {
    const std::uint64_t offset = layout_.get_file_offset(first);
    std::int64_t result = 0;
    if (files_.get_directory().prefers_blocking_io(size)) {
      co_await defer_until_idle();  // The pass's messages are sent first, and the caller sees no completion yet.
      DiskOperation write{DiskOperation::Kind::write, file.get_descriptor(), offset, RWF_DSYNC};
      for (const Bytes& part : chain) write.vectors.push_back({part.mutable_data(), part.size()});
      result = write.execute_blocking();
    } else {
      result = co_await EventLoop::get_current().write_file(file.get_descriptor(), offset, chain, /*is_durable=*/true);
    }
    if (result == size) co_return;
    // Only a lack of space is retried, and with the whole data, so that no lost page counts as written.
    const Error error = file.describe_failure(static_cast<int>(-result), "write").error();
    if (error.code != ErrorCode::no_space) terminate_process(error);
    co_await files_.recover_write_space(error, segment->file.file, offset, size);
  }
}

void StreamWriter::complete_writes() {
  for (; !writes_.empty() && writes_.front().is_complete; writes_.pop_front()) {
    for (auto count = writes_.front().end / kBufferFrames - durable_end_ / kBufferFrames; count > 0; --count) {
      if (free_buffers_.size() < kMaxFreeBuffers) free_buffers_.push_back(std::move(buffers_.front()));
      buffers_.pop_front();
    }
    files_.add_durable_bytes((writes_.front().end - durable_end_) * kFramePayloadSize);
    durable_end_ = writes_.front().end;
  }
  for (; !syncs_.empty() && syncs_.front().end <= get_durable_end(); syncs_.pop_front()) {
    report_sync(syncs_.front().end);
    syncs_.front().completed.set_value({});
  }
  segments_.forget_segments(layout_.get_segment(get_durable_end()));
  state_changed_.notify_all();
}

// Keeps a window of written blocks ahead of the end. The window grows with the use, so an idle node stays small.
void StreamWriter::start_prewrite() {
  const bool is_busy = mean_write_interval_ < kBusyWriteInterval;
  if (files_.get_directory().is_in_memory() || prewrite_start_ || write_count_ < kWritesBeforePrewrite ||
      mean_write_size_ > (is_busy ? kMaxBusyPrewrittenWriteSize : kMaxPrewrittenWriteSize)) {
    return;
  }
  const std::uint64_t window = std::min(write_count_ * (kBlockSize / kFrameSize), kMaxPrewriteWindowFrames);
  if (prewritten_end_ >= submitted_end_ + window || !files_.has_spare_space()) return;
  // The distance from the end keeps the next few writes from waiting for the zeros.
  const FrameIndex start = prewritten_end_ > submitted_end_ + window / 4
                               ? prewritten_end_
                               : round_up(std::max(prewritten_end_, submitted_end_ + window / 4), kMinPrewriteFrames);
  const std::uint64_t unit =
      std::clamp(std::bit_floor(kWritesPerPrewrite * mean_write_size_ / kFrameSize), kMinPrewriteFrames,
                 std::min(kMaxPrewriteFrames, layout_.get_segment_frame_count()));
  prewrite_start_ = start;
  prewritten_end_ = round_up(start + 1, unit);
  scope_.spawn(prewrite({start, prewritten_end_ - start}));
}

Task<> StreamWriter::prewrite(StreamRange frames) {
  static const Bytes zeros = allocate_zero_buffer();
  const auto segment = segments_.prepare_segment(frames.position / layout_.get_segment_frame_count());
  co_await segment->created;
  if (!segment->file.is_prewritten) {
    ByteChain chain;
    split_range(frames, kBufferFrames,
                [&](StreamRange part) { chain.push_back(zeros.slice(0, part.length * kFrameSize)); });
    co_await write_frames(frames.position, std::move(chain));
  }
  prewrite_start_.reset();
  prewrite_completed_.notify_all();
}

}  // namespace fhv::store
