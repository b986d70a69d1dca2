#include "store/extent_cache.h"

#include <xxhash.h>

namespace fhv::store {
namespace {

constexpr std::uint64_t kPageSpan = 512 * kKiB;
constexpr std::size_t kMaxPageExtents = 1024;
constexpr std::uint64_t kMaxLookupLength = 128 * kKiB;
// A lookup ends at the first extent that reaches its end. In a sparse object, a seek finds that one sooner.
constexpr std::uint64_t kMaxLookupPages = 3;
// About 150 MiB: 16 GiB of data in 4 KiB extents. A page's own overhead counts as a few extents.
constexpr std::uint64_t kMaxExtentCount = 4'000'000;
constexpr std::uint64_t kPageOverhead = 6;
// Loading a page costs several seeks, so a full cache admits only one of this many misses.
constexpr std::uint64_t kAdmissionInterval = 16;

std::uint32_t get_relative_end(const Extent& extent) { return (extent.get_end() - 1) % kPageSpan + 1; }

}  // namespace

std::size_t ExtentCache::PageKeyHash::operator()(const PageKey& key) const { return XXH3_64bits(&key, sizeof key); }

std::size_t ExtentCache::Page::estimate_slot(std::uint32_t end) const { return (end - 1) * ends.size() / kPageSpan; }

std::size_t ExtentCache::Page::find_slot(std::uint32_t end) const {
  const std::size_t slot = estimate_slot(end);
  if (slot < ends.size() && ends[slot] >= end && (slot == 0 || ends[slot - 1] < end)) return slot;
  return std::ranges::lower_bound(ends, end) - ends.begin();
}

void ExtentCache::prefetch_extent(CopyId copy, ByteAddress address) const {
  const auto found = pages_.find({copy, address.object, address.offset / kPageSpan});
  if (found == pages_.end()) return;
  const Page& page = found->second;
  const std::size_t slot = page.estimate_slot(address.offset % kPageSpan + 1);
  __builtin_prefetch(page.ends.data() + slot);
  __builtin_prefetch(page.values.data() + slot);
}

ExtentList ExtentCache::find_extents(CopyId copy, ExtentRange range, std::size_t max_count, bool may_load) {
  ExtentList extents;
  if (range.length == 0 || search_pages(copy, range, may_load, extents)) return extents;
  extents.clear();
  visit_extents(table_, copy, range, [&](const Extent& extent) {
    extents.push_back(extent);
    return extents.size() < max_count;
  });
  return extents;
}

std::optional<ExtentList> ExtentCache::find_cached_extents(CopyId copy, ExtentRange range) {
  std::optional<ExtentList> extents(std::in_place);
  if (!search_pages(copy, range, /*may_load=*/false, *extents)) extents.reset();
  return extents;
}

bool ExtentCache::search_pages(CopyId copy, ExtentRange range, bool may_load, ExtentList& extents) {
  if (range.length > kMaxLookupLength) return false;
  const std::uint64_t end = range.offset + range.length;
  const std::uint64_t first = range.offset / kPageSpan;
  for (std::uint64_t index = first; index < first + kMaxLookupPages; ++index) {
    const PageKey key{copy, range.object, index};
    const auto found = pages_.find(key);
    const Page* page = found != pages_.end() ? &found->second : nullptr;
    if (page == nullptr && may_load) page = load_page(key);
    if (page == nullptr || page->is_overfull) return false;
    for (auto slot = index == first ? page->find_slot(range.offset % kPageSpan + 1) : 0; slot < page->ends.size();
         ++slot) {
      const Extent extent = page->values[slot].make_extent(range.object, index * kPageSpan + page->ends[slot]);
      if (extent.range.offset < end) extents.push_back(extent);
      if (extent.get_end() >= end) return true;
    }
  }
  return false;
}

const ExtentCache::Page* ExtentCache::load_page(const PageKey& key) {
  if (extent_count_ >= kMaxExtentCount && ++miss_count_ % kAdmissionInterval != 0) return nullptr;
  Page page;
  const std::uint64_t start = key.index * kPageSpan;
  for (ExtentCursor cursor(table_, key.copy, {key.object, start}, {key.object, start + kPageSpan});
       cursor.is_valid() && !page.is_overfull; cursor.advance()) {
    const Extent extent = cursor.get_extent();
    page.ends.push_back(get_relative_end(extent));
    page.values.push_back(ExtentValue::make_value(extent));
    if (page.ends.size() > kMaxPageExtents) page = {.is_overfull = true};
  }
  if (table_.has_error()) return nullptr;
  evict_pages();
  extent_count_ += kPageOverhead + page.ends.size();
  load_order_.push_back(key);
  return &(pages_[key] = std::move(page));
}

ExtentCache::Page* ExtentCache::find_page(CopyId copy, const Extent& extent) {
  const auto found = pages_.find({copy, extent.range.object, (extent.get_end() - 1) / kPageSpan});
  return found == pages_.end() || found->second.is_overfull ? nullptr : &found->second;
}

void ExtentCache::put_extent(CopyId copy, const Extent& extent) {
  Page* page = find_page(copy, extent);
  if (page == nullptr) return;
  const std::uint32_t end = get_relative_end(extent);
  const std::size_t slot = page->find_slot(end);
  if (slot < page->ends.size() && page->ends[slot] == end) {
    page->values[slot] = ExtentValue::make_value(extent);
  } else if (page->ends.size() == kMaxPageExtents) {
    extent_count_ -= page->ends.size();
    *page = {.is_overfull = true};
  } else {
    page->ends.insert(page->ends.begin() + slot, end);
    page->values.insert(page->values.begin() + slot, ExtentValue::make_value(extent));
    ++extent_count_;
    evict_pages();
  }
}

void ExtentCache::delete_extent(CopyId copy, const Extent& extent) {
  Page* page = find_page(copy, extent);
  if (page == nullptr) return;
  const std::size_t slot = page->find_slot(get_relative_end(extent));
  page->ends.erase(page->ends.begin() + slot);
  page->values.erase(page->values.begin() + slot);
  --extent_count_;
}

void ExtentCache::evict_pages() {
  for (; extent_count_ > kMaxExtentCount + kMaxPageExtents; load_order_.pop_front()) {
    const auto oldest = pages_.find(load_order_.front());
    extent_count_ -= kPageOverhead + oldest->second.ends.size();
    pages_.erase(oldest);
  }
}

}  // namespace fhv::store
