#pragma once

#include "store/extent.h"

namespace fhv::store {

// Combines the extents of one range of the index with changes that have not reached it. The higher stamp wins at each
// address. Between equal stamps the change wins, unless it is lost.
class ExtentOverlay {
 public:
  // Precondition: `changes` are within `range`, in address order and without overlaps.
  ExtentOverlay(ExtentRange range, std::vector<Extent> changes) : unvisited_{range}, changes_(std::move(changes)) {}

  // Calls `visit` with each allocated extent from the previous call's end to that of `stored`, the index's next extent.
  // Stops and returns false once `visit` does.
  bool visit_through(const Extent& stored, const auto& visit) {
    return visit_hole(stored.range.offset, visit) &&
           visit_parts(stored.clip(unvisited_.range.offset, unvisited_.get_end()), visit);
  }
  // The same up to `end`, before which the index has no further extent.
  bool visit_hole(std::uint64_t end, const auto& visit) { return visit_parts(unvisited_.clip(0, end), visit); }

 private:
  bool visit_parts(Extent stored, const auto& visit) {
    while (stored.range.length > 0) {
      const Extent part = select_first_part(stored);
      stored = stored.clip(part.get_end(), kMaxObjectSize);
      unvisited_ = unvisited_.clip(part.get_end(), kMaxObjectSize);
      if (part.is_allocated() && !visit(part)) return false;
    }
    return true;
  }

  Extent select_first_part(const Extent& stored) {
    while (next_index_ < changes_.size() && changes_[next_index_].get_end() <= stored.range.offset) ++next_index_;
    if (next_index_ == changes_.size()) return stored;
    const Extent& change = changes_[next_index_];
    if (change.range.offset > stored.range.offset) return stored.clip(0, change.range.offset);
    return change.overrides_extent(stored) ? change.clip(stored.range.offset, stored.get_end())
                                           : stored.clip(0, change.get_end());
  }

  Extent unvisited_;  // A tombstone of stamp 0.
  std::vector<Extent> changes_;
  std::size_t next_index_ = 0;
};

}  // namespace fhv::store
