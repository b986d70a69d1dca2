#pragma once

#include "base/bytes.h"
#include "io/scoped_amount.h"
#include "io/task.h"
#include "replication/transfer/windowed_minimum.h"

namespace fhv {

// Limits the bulk writes in progress on a node by their latency, so that they wait here and not in the disk's queue,
// where tenants' writes would wait behind them.
class MergeWindow {
 public:
  // Counts one merge for as long as it exists.
  class Merge {
   public:
    Merge(MergeWindow& window, std::size_t byte_count);
    Merge(const Merge&) = delete;
    ~Merge();

   private:
    MergeWindow& window_;
    std::size_t byte_count_;
    Instant start_;
    ScopedAmount amount_;
  };

  // Yields when a further merge may start.
  Task<> wait_for_space();

 private:
  void adjust_limit(std::size_t byte_count, Duration latency);

  std::size_t limit_bytes_ = kMiB;
  std::size_t merging_bytes_ = 0;
  Instant pause_end_;
  WindowedMinimum base_latency_;
  Signal merge_finished_;
};

}  // namespace fhv
