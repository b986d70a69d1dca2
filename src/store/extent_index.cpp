#include "store/extent_index.h"

#include "base/log.h"

namespace fhv::store {
namespace {

// Returns how many of `extents` start below `end`. They are usually few.
std::size_t count_extents_below(std::span<const Extent> extents, ByteAddress end) {
  return std::ranges::find_if(extents, [&](const Extent& extent) { return extent.get_start_address() >= end; }) -
         extents.begin();
}

void append_nonempty(std::vector<Extent>& extents, const Extent& extent) {
  if (extent.range.length > 0) extents.push_back(extent);
}

}  // namespace

bool ExtentIndex::visit_pages(ExtentRange range, auto get_page, auto visit) {
  const ByteAddress end{range.object, range.offset + range.length};
  for (ByteAddress next{range.object, range.offset}; next < end;) {
    const ExtentCache::Page* page = get_page(next);
    if (page == nullptr) return false;
    const auto extents = std::span(page->extents).subspan(page->find_slot(next));
    if (!visit(extents.first(count_extents_below(extents, end)))) break;
    next = page->key.end;
  }
  return true;
}

ExtentList ExtentIndex::find_extents(CopyId copy, ExtentRange range, std::size_t max_count) {
  ExtentList extents;
  visit_pages(
      range, [&](ByteAddress address) { return cache_.load_page(copy, address); },
      [&](std::span<const Extent> found) {
        found = found.first(std::min(found.size(), max_count - extents.size()));
        extents.insert(extents.end(), found.begin(), found.end());
        return extents.size() < max_count;
      });
  return extents;
}

std::optional<ExtentList> ExtentIndex::find_cached_extents(CopyId copy, ExtentRange range) {
  std::optional<ExtentList> extents(std::in_place);
  const auto add_extents = [&](std::span<const Extent> found) {
    extents->insert(extents->end(), found.begin(), found.end());
    return true;
  };
  if (!visit_pages(range, [&](ByteAddress address) { return cache_.find_page(copy, address); }, add_extents))
    extents.reset();
  return extents;
}

void ExtentIndex::load_extents(CopyId copy, ExtentRange range, std::size_t max_count) {
  std::size_t count = 0;
  visit_pages(
      range, [&](ByteAddress address) { return cache_.load_page(copy, address); },
      [&](std::span<const Extent> found) { return (count += found.size()) < max_count; });
}

ByteGrowth ExtentIndex::store_prefix(CopyId copy, Extent& remainder, std::size_t& budget) {
  Extent extent = std::exchange(remainder, remainder.clip(kMaxObjectSize, kMaxObjectSize));
  if (extent.range.length == 0) return {};
  ExtentCache::Page* page = cache_.load_page(copy, extent.get_start_address());
  if (page == nullptr) return {};
  const std::size_t slot = page->find_slot(extent.get_start_address());
  while (page->key.end < extent.get_end_address() && page->extents.size() - slot < budget) {
    page = cache_.join_next_page(*page);
    if (page == nullptr) return {};
  }
  std::span<const Extent> covered = std::span(page->extents).subspan(slot);
  covered = covered.first(count_extents_below(covered, extent.get_end_address()));
  if (covered.size() >= budget) {
    covered = covered.first(budget);
    remainder = extent.clip(covered.back().get_end(), kMaxObjectSize);
    extent = extent.clip(0, covered.back().get_end());
  }
  budget -= covered.size();

  replacement_.clear();
  ByteGrowth growth;
  std::uint64_t stored_end = extent.range.offset;
  const auto store_up_to = [&](std::uint64_t end) {
    const Extent part = extent.clip(stored_end, end);
    append_nonempty(replacement_, part);
    if (part.has_data()) usage_.add_live_data(part.position, {copy, part.range});
    growth.count_extent(part);
  };
  Extent suffix;
  for (const Extent& existing : covered) {
    if (!extent.overrides_extent(existing)) {
      store_up_to(existing.range.offset);
      replacement_.push_back(existing);
      stored_end = existing.get_end();
      continue;
    }
    append_nonempty(replacement_, existing.clip(0, extent.range.offset));
    suffix = existing.clip(extent.get_end(), kMaxObjectSize);
    const Extent removed = existing.clip(extent.range.offset, extent.get_end());
    if (removed.has_data()) usage_.remove_live_data({removed.position, removed.range.length});
    growth.count_extent(removed, -1);
  }
  store_up_to(extent.get_end());
  append_nonempty(replacement_, suffix);
  cache_.replace_extents(*page, slot, covered.size(), replacement_);
  return growth;
}

void ExtentIndex::relocate_extent(CopyId copy, const Extent& source, Position target) {
  for (const Extent& existing : find_extents(copy, source.range)) {
    const bool is_same_data = existing.position - existing.range.offset == source.position - source.range.offset;
    if (!existing.has_data() || !is_same_data) continue;
    const Extent removed = existing.clip(source.range.offset, source.get_end());
    const std::uint32_t checksum = target == Extent::kLost ? 0 : source.checksum;
    const Extent moved =
        Extent{source.range, existing.stamp, target, 0, checksum}.clip(removed.range.offset, removed.get_end());
    if (target != source.position) {
      usage_.remove_live_data({removed.position, removed.range.length});
      if (moved.has_data()) usage_.add_live_data(moved.position, {copy, moved.range});
    }
    replace_extent(copy, existing,
                   {existing.clip(0, source.range.offset), moved, existing.clip(source.get_end(), kMaxObjectSize)});
  }
}

ExtentRange ExtentIndex::remove_tombstones(CopyId copy, ExtentRange range,
                                           const std::function<bool(const Extent&)>& is_expired, std::size_t& budget) {
  const ExtentList extents = find_extents(copy, range, budget);
  for (const Extent& extent : extents) {
    if (!extent.is_allocated() && is_expired(extent)) replace_extent(copy, extent, {});
  }
  budget -= extents.size();
  return budget > 0 ? ExtentRange{} : Extent{range}.clip(extents.back().get_end(), kMaxObjectSize).range;
}

ByteGrowth ExtentIndex::remove_extents(CopyId copy, ExtentRange range) {
  ByteGrowth growth;
  for (const Extent& existing : find_extents(copy, range)) {
    const Extent removed = existing.clip(range.offset, range.offset + range.length);
    if (removed.has_data()) usage_.remove_live_data({removed.position, removed.range.length});
    growth.count_extent(removed, -1);
    replace_extent(copy, existing, {existing.clip(0, range.offset), existing.clip(removed.get_end(), kMaxObjectSize)});
  }
  return growth;
}

void ExtentIndex::replace_extent(CopyId copy, const Extent& existing, std::initializer_list<Extent> parts) {
  ExtentCache::Page* page = cache_.load_page(copy, existing.get_start_address());
  if (page == nullptr) return;
  const std::size_t slot = page->find_slot(existing.get_start_address());
  FHV_CHECK(slot < page->extents.size() && page->extents[slot].get_end() == existing.get_end());
  replacement_.clear();
  for (const Extent& part : parts) append_nonempty(replacement_, part);
  cache_.replace_extents(*page, slot, 1, replacement_);
}

}  // namespace fhv::store
