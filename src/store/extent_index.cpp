#include "store/extent_index.h"

namespace fhv::store {
namespace {

// A seek steps over deleted entries until they are compacted. An extent that replaces many is therefore stored in
// parts, each of which reuses the key of a replaced entry.
constexpr std::size_t kMaxConsecutiveDeletions = 64;

IndexKey make_key(CopyId copy, const Extent& extent) {
  return {KeyKind::extent, {copy, extent.range.object, extent.get_end()}};
}

}  // namespace

std::int64_t ExtentIndex::store_prefix(CopyId copy, Extent& remainder, std::size_t& budget) {
  // A write at offset 0 usually creates a file or an object. Loading its empty pages would take four seeks, not one.
  const ExtentList covered =
      cache_.find_extents(copy, remainder.range, budget, /*may_load=*/remainder.range.offset != 0);
  const Extent extent = covered.size() < budget ? remainder : remainder.clip(0, covered.back().get_end());
  budget -= std::min(budget, covered.size());
  remainder = remainder.clip(extent.get_end(), kMaxObjectSize);
  std::int64_t growth = 0;
  std::uint64_t stored_end = extent.range.offset;
  std::size_t deletion_count = 0;
  const auto store_up_to = [&](std::uint64_t end) {
    const Extent part = extent.clip(stored_end, end);
    add_extent(copy, part);
    if (part.is_allocated()) growth += part.range.length;
    stored_end = end;
    deletion_count = 0;
  };
  for (const Extent& existing : covered) {
    if (existing.stamp > extent.stamp || (existing.stamp == extent.stamp && extent.position == Extent::kLost)) {
      store_up_to(existing.range.offset);
      stored_end = existing.get_end();
      continue;
    }
    const Extent removed = cut_extent(copy, existing, extent.range.offset, extent.get_end());
    if (removed.is_allocated()) growth -= removed.range.length;
    if (existing.get_end() >= extent.get_end()) continue;
    if (++deletion_count > kMaxConsecutiveDeletions) {
      store_up_to(existing.get_end());
    } else {
      delete_entry(copy, existing);
    }
  }
  store_up_to(extent.get_end());
  return growth;
}

void ExtentIndex::relocate_extent(CopyId copy, const Extent& source, Position target) {
  for (const Extent& existing : find_extents(copy, source.range)) {
    const bool is_same_data = existing.position - existing.range.offset == source.position - source.range.offset;
    if (!existing.has_data() || !is_same_data) continue;
    const Extent removed = cut_extent(copy, existing, source.range.offset, source.get_end());
    add_extent(copy, Extent{source.range, existing.stamp, target}.clip(removed.range.offset, removed.get_end()));
  }
}

ExtentRange ExtentIndex::remove_tombstones(CopyId copy, ExtentRange range, Sequence horizon, std::size_t& budget) {
  const ExtentList extents = cache_.find_extents(copy, range, budget);
  for (const Extent& extent : extents) {
    if (!extent.is_allocated() && extent.stamp <= horizon) delete_entry(copy, extent);
  }
  budget -= std::min(budget, extents.size());
  return budget > 0 ? ExtentRange{} : Extent{range}.clip(extents.back().get_end(), kMaxObjectSize).range;
}

void ExtentIndex::put_entry(CopyId copy, const Extent& extent) {
  if (extent.range.length == 0) return;
  table_.put_value(make_key(copy, extent), view_object(ExtentValue::make_value(extent)));
  cache_.put_extent(copy, extent);
}

void ExtentIndex::delete_entry(CopyId copy, const Extent& extent) {
  table_.delete_key(make_key(copy, extent));
  cache_.delete_extent(copy, extent);
}

void ExtentIndex::add_extent(CopyId copy, const Extent& extent) {
  put_entry(copy, extent);
  if (extent.has_data()) usage_.add_live_data(extent.position, {copy, extent.range});
}

Extent ExtentIndex::cut_extent(CopyId copy, const Extent& existing, std::uint64_t start, std::uint64_t end) {
  put_entry(copy, existing.clip(0, start));
  put_entry(copy, existing.clip(end, kMaxObjectSize));
  const Extent removed = existing.clip(start, end);
  if (removed.has_data()) usage_.remove_live_data({removed.position, removed.range.length});
  return removed;
}

}  // namespace fhv::store
