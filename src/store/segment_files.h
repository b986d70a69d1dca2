#pragma once

#include <unordered_map>

#include "store/directory.h"
#include "store/segment_usage.h"
#include "store/worker.h"

namespace fhv::store {

// Creates, recycles and deletes segment files off the event loop, and accounts for the disk space.
class SegmentFiles {
 public:
  SegmentFiles(const Directory& directory, SegmentUsage& usage, Worker& worker, std::uint64_t capacity_bytes)
      : directory_(directory), usage_(usage), worker_(worker), capacity_bytes_(capacity_bytes) {}

  const Directory& get_directory() const { return directory_; }
  const Layout& get_layout() const { return directory_.get_layout(); }

  Result<std::shared_ptr<File>> open_segment(SegmentId segment);
  // Waits while the file system is full.
  Task<SegmentFile> create_segment(SegmentId segment);
  // Recycles or deletes the files. Precondition: neither memory nor the committed checkpoint refers to `segments`.
  void retire_segments(const std::vector<SegmentId>& segments);
  // Keeps recycled files in proportion to the recent need, or none if `is_idle`.
  void trim_recycled_segments(bool is_idle);

  // `unused_bytes` is the part of the existing segments that the streams have not reached. Leaves sync_stall zero.
  StoreUsage get_usage(std::uint64_t unused_bytes);
  // Counts bytes that the file system's free space does not reflect yet.
  void add_written_bytes(std::uint64_t byte_count) { written_since_sample_ += byte_count; }
  void set_index_bytes(std::uint64_t byte_count) { index_bytes_ = byte_count; }
  // Whether the file system has space to spare beyond the reserve.
  bool has_spare_space();
  // Whether the file system has space for the live data of a segment, and for a checkpoint after that.
  bool can_relocate();
  // To be called after ENOSPC, before the next attempt. Frees the reserve file, or else waits.
  Task<> recover_space(const Error& error);
  Task<> restore_reserve_file();

 private:
  std::uint64_t get_available_bytes();
  std::uint64_t get_reserved_bytes() const;
  Task<> run_deletions();

  const Directory& directory_;
  SegmentUsage& usage_;
  Worker& worker_;
  std::uint64_t capacity_bytes_;
  std::unordered_map<SegmentId, std::shared_ptr<File>> open_files_;
  std::vector<SegmentId> recycled_;
  std::size_t created_count_ = 0;  // Since the last call to trim_recycled_segments.
  std::size_t max_recycled_count_ = 0;
  std::uint64_t index_bytes_ = 0;
  std::uint64_t reserve_file_bytes_ = 0;
  std::uint64_t sampled_available_bytes_ = 0;
  std::uint64_t written_since_sample_ = 0;
  Instant next_sample_time_;
  Instant next_recovery_time_;
  std::vector<SegmentId> pending_deletions_;
  TaskScope deletion_scope_;
};

}  // namespace fhv::store
