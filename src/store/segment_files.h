#pragma once

#include <array>
#include <unordered_map>

#include "store/reserve_file.h"
#include "store/segment_usage.h"
#include "store/space.h"

namespace fhv::store {

// Creates, recycles and deletes segment files off the event loop, and accounts for the disk space.
class SegmentFiles {
 public:
  SegmentFiles(const Directory& directory, SegmentUsage& usage, Worker& worker, std::uint64_t capacity_bytes)
      : directory_(directory),
        usage_(usage),
        worker_(worker),
        capacity_bytes_(capacity_bytes),
        reserve_(directory, worker) {}

  const Directory& get_directory() const { return directory_; }
  const Layout& get_layout() const { return directory_.get_layout(); }

  Result<std::shared_ptr<File>> open_segment(SegmentId segment);
  // The cache of open_segment, for jobs that open files off the event loop. The first returns null after a miss.
  std::shared_ptr<File> find_open_segment(SegmentId segment) const;
  // Precondition: `segment` has been pinned since before `file` was opened.
  void add_open_segment(SegmentId segment, std::shared_ptr<File> file);
  // Counts the segments that recovery has found, the last of which is the empty one that the log starts with.
  void adopt_segments();
  // Waits while the file system is full.
  Task<SegmentFile> create_segment(SegmentId segment);
  // Recycles or deletes the files. Precondition: neither memory nor the committed checkpoint refers to `segments`.
  void retire_segments(const std::vector<SegmentId>& segments);
  std::uint64_t get_retired_count() const { return retired_count_; }
  // Keeps recycled files in proportion to the recent need, or none if `is_idle`.
  void trim_recycled_segments(bool is_idle);

  // Frees the whole blocks of `range`, which must be within one segment, and must never be read again.
  Task<> punch_range(StreamRange range);

  Space get_space() { return divide_space(get_sample()); }
  // Count the bytes that the streams have accepted, and those that they have written.
  void add_appended_bytes(std::uint64_t byte_count);
  void add_durable_bytes(std::uint64_t byte_count) { unwritten_bytes_ -= byte_count; }
  // Changes the part of the unwritten bytes that the reserve need not cover, since their writes may fail.
  void add_optional_bytes(std::int64_t byte_count) { optional_bytes_ += byte_count; }
  // The bytes that garbage collection has written since the start of the last completed checkpoint.
  std::uint64_t get_relocated_bytes() const { return relocated_bytes_; }
  void set_relocated_bytes(std::uint64_t byte_count) { relocated_bytes_ = byte_count; }
  void set_index_bytes(std::uint64_t byte_count) { index_bytes_ = byte_count; }
  // Sets the size of the index changes that are not committed. The reserve grows to cover them.
  void set_buffered_bytes(std::uint64_t byte_count);
  // Whether the file system has space to spare beyond the reserve.
  bool has_spare_space();
  // Whether the file system has less than a segment left, apart from the reserve file.
  bool is_file_system_full() { return get_available_bytes() < get_layout().segment_size; }

  ReserveFile& get_reserve() { return reserve_; }
  // To be called after ENOSPC, before the write is repeated. Gives the range space from the reserve, or else waits.
  Task<> recover_write_space(Error error, std::shared_ptr<File> file, std::uint64_t offset, std::uint64_t length);
  // The same for a checkpoint, which may take the whole reserve in steps. The caller suspends the reserve's growth.
  Task<> recover_checkpoint_space(Error error);
  // Releases what the next checkpoint lacks, since RocksDB does not survive every failed write. Yields
  // whether it lacked anything.
  Task<bool> prepare_checkpoint_space();
  // Brings the reserve to its size, as far as possible. If `is_idle`, it no longer covers an earlier peak of writes.
  Task<> restore_reserve(bool is_idle = false);

 private:
  SpaceSample get_sample();
  std::uint64_t get_segment_bytes() const;
  std::uint64_t get_available_bytes();
  // Asks the file system for its free space, unless the last answer is recent.
  void refresh_capacity();
  Task<bool> release_reserve(Error error, std::uint64_t byte_count, std::uint64_t min_size);
  void recycle_segments(const std::vector<SegmentId>& segments);
  Task<> run_deletions();

  const Directory& directory_;
  SegmentUsage& usage_;
  Worker& worker_;
  std::uint64_t capacity_bytes_;
  ReserveFile reserve_;
  std::unordered_map<SegmentId, std::shared_ptr<File>> open_files_;
  std::vector<SegmentId> recycled_;
  std::size_t created_count_ = 0;  // Since the last call to trim_recycled_segments.
  std::size_t max_recycled_count_ = 0;
  std::uint64_t index_bytes_ = 0;
  // SegmentUsage also knows segments whose files are not created yet, and forgets others before they are retired.
  std::uint64_t adopted_count_ = 0;
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t retired_count_ = 0;
  std::int64_t unused_bytes_ = 0;  // Of the created segments, after the ends of the streams.
  std::uint64_t unwritten_bytes_ = 0;
  std::uint64_t optional_bytes_ = 0;
  std::uint64_t relocated_bytes_ = 0;
  std::uint64_t buffered_bytes_ = 0;
  std::uint64_t extra_reserve_size_ = 0;  // Covers the peak of the unwritten and buffered bytes.
  std::uint64_t sampled_available_bytes_ = 0;
  std::uint64_t sampled_unwritten_bytes_ = 0;
  std::uint64_t written_since_sample_ = 0;
  std::uint64_t estimated_capacity_ = 0;
  std::uint64_t min_capacity_ = 0;
  Instant next_sample_time_;
  Instant next_error_time_;
  std::array<Instant, 2> creation_times_{Instant::min(), Instant::min()};  // Of the last log and bulk segments.
  std::vector<SegmentId> pending_deletions_;
  TaskScope deletion_scope_;
  TaskScope reserve_scope_;
};

}  // namespace fhv::store
