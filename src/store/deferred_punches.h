#pragma once

#include "store/extent_overlay.h"
#include "store/layers.h"

namespace fhv::store {

// The parts of one copy's punches and writes that have not reached the extent index, because they cover too many
// extents for one pass of the event loop. Each hides the extents in its range that it overrides. Stamps decide between
// two changes in either order, so no operation has to wait for a deferred one.
//
// Each method that stores extents returns the change in the copy's allocated bytes.
class DeferredPunches {
 public:
  static constexpr std::size_t kFirstStepExtents = 512;

  // Returns how many extents start_change replaces for a write of `length` bytes, besides those of the shared budget.
  static std::size_t get_write_allowance(std::uint64_t length);

  bool is_empty() const { return extents_.empty(); }
  bool has_writes() const { return !written_data_.empty(); }
  const std::vector<Extent>& get_extents() const { return extents_; }
  // Returns the changes within `range` that `snapshot` sees.
  ExtentOverlay select_range(ExtentRange range, Sequence snapshot = kHead) const;

  // These load what run_step and complete_prefix will change.
  void prefetch_step(ExtentIndex& index, CopyId copy, const Layers& layers) const;
  void prefetch_prefix(ExtentIndex& index, CopyId copy, const Layers& layers, const ChangeRange& range) const;

  // Renews the number of extents that the following calls of start_change may remove together.
  void renew_budget();
  // Stores the start of `extent`, and defers the rest.
  ByteGrowth start_change(ExtentIndex& index, CopyId copy, Layers& layers, Extent extent);
  // Defers all of `extent`, whose data then stays pinned until no write is deferred.
  void defer_extent(SegmentUsage& usage, const Extent& extent);
  // Forgets the deferred writes from `start` on. A gap must cover them.
  void discard_writes(const Address& start);
  // Stores a bounded part of the oldest change. Precondition: !is_empty().
  ByteGrowth run_step(ExtentIndex& index, CopyId copy, Layers& layers);
  // Stores a bounded part of the changes in `range`, and shortens it to a nonempty prefix in which none is deferred.
  ByteGrowth complete_prefix(ExtentIndex& index, CopyId copy, Layers& layers, ChangeRange& range);

 private:
  ByteGrowth store_prefix(ExtentIndex& index, CopyId copy, Layers& layers, Extent& remainder,
                          std::size_t allowance = 0);
  void remove_replaced_parts(const Extent& extent);
  void remove_empty_extents();

  std::vector<Extent> extents_;
  std::vector<SegmentUsage::DeferredPin> written_data_;
  std::size_t budget_ = 0;
};

}  // namespace fhv::store
