#include "store/segment_files.h"

#include <fcntl.h>

#include "base/log.h"

namespace fhv::store {
namespace {

constexpr std::size_t kMaxOpenFiles = 1024;
constexpr std::size_t kMaxRecycledSegments = 64;
// Segments are freed in bursts, by checkpoints, so the recycled files must last for several ticks.
constexpr std::size_t kRecycledTickCount = 8;
// The reserve is released in steps of at least this size.
constexpr std::uint64_t kReleaseStepSize = 256 * kKiB;
// What a checkpoint writes besides the changes: the manifest, and each file's filter and parity.
constexpr std::uint64_t kCheckpointOverhead = 256 * kKiB;
// What the file system's own structures may need for an allocation.
constexpr std::uint64_t kAllocationOverhead = 32 * kKiB;
constexpr int kDeletionPauseFactor = 15;
constexpr Duration kMaxDeletionPause = 25ms;
constexpr std::uint64_t kDeletionStepSize = 4 * kMiB;
constexpr Duration kBusyCreationInterval = 5s;
constexpr std::uint64_t kAmpleSegmentCount = 1024;
constexpr Duration kSampleInterval = 100ms;
constexpr Duration kSpaceRetryInterval = 1s;
constexpr Duration kErrorLogInterval = 10s;

std::uint64_t add_trailers(std::uint64_t payload_bytes) { return payload_bytes / kFramePayloadSize * kFrameSize; }

}  // namespace

Result<std::shared_ptr<File>> SegmentFiles::open_segment(SegmentId segment) {
  if (auto file = find_open_segment(segment)) return file;
  auto file = directory_.open_segment(segment);
  if (!file && !open_files_.empty() && file.error().code == ErrorCode::busy) {
    open_files_.clear();
    file = directory_.open_segment(segment);
  }
  if (file) add_open_segment(segment, *file);
  return file;
}

std::shared_ptr<File> SegmentFiles::find_open_segment(SegmentId segment) const {
  const auto found = open_files_.find(segment);
  return found == open_files_.end() ? nullptr : found->second;
}

void SegmentFiles::add_open_segment(SegmentId segment, std::shared_ptr<File> file) {
  if (open_files_.size() >= kMaxOpenFiles && !open_files_.contains(segment)) open_files_.erase(open_files_.begin());
  open_files_.try_emplace(segment, std::move(file));
}

void SegmentFiles::adopt_segments() {
  adopted_count_ = usage_.get_segment_count() - 1;
  unused_bytes_ = static_cast<std::int64_t>(get_layout().get_segment_payload_size());
}

Task<SegmentFile> SegmentFiles::create_segment(SegmentId segment) {
  usage_.add_segment(segment);
  unused_bytes_ += static_cast<std::int64_t>(get_layout().get_segment_payload_size());
  ++created_count_;
  // On a tmpfs, allocation takes memory, and saves time only for a stream that fills its segments quickly.
  const bool is_busy = get_time() < std::exchange(creation_times_.at(segment < kFirstBulkSegment ? 0 : 1), get_time()) +
                                        kBusyCreationInterval;
  // On a disk it keeps a segment contiguous, but many stores that share one would fill it with empty segments.
  const bool is_contended = get_sample().capacity_bytes < directory_.get_file_system_size() / 2 &&
                            get_available_bytes() < kAmpleSegmentCount * get_layout().segment_size;
  const bool needs_allocation = is_busy || !(directory_.is_in_memory() || is_contended);
  for (;;) {
    std::optional<SegmentId> recycled;
    if (auto& candidates = recycled_.empty() ? pending_deletions_ : recycled_; !candidates.empty()) {
      recycled = candidates.back();
      candidates.pop_back();
    }
    auto create_file = [this, segment, recycled, should_allocate = needs_allocation && has_spare_space()] {
      return directory_.create_segment(segment, recycled, should_allocate);
    };
    const bool is_urgent = segment < kFirstBulkSegment || !has_spare_space();
    auto file = co_await worker_.run(create_file, is_urgent ? IoClass::tenant : IoClass::drain);
    if (file || file.error().code != ErrorCode::no_space) co_return require_success(std::move(file));
    const ScopedAmount suspension = reserve_.suspend_growth();
    co_await release_reserve(file.error(), kReleaseStepSize, get_sample().get_startup_bytes());
  }
}

void SegmentFiles::retire_segments(const std::vector<SegmentId>& segments) {
  retired_count_ += segments.size();
  recycle_segments(segments);
}

void SegmentFiles::recycle_segments(const std::vector<SegmentId>& segments) {
  for (const SegmentId segment : segments) {
    open_files_.erase(segment);
    (recycled_.size() < max_recycled_count_ && has_spare_space() ? recycled_ : pending_deletions_).push_back(segment);
  }
  if (deletion_scope_.is_empty()) deletion_scope_.spawn(run_deletions());
}

void SegmentFiles::trim_recycled_segments(bool is_idle) {
  const std::size_t decayed_count = max_recycled_count_ * (kRecycledTickCount - 1) / kRecycledTickCount;
  const std::size_t needed_count = std::max(kRecycledTickCount * created_count_, decayed_count);
  max_recycled_count_ = is_idle ? 0 : std::clamp<std::size_t>(needed_count, 1, kMaxRecycledSegments);
  created_count_ = 0;
  recycle_segments(std::exchange(recycled_, {}));
}

// On a file system that is mounted with `discard`, freeing blocks occupies the device, and the log waits for that. So
// unless space is short, a file is freed in steps, which are paced by their duration.
Task<> SegmentFiles::run_deletions() {
  while (!pending_deletions_.empty()) {
    const SegmentId segment = pending_deletions_.back();
    pending_deletions_.pop_back();
    for (std::uint64_t size = get_layout().segment_size; size > 0;) {
      size = has_spare_space() ? subtract_saturating(size, kDeletionStepSize) : 0;
      const Instant start = get_time();
      const Status status =
          co_await worker_.run([this, segment, size] { return directory_.shrink_segment(segment, size); },
                               has_spare_space() ? IoClass::collection : IoClass::tenant);
      if (!status) log_message(LogLevel::warning, "cannot free a segment: {}", status.error().message);
      next_sample_time_ = {};
      const Duration pause = std::min(kDeletionPauseFactor * (get_time() - start), kMaxDeletionPause);
      if (reserve_.get_size() < get_sample().get_base_reserve_size()) co_await restore_reserve();
      if (has_spare_space()) co_await sleep_for(pause);
    }
  }
}

Task<> SegmentFiles::punch_range(StreamRange range) {
  const FrameIndex first = round_up(range.position, kBlockPayloadSize) / kFramePayloadSize;
  const FrameIndex end = (range.position + range.length) / kBlockPayloadSize * kBlockPayloadSize / kFramePayloadSize;
  if (first >= end) co_return;
  const Status status = co_await worker_.run([this, first, end] {
    const Layout& layout = get_layout();
    return directory_.punch_segment(first / layout.get_segment_frame_count(), layout.get_file_offset(first),
                                    (end - first) * kFrameSize);
  });
  if (!status) log_message(LogLevel::warning, "cannot free a part of the log: {}", status.error().message);
}

void SegmentFiles::add_appended_bytes(std::uint64_t byte_count) {
  unused_bytes_ -= static_cast<std::int64_t>(byte_count);
  appended_bytes_ += byte_count;
  unwritten_bytes_ += byte_count;
  written_since_sample_ += byte_count;
}

void SegmentFiles::set_buffered_bytes(std::uint64_t byte_count) {
  buffered_bytes_ = byte_count;
  const std::uint64_t size = std::bit_floor(2 * (buffered_bytes_ + unwritten_bytes_ - optional_bytes_) / kMiB) * kMiB;
  if (size <= extra_reserve_size_) return;
  extra_reserve_size_ = size;
  reserve_scope_.spawn(restore_reserve());
}

bool SegmentFiles::has_spare_space() {
  const SpaceSample sample = get_sample();
  return get_available_bytes() > 2 * sample.get_working_bytes() + kMinReserveSize;
}

Task<> SegmentFiles::recover_write_space(Error error, std::shared_ptr<File> file, std::uint64_t offset,
                                         std::uint64_t length) {
  const ScopedAmount suspension = reserve_.suspend_growth();
  length = std::min(std::max(length, kReleaseStepSize), get_layout().segment_size - offset);
  if (!co_await release_reserve(std::move(error), length + kAllocationOverhead, get_sample().get_startup_bytes())) {
    co_return;
  }
  // If this fails, so does the repeated write, which then releases more.
  co_await worker_.run([file, offset, length] {
    return ::fallocate(file->get_descriptor(), 0, static_cast<off_t>(offset), static_cast<off_t>(length));
  });
  next_sample_time_ = {};
}

Task<> SegmentFiles::recover_checkpoint_space(Error error) {
  co_await release_reserve(std::move(error), round_up(buffered_bytes_ + kCheckpointOverhead, kBlockSize), 0);
}

Task<bool> SegmentFiles::prepare_checkpoint_space() {
  next_sample_time_ = {};
  const std::uint64_t missing_bytes = subtract_saturating(buffered_bytes_ + kCheckpointOverhead, get_available_bytes());
  if (missing_bytes > 0) co_await reserve_.release(round_up(missing_bytes, kBlockSize), 0);
  co_return missing_bytes > 0;
}

Task<bool> SegmentFiles::release_reserve(Error error, std::uint64_t byte_count, std::uint64_t min_size) {
  if (get_time() >= next_error_time_) {
    next_error_time_ = get_time() + kErrorLogInterval;
    log_message(LogLevel::error, "the file system is full; retrying with a reserve of {} bytes: {}",
                reserve_.get_size(), error.message);
  }
  next_sample_time_ = {};
  trim_recycled_segments(/*is_idle=*/true);
  const bool has_released = co_await reserve_.release(byte_count, round_up(min_size, kBlockSize));
  next_sample_time_ = {};
  if (!has_released) co_await sleep_for(kSpaceRetryInterval);
  co_return has_released;
}

Task<> SegmentFiles::restore_reserve(bool is_idle) {
  const SpaceSample sample = get_sample();
  const std::uint64_t old_size = reserve_.get_size();
  // What the reserve gives up on a full file system may never return.
  const bool may_shrink = is_idle && has_spare_space();
  if (may_shrink) extra_reserve_size_ = 0;
  const std::uint64_t size =
      std::min(sample.get_base_reserve_size() + extra_reserve_size_, sample.get_max_reserve_size() / kMiB * kMiB);
  if (size == old_size || (size < old_size && !may_shrink)) co_return;
  co_await reserve_.restore(size);
  next_sample_time_ = {};
}

SpaceSample SegmentFiles::get_sample() {
  refresh_capacity();
  const std::uint64_t limit = capacity_bytes_ != 0 ? capacity_bytes_ : UINT64_MAX;
  return {.segment_size = get_layout().segment_size,
          .capacity_bytes = std::min(estimated_capacity_, limit),
          .min_capacity_bytes = std::min(min_capacity_, limit),
          .unwritten_bytes = sampled_unwritten_bytes_,
          .segment_bytes = get_segment_bytes(),
          .live_bytes = add_trailers(usage_.get_live_bytes()),
          .index_bytes = index_bytes_,
          .buffered_bytes = buffered_bytes_,
          .relocated_bytes = relocated_bytes_,
          .deferred_bytes = add_trailers(usage_.get_deferred_bytes())};
}

std::uint64_t SegmentFiles::get_segment_bytes() const {
  const std::uint64_t payload_size = get_layout().get_segment_payload_size();
  return add_trailers(adopted_count_ * payload_size + appended_bytes_ - retired_count_ * payload_size);
}

std::uint64_t SegmentFiles::get_available_bytes() {
  refresh_capacity();
  return subtract_saturating(sampled_available_bytes_, sampled_unwritten_bytes_ + written_since_sample_);
}

// The file system may or may not have allocated the unwritten bytes, the rest of the open segments, and a segment that
// is being deleted. The estimate changes only if it is outside that range, so the store's own writes do not move it.
void SegmentFiles::refresh_capacity() {
  const Instant now = get_recent_time();
  if (now < next_sample_time_ || (reserve_.is_resizing() && estimated_capacity_ != 0)) return;
  next_sample_time_ = now + kSampleInterval;
  sampled_available_bytes_ = directory_.get_available_bytes();
  sampled_unwritten_bytes_ = add_trailers(unwritten_bytes_);
  written_since_sample_ = 0;
  const std::uint64_t segment_size = get_layout().segment_size;
  const std::uint64_t total = get_segment_bytes() + index_bytes_ + reserve_.get_size() + sampled_available_bytes_ +
                              (recycled_.size() + pending_deletions_.size()) * segment_size;
  min_capacity_ = subtract_saturating(total, sampled_unwritten_bytes_);
  const std::uint64_t max_capacity =
      total + add_trailers(std::max<std::int64_t>(unused_bytes_, 0)) + (deletion_scope_.is_empty() ? 0 : segment_size);
  estimated_capacity_ = std::clamp(estimated_capacity_, min_capacity_, max_capacity);
}

}  // namespace fhv::store
