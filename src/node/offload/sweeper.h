#pragma once

#include "node/offload/offloader.h"

namespace fhv {

// Frees the ranges of a file tree's data shards to which no layer of the root refers (R30). It stores nothing: each
// generation sweeps once, and again whenever the root has dropped a remote extent or abandoned a blob.
class Sweeper {
 public:
  Sweeper(Volume& root, OwnerPipeline& pipeline, DataShards& shards, Offloader& offloader)
      : root_(root), pipeline_(pipeline), shards_(shards), offloader_(offloader) {}

  // Call it after each commit.
  void observe_commit();

 private:
  class Candidates;
  using ShardCandidates = std::map<std::uint32_t, Candidates>;

  // It grows, modulo 2^64, by each byte that may have become unreferenced.
  std::uint64_t count_released_bytes() const;
  bool is_sweep_needed() const { return swept_released_bytes_ != count_released_bytes(); }
  // True if bytes can be released without a commit.
  bool may_release_bytes() const;
  Task<> run_sweeps();
  Task<Status> sweep_data_shards();
  Task<Status> list_candidates(std::uint32_t index, Candidates& candidates);
  Task<Status> mark_references(ShardCandidates& candidates);
  Task<Status> free_ranges(std::uint32_t index, Candidates& candidates);

  Volume& root_;
  OwnerPipeline& pipeline_;
  DataShards& shards_;
  Offloader& offloader_;
  bool is_running_ = false;
  std::optional<std::uint64_t> swept_released_bytes_;  // At the start of the last sweep that succeeded.
  Duration mark_duration_{};                           // Of the last sweep.
};

}  // namespace fhv
