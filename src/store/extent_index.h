#pragma once

#include "store/extent_cursor.h"
#include "store/segment_usage.h"

namespace fhv::store {

// Changes the extents of copies, and keeps the segments' live bytes in step.
class ExtentIndex {
 public:
  ExtentIndex(Table& table, SegmentUsage& usage, std::size_t cache_bytes = ExtentCache::kDefaultByteCount)
      : usage_(usage), cache_(table, cache_bytes) {}

  // Returns the whole extents that intersect `range`, but at most `max_count`.
  ExtentList find_extents(CopyId copy, ExtentRange range, std::size_t max_count = SIZE_MAX);
  // Returns all of them, or nullopt if that would need the table.
  std::optional<ExtentList> find_cached_extents(CopyId copy, ExtentRange range);
  // Loads the pages of `range` into the cache, until they hold about `max_count` extents.
  void load_extents(CopyId copy, ExtentRange range, std::size_t max_count);
  // Stores `extent` wherever the existing stamp is not higher. Returns the change in allocated bytes.
  ByteGrowth store_extent(CopyId copy, Extent extent) {
    std::size_t budget = SIZE_MAX;
    return store_prefix(copy, extent, budget);
  }
  // The same for a prefix of `remainder` that covers about `budget` extents, which must be positive. Removes that
  // prefix from `remainder`, and subtracts its extents from `budget`.
  ByteGrowth store_prefix(CopyId copy, Extent& remainder, std::size_t& budget);
  // Wherever the index still has the data of `source`, points it to the same offset from `target`, which may be kLost.
  // The data takes the checksum of `source`.
  void relocate_extent(CopyId copy, const Extent& source, Position target);
  // Removes the tombstones that intersect `range` and satisfy `is_expired`. Subtracts the extents that it examines from
  // `budget`, which must be positive, and returns the part of `range` that it did not reach.
  ExtentRange remove_tombstones(CopyId copy, ExtentRange range, const std::function<bool(const Extent&)>& is_expired,
                                std::size_t& budget);
  // Leaves a hole in `range`, without a tombstone. Returns the change in allocated bytes.
  ByteGrowth remove_extents(CopyId copy, ExtentRange range);

  SegmentUsage& get_segment_usage() { return usage_; }
  const ExtentCache& get_cache() const { return cache_; }
  // The estimated size of the changed pages that are not in the table yet. A checkpoint needs all of them there.
  std::uint64_t get_unsaved_bytes() const { return cache_.get_dirty_count() * kTypicalPageSize; }
  std::size_t get_unsaved_count() const { return cache_.get_dirty_count(); }
  void save_pages(std::size_t max_count = SIZE_MAX) { cache_.save_pages(max_count); }

 private:
  static constexpr std::uint64_t kTypicalPageSize = 12 * kMaxPageExtents;

  // Calls `visit` with the extents of each page that intersect `range`, until it returns false. Returns false if
  // `get_page` supplied no page.
  bool visit_pages(ExtentRange range, auto get_page, auto visit);
  // Replaces the stored extent `existing` by the nonempty elements of `parts`, which lie within it.
  void replace_extent(CopyId copy, const Extent& existing, std::initializer_list<Extent> parts);

  SegmentUsage& usage_;
  ExtentCache cache_;
  std::vector<Extent> replacement_;  // Reused by each change.
};

}  // namespace fhv::store
