#pragma once

#include "io/task.h"

namespace fhv {

// Runs one class of work for a slice of each pass of the event loop, in arrival order. However much of it is queued,
// the loop then polls at short intervals, and all other work keeps its latency. The slice grows with the time that the
// other work takes, so neither can starve the other.
class TimeSliceQueue {
 public:
  TimeSliceQueue() { scope_.spawn(run_slices()); }

  // What the caller does until its next suspension counts against the slice.
  Task<> wait_for_slice();

 private:
  Task<> run_slices();

  std::size_t waiting_count_ = 0;
  Signal count_changed_;
  Signal admitted_;
  TaskScope scope_;
};

}  // namespace fhv
