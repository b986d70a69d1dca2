#include "store/segment_files.h"

#include "base/log.h"

namespace fhv::store {
namespace {

constexpr std::size_t kMaxOpenFiles = 1024;
constexpr std::size_t kMaxRecycledSegments = 64;
// Segments are freed in bursts, by checkpoints, so the recycled files must last for several ticks.
constexpr std::size_t kRecycledTickCount = 8;
// Covers the next segment of each stream, and the log and relocations that lead to a deletion.
constexpr std::uint64_t kReservedSegments = 4;
constexpr std::uint64_t kReservedIndexBytes = 4 * kMiB;
// The reserve file grows with the content, up to what a full checkpoint needs.
constexpr std::uint64_t kMinReserveFileSize = 4 * kMiB;
constexpr std::uint64_t kMaxReserveFileSize = 128 * kMiB;
constexpr int kDeletionPauseFactor = 15;
constexpr Duration kMaxDeletionPause = 25ms;
constexpr std::uint64_t kDeletionStepSize = 4 * kMiB;
constexpr Duration kSampleInterval = 100ms;
constexpr Duration kSpaceRecoveryInterval = 1s;

std::uint64_t subtract_saturating(std::uint64_t left, std::uint64_t right) { return left - std::min(left, right); }

}  // namespace

Result<std::shared_ptr<File>> SegmentFiles::open_segment(SegmentId segment) {
  if (const auto found = open_files_.find(segment); found != open_files_.end()) return found->second;
  auto file = directory_.open_segment(segment);
  if (!file && !open_files_.empty() && file.error().code == ErrorCode::io_error) {
    open_files_.clear();  // The cause may be the process's descriptor limit.
    file = directory_.open_segment(segment);
  }
  if (!file) return file;
  if (open_files_.size() >= kMaxOpenFiles) open_files_.erase(open_files_.begin());
  return open_files_[segment] = std::move(*file);
}

Task<SegmentFile> SegmentFiles::create_segment(SegmentId segment) {
  usage_.add_segment(segment);
  ++created_count_;
  for (;;) {
    std::optional<SegmentId> recycled;
    if (auto& candidates = recycled_.empty() ? pending_deletions_ : recycled_; !candidates.empty()) {
      recycled = candidates.back();
      candidates.pop_back();
    }
    auto file = co_await worker_.run([this, segment, recycled, should_allocate = has_spare_space()] {
      return directory_.create_segment(segment, recycled, should_allocate);
    });
    if (file || file.error().code != ErrorCode::no_space) co_return require_success(std::move(file));
    co_await recover_space(file.error());
  }
}

void SegmentFiles::retire_segments(const std::vector<SegmentId>& segments) {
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
  retire_segments(std::exchange(recycled_, {}));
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
          co_await worker_.run([this, segment, size] { return directory_.shrink_segment(segment, size); });
      if (!status) log_message(LogLevel::warning, "cannot free a segment: {}", status.error().message);
      next_sample_time_ = {};
      const Duration pause = std::min(kDeletionPauseFactor * (get_time() - start), kMaxDeletionPause);
      if (has_spare_space()) co_await sleep_for(pause);
    }
  }
}

StoreUsage SegmentFiles::get_usage(std::uint64_t unused_bytes) {
  const std::uint64_t segment_size = get_layout().segment_size;
  const std::uint64_t used =
      subtract_saturating(usage_.get_segment_count() * segment_size, unused_bytes) + index_bytes_;
  std::uint64_t capacity = used + (recycled_.size() + pending_deletions_.size()) * segment_size + get_available_bytes();
  if (capacity_bytes_ != 0) capacity = std::min(capacity, capacity_bytes_);
  return {.capacity_bytes = capacity, .free_bytes = subtract_saturating(capacity, used + get_reserved_bytes())};
}

bool SegmentFiles::has_spare_space() { return get_available_bytes() > 2 * get_reserved_bytes(); }

bool SegmentFiles::can_relocate() {
  return get_available_bytes() > 2 * get_layout().segment_size + kReservedIndexBytes / 2;
}

Task<> SegmentFiles::recover_space(const Error& error) {
  if (get_time() < next_recovery_time_) co_await sleep_until(next_recovery_time_);
  next_recovery_time_ = get_time() + kSpaceRecoveryInterval;
  log_message(LogLevel::error, "the file system is full; releasing the reserve and retrying: {}", error.message);
  reserve_file_bytes_ = 0;
  next_sample_time_ = {};
  trim_recycled_segments(/*is_idle=*/true);
  std::ignore = co_await worker_.run([this] { return directory_.resize_reserve_file(0); });
}

Task<> SegmentFiles::restore_reserve_file() {
  const std::uint64_t data_share = std::bit_floor(usage_.get_segment_count() * get_layout().segment_size / 64);
  const std::uint64_t size = std::clamp(data_share, kMinReserveFileSize, kMaxReserveFileSize);
  if (size == reserve_file_bytes_ || !has_spare_space()) co_return;
  reserve_file_bytes_ = size;
  const Status status = co_await worker_.run([this, size] { return directory_.resize_reserve_file(size); });
  if (!status) log_message(LogLevel::warning, "cannot reserve disk space: {}", status.error().message);
}

std::uint64_t SegmentFiles::get_available_bytes() {
  if (const Instant now = get_time(); now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    sampled_available_bytes_ = directory_.get_available_bytes();
    written_since_sample_ = 0;
  }
  return subtract_saturating(sampled_available_bytes_, written_since_sample_);
}

// A compaction writes its output before it deletes its input, which is at most a few hundred MiB.
std::uint64_t SegmentFiles::get_reserved_bytes() const {
  return kReservedSegments * get_layout().segment_size + kReservedIndexBytes + std::min(index_bytes_, kGiB);
}

}  // namespace fhv::store
