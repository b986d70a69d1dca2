#pragma once

#include "store/extent_index.h"

namespace fhv::store {

// The parts of one copy's punches that have not reached the extent index, because they cover too many extents for one
// pass of the event loop. A range must be completed before it is read or changed, and all before a checkpoint.
//
// Each modifying method returns the change in the copy's allocated bytes.
class DeferredPunches {
 public:
  bool is_empty() const { return tombstones_.empty(); }

  // Stores the start of `tombstone`, and defers the rest.
  std::int64_t start_punch(ExtentIndex& index, CopyId copy, const Extent& tombstone);
  // Stores a bounded part of the oldest punch. Precondition: !is_empty().
  std::int64_t run_step(ExtentIndex& index, CopyId copy);
  // Stores the deferred parts within `range`, or all of them.
  std::int64_t complete_range(ExtentIndex& index, CopyId copy, std::optional<ExtentRange> range);

 private:
  // Removes and returns the deferred parts within `range`.
  ExtentList take_range(ExtentRange range);

  std::vector<Extent> tombstones_;  // Disjoint.
};

}  // namespace fhv::store
