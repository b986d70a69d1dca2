#pragma once

#include <set>

#include "node/offload/data_shards.h"
#include "replication/extent_conversion.h"

namespace fhv {

class OwnerPipeline;

// Moves the oldest extents of a file tree's root to its data shards while the root has more than the shard size of them
// (R29). Writers wait if that lags, unless it has stalled.
//
// A pass visits the versions of all layers in an interval of stamps, in address order, so a blob holds neighbours.
class Offloader {
 public:
  Offloader(Volume& root, OwnerPipeline& pipeline, DataShards& shards);

  static std::uint64_t get_base_write_limit(std::uint64_t shard_size) { return shard_size + shard_size / 2; }

  // Call it after each commit.
  void observe_commit();
  // Yields once every blob that has been sent so far is either referred to by a committed mutation, or abandoned.
  Task<> wait_for_sent_blobs();
  // The bytes that data shards may have stored in this generation without a reference.
  std::uint64_t get_abandoned_bytes() const { return abandoned_bytes_; }
  bool is_running() const { return is_running_; }

 private:
  struct Chunk {
    ChangeRange range;
    std::uint64_t byte_count = 0;
    std::uint32_t shard_index = 0;
    std::uint64_t sent_bytes = 0;
    std::uint64_t converted_bytes = 0;
  };

  std::uint64_t get_movable_bytes() const;
  bool has_excess() const { return get_movable_bytes() > shard_size_ + running_bytes_; }
  std::size_t get_window() const;
  void update_write_limit(std::uint64_t converted_bytes);
  void remove_write_limit();
  Task<> watch_progress();

  Task<> run_passes();
  Task<> start_pass();
  Task<Status> start_chunk();
  Task<> run_chunk(Chunk chunk);
  Task<Status> offload_chunk(Chunk& chunk);
  Task<Status> convert_versions(Chunk& chunk, std::span<const OffloadedVersion> versions);
  void postpone_stamp(Sequence stamp) { postponed_stamp_ = std::min(postponed_stamp_.value_or(stamp), stamp); }
  void postpone_growth();
  void record_failure(const Error& error);

  Volume& root_;
  OwnerPipeline& pipeline_;
  DataShards& shards_;
  Store& store_;
  const VolumeId volume_;
  const std::uint64_t shard_size_;
  bool is_running_ = false;

  // Every local version at or below pass_.after is in a running chunk, or at or above postponed_stamp_.
  ChangeRange pass_{.through = 0, .start = {Address::Space::end}};
  bool is_pass_empty_ = false;
  bool is_pass_newest_ = false;  // It includes everything that was committed at its start.
  bool has_pass_read_data_ = false;
  std::uint64_t pass_start_written_bytes_ = 0;
  std::optional<Sequence> postponed_stamp_;
  // The part of CopyState::extent_bytes that no pass finds: lost sectors, and the keys of earlier releases.
  std::uint64_t unmovable_bytes_ = 0;

  std::set<std::uint64_t> running_chunks_;  // By their numbers.
  std::uint64_t chunk_count_ = 0;
  std::uint64_t running_bytes_ = 0;
  std::uint64_t abandoned_bytes_ = 0;
  Signal chunk_ended_;

  std::optional<std::uint64_t> write_limit_;  // Of the movable bytes. There is none during a stall.
  Instant progress_time_;
  Instant retry_time_ = Instant::min();
  std::string last_failure_;
};

}  // namespace fhv
