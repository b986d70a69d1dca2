#pragma once

#include "store/extent_cache.h"

namespace fhv::store {

// Iterates in address order over a copy's pages that end above `start`, without adding any to the cache. Any change to
// the table or the cache invalidates it.
class PageCursor {
 public:
  // `cache` is null for a table that holds a committed checkpoint. With `filter`, a page that has no selected extent
  // may be skipped, or appear empty and with an outdated end.
  PageCursor(Table& table, const ExtentCache* cache, CopyId copy, ByteAddress start,
             std::optional<StampFilter> filter = {});

  bool is_valid() const { return is_valid_; }
  // The first page can have extents below `start`.
  std::span<const Extent> get_extents() const { return extents_; }
  ByteAddress get_end() const { return end_; }
  void advance();

 private:
  Table& table_;
  CopyId copy_;
  std::optional<StampFilter> filter_;
  ExtentCache::PageMap::const_iterator next_cached_{}, cached_end_{};
  std::optional<Table::Cursor> cursor_;  // If it exists, it is at the current page.
  std::vector<Extent> decoded_;
  std::span<const Extent> extents_;
  ByteAddress end_;
  bool is_valid_ = false;
};

// Calls `visit` with each whole extent that intersects `range`, until it returns false.
template <typename Visitor>
void visit_extents(Table& table, const ExtentCache* cache, CopyId copy, ExtentRange range, Visitor visit) {
  if (range.length == 0) return;
  const ByteAddress start{range.object, range.offset}, end{range.object, range.offset + range.length};
  for (PageCursor cursor(table, cache, copy, start); cursor.is_valid(); cursor.advance()) {
    for (const Extent& extent : cursor.get_extents().subspan(find_extent_slot(cursor.get_extents(), start))) {
      if (extent.get_start_address() >= end || !visit(extent)) return;
    }
    if (cursor.get_end() >= end) return;
  }
}

}  // namespace fhv::store
