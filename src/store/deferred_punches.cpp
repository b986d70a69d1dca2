#include "store/deferred_punches.h"

namespace fhv::store {
namespace {

constexpr std::size_t kLaterStepExtents = 128;
// A punch of fewer extents is never deferred.
constexpr std::size_t kMinStepExtents = 4;

Extent intersect_extent(const Extent& extent, ExtentRange range) {
  return extent.range.object == range.object ? extent.clip(range.offset, range.offset + range.length) : Extent{};
}

Address make_address(std::uint64_t object, std::uint64_t offset) {
  return {Address::Space::extents, {}, object, offset};
}

// Returns the part of `tombstone` from the start of `range` on, if the two intersect.
std::optional<Extent> select_suffix(const Extent& tombstone, const ChangeRange& range) {
  const std::uint64_t object = tombstone.range.object;
  const Address start = std::max(range.start, make_address(object, tombstone.range.offset));
  if (start >= std::min(range.end, make_address(object, tombstone.get_end()))) return std::nullopt;
  return tombstone.clip(start.offset, kMaxObjectSize);
}

}  // namespace

DeferredPunches DeferredPunches::select_range(ExtentRange range, Sequence snapshot) const {
  DeferredPunches selected;
  for (const Extent& tombstone : tombstones_) {
    if (tombstone.stamp <= snapshot && intersect_extent(tombstone, range).range.length > 0)
      selected.tombstones_.push_back(tombstone);
  }
  return selected;
}

ExtentList DeferredPunches::find_visible_parts(const Extent& extent) const {
  ExtentList parts{extent};
  for (const Extent& tombstone : tombstones_) {
    if (tombstone.stamp < extent.stamp || intersect_extent(tombstone, extent.range).range.length == 0) continue;
    ExtentList remaining;
    for (const Extent& part : parts) {
      for (const Extent& side :
           {part.clip(0, tombstone.range.offset), part.clip(tombstone.get_end(), kMaxObjectSize)}) {
        if (side.range.length > 0) remaining.push_back(side);
      }
    }
    parts = std::move(remaining);
  }
  return parts;
}

void DeferredPunches::renew_budget() { budget_ = kFirstStepExtents; }

std::int64_t DeferredPunches::start_punch(ExtentIndex& index, CopyId copy, Layers& layers, const Extent& tombstone) {
  Extent remainder = tombstone;
  const std::int64_t growth = store_prefix(index, copy, layers, remainder);
  if (remainder.range.length > 0) tombstones_.push_back(remainder);
  return growth;
}

std::int64_t DeferredPunches::prepare_write(ExtentIndex& index, CopyId copy, Layers& layers, const Extent& extent) {
  std::int64_t growth = 0;
  for (std::size_t slot = 0, count = tombstones_.size(); slot < count; ++slot) {
    if (tombstones_[slot].stamp != extent.stamp) continue;
    const Extent whole = tombstones_[slot], overlap = intersect_extent(whole, extent.range);
    if (overlap.range.length == 0) continue;
    growth += layers.store_extent(index, copy, overlap);
    tombstones_[slot] = whole.clip(0, extent.range.offset);
    tombstones_.push_back(whole.clip(extent.get_end(), kMaxObjectSize));
  }
  remove_empty_tombstones();
  return growth;
}

void DeferredPunches::prefetch_step(ExtentIndex& index, CopyId copy, const Layers& layers) const {
  layers.load_extents(index, copy, tombstones_.front(), kLaterStepExtents);
}

void DeferredPunches::prefetch_prefix(ExtentIndex& index, CopyId copy, const Layers& layers,
                                      const ChangeRange& range) const {
  for (const Extent& whole : tombstones_) {
    if (const auto part = select_suffix(whole, range)) layers.load_extents(index, copy, *part, kFirstStepExtents);
  }
}

std::int64_t DeferredPunches::run_step(ExtentIndex& index, CopyId copy, Layers& layers) {
  budget_ = kLaterStepExtents;
  const std::int64_t growth = store_prefix(index, copy, layers, tombstones_.front());
  remove_empty_tombstones();
  return growth;
}

std::int64_t DeferredPunches::complete_prefix(ExtentIndex& index, CopyId copy, Layers& layers, ChangeRange& range) {
  renew_budget();
  std::int64_t growth = 0;
  for (std::size_t slot = 0, count = tombstones_.size(); slot < count; ++slot) {
    const Extent whole = tombstones_[slot];
    const std::uint64_t object = whole.range.object;
    const std::optional<Extent> suffix = select_suffix(whole, range);
    if (!suffix) continue;
    const Address start = make_address(object, suffix->range.offset);
    if (budget_ == 0 && start > range.start) {
      range.end = start;
      continue;
    }
    Extent remainder = *suffix;
    growth += store_prefix(index, copy, layers, remainder);
    tombstones_[slot] = whole.clip(0, start.offset);
    tombstones_.push_back(remainder);
    if (remainder.range.length > 0) range.end = std::min(range.end, make_address(object, remainder.range.offset));
  }
  remove_empty_tombstones();
  return growth;
}

std::int64_t DeferredPunches::store_prefix(ExtentIndex& index, CopyId copy, Layers& layers, Extent& remainder) {
  std::size_t step_budget = std::max(budget_, kMinStepExtents);
  const std::int64_t growth = layers.store_prefix(index, copy, remainder, step_budget);
  budget_ = std::min(budget_, step_budget);
  return growth;
}

void DeferredPunches::remove_empty_tombstones() {
  std::erase_if(tombstones_, [](const Extent& tombstone) { return tombstone.range.length == 0; });
}

}  // namespace fhv::store
