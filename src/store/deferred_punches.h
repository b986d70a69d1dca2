#pragma once

#include "store/layers.h"

namespace fhv::store {

// The parts of one copy's punches that have not reached the extent index, because they cover too many extents for one
// pass of the event loop. Each hides the extents in its range whose stamps are not higher. Stamps decide between a
// punch and a later change in either order, so no operation has to wait for a whole punch.
//
// Each modifying method returns the change in the copy's allocated bytes.
class DeferredPunches {
 public:
  static constexpr std::size_t kFirstStepExtents = 512;

  DeferredPunches() = default;
  explicit DeferredPunches(std::vector<Extent> tombstones) : tombstones_(std::move(tombstones)) {}

  bool is_empty() const { return tombstones_.empty(); }
  const std::vector<Extent>& get_tombstones() const { return tombstones_; }
  // Returns the punches that intersect `range`, and that `snapshot` sees.
  DeferredPunches select_range(ExtentRange range, Sequence snapshot = kHead) const;
  // Returns the parts of `extent` that no punch hides, in address order.
  ExtentList find_visible_parts(const Extent& extent) const;

  // These load what run_step and complete_prefix will change.
  void prefetch_step(ExtentIndex& index, CopyId copy, const Layers& layers) const;
  void prefetch_prefix(ExtentIndex& index, CopyId copy, const Layers& layers, const ChangeRange& range) const;

  // Renews the number of extents that the following calls of start_punch may remove together.
  void renew_budget();
  // Stores the start of `tombstone`, and defers the rest.
  std::int64_t start_punch(ExtentIndex& index, CopyId copy, Layers& layers, const Extent& tombstone);
  // Must precede the storing of `extent`, which overrides a punch of the same stamp.
  std::int64_t prepare_write(ExtentIndex& index, CopyId copy, Layers& layers, const Extent& extent);
  // Stores a bounded part of the oldest punch. Precondition: !is_empty().
  std::int64_t run_step(ExtentIndex& index, CopyId copy, Layers& layers);
  // Stores a bounded part of the punches in `range`, and shortens it to a nonempty prefix in which none is deferred.
  std::int64_t complete_prefix(ExtentIndex& index, CopyId copy, Layers& layers, ChangeRange& range);

 private:
  std::int64_t store_prefix(ExtentIndex& index, CopyId copy, Layers& layers, Extent& remainder);
  void remove_empty_tombstones();

  std::vector<Extent> tombstones_;
  std::size_t budget_ = 0;
};

}  // namespace fhv::store
