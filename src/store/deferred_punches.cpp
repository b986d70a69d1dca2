#include "store/deferred_punches.h"

namespace fhv::store {
namespace {

constexpr std::size_t kLaterStepExtents = 128;
// A punch of fewer extents is never deferred.
constexpr std::size_t kMinStepExtents = 4;
// Nor is a write over extents of this average size, such as whole sectors.
constexpr std::uint64_t kMinAverageExtentSize = 512;

Extent intersect_extent(const Extent& extent, ExtentRange range) {
  return extent.range.object == range.object ? extent.clip(range.offset, range.offset + range.length) : Extent{};
}

Address make_address(std::uint64_t object, std::uint64_t offset) {
  return {Address::Space::extents, {}, object, offset};
}

// Returns the part of `extent` from the start of `range` on, if the two intersect.
std::optional<Extent> select_suffix(const Extent& extent, const ChangeRange& range) {
  const std::uint64_t object = extent.range.object;
  const Address start = std::max(range.start, make_address(object, extent.range.offset));
  if (start >= std::min(range.end, make_address(object, extent.get_end()))) return std::nullopt;
  return extent.clip(start.offset, kMaxObjectSize);
}

std::vector<Extent> flatten_extents(std::span<const Extent> extents) {
  if (extents.size() <= 1) return {extents.begin(), extents.end()};
  const std::size_t middle = extents.size() / 2;
  return overlay_extents(flatten_extents(extents.first(middle)), flatten_extents(extents.subspan(middle)));
}

}  // namespace

std::size_t DeferredPunches::get_write_allowance(std::uint64_t length) {
  return kMinStepExtents + length / kMinAverageExtentSize;
}

ExtentOverlay DeferredPunches::select_range(ExtentRange range, Sequence snapshot) const {
  std::vector<Extent> selected;
  for (const Extent& extent : extents_) {
    if (const Extent part = intersect_extent(extent, range); part.stamp <= snapshot && part.range.length > 0)
      selected.push_back(part);
  }
  return {range, flatten_extents(selected)};
}

void DeferredPunches::renew_budget() { budget_ = kFirstStepExtents; }

ByteGrowth DeferredPunches::start_change(ExtentIndex& index, CopyId copy, Layers& layers, Extent extent) {
  if (!is_empty()) remove_replaced_parts(extent);
  const std::size_t allowance = extent.is_local() ? get_write_allowance(extent.range.length) : 0;
  const ByteGrowth growth = store_prefix(index, copy, layers, extent, allowance);
  if (extent.range.length > 0) defer_extent(index.get_segment_usage(), extent);
  return growth;
}

void DeferredPunches::defer_extent(SegmentUsage& usage, const Extent& extent) {
  extents_.push_back(extent);
  if (extent.has_data()) written_data_.emplace_back(usage, StreamRange{extent.position, extent.range.length});
}

void DeferredPunches::discard_writes(const Address& start) {
  for (Extent& extent : extents_) {
    if (const auto suffix = select_suffix(extent, {.start = start}); suffix && extent.is_allocated())
      extent = extent.clip(0, suffix->range.offset);
  }
  remove_empty_extents();
}

// Stamps do not order the operations of one mutation.
void DeferredPunches::remove_replaced_parts(const Extent& extent) {
  for (std::size_t slot = 0, count = extents_.size(); slot < count; ++slot) {
    const Extent whole = extents_[slot];
    if (whole.stamp != extent.stamp || !extent.overrides_extent(whole) ||
        intersect_extent(whole, extent.range).range.length == 0)
      continue;
    extents_[slot] = whole.clip(0, extent.range.offset);
    extents_.push_back(whole.clip(extent.get_end(), kMaxObjectSize));
  }
  remove_empty_extents();
}

void DeferredPunches::prefetch_step(ExtentIndex& index, CopyId copy, const Layers& layers) const {
  layers.load_extents(index, copy, extents_.front(), kLaterStepExtents);
}

void DeferredPunches::prefetch_prefix(ExtentIndex& index, CopyId copy, const Layers& layers,
                                      const ChangeRange& range) const {
  for (const Extent& whole : extents_) {
    if (const auto part = select_suffix(whole, range)) layers.load_extents(index, copy, *part, kFirstStepExtents);
  }
}

ByteGrowth DeferredPunches::run_step(ExtentIndex& index, CopyId copy, Layers& layers) {
  budget_ = kLaterStepExtents;
  const ByteGrowth growth = store_prefix(index, copy, layers, extents_.front());
  remove_empty_extents();
  return growth;
}

ByteGrowth DeferredPunches::complete_prefix(ExtentIndex& index, CopyId copy, Layers& layers, ChangeRange& range) {
  renew_budget();
  ByteGrowth growth;
  for (std::size_t slot = 0, count = extents_.size(); slot < count; ++slot) {
    const Extent whole = extents_[slot];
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
    extents_[slot] = whole.clip(0, start.offset);
    extents_.push_back(remainder);
    if (remainder.range.length > 0) range.end = std::min(range.end, make_address(object, remainder.range.offset));
  }
  remove_empty_extents();
  return growth;
}

ByteGrowth DeferredPunches::store_prefix(ExtentIndex& index, CopyId copy, Layers& layers, Extent& remainder,
                                         std::size_t allowance) {
  std::size_t step_budget = std::max(budget_ + allowance, kMinStepExtents);
  const ByteGrowth growth = layers.store_prefix(index, copy, remainder, step_budget);
  budget_ = std::min(budget_, step_budget);
  return growth;
}

void DeferredPunches::remove_empty_extents() {
  std::erase_if(extents_, [](const Extent& extent) { return extent.range.length == 0; });
  if (has_writes() && std::ranges::none_of(extents_, &Extent::has_data)) written_data_.clear();
}

}  // namespace fhv::store
