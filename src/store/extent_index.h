#pragma once

#include "store/extent_cache.h"
#include "store/segment_usage.h"

namespace fhv::store {

// Changes the extents of copies, and keeps the segments' live bytes in step.
class ExtentIndex {
 public:
  ExtentIndex(Table& table, SegmentUsage& usage) : table_(table), usage_(usage) {}

  // Returns the whole extents that intersect `range`.
  ExtentList find_extents(CopyId copy, ExtentRange range) { return cache_.find_extents(copy, range, SIZE_MAX); }
  std::optional<ExtentList> find_cached_extents(CopyId copy, ExtentRange range) {
    return cache_.find_cached_extents(copy, range);
  }
  void prefetch_extent(CopyId copy, ByteAddress address) const { cache_.prefetch_extent(copy, address); }
  // Stores `extent` wherever the existing stamp is not higher. Returns the change in allocated bytes.
  std::int64_t store_extent(CopyId copy, Extent extent) {
    std::size_t budget = SIZE_MAX;
    return store_prefix(copy, extent, budget);
  }
  // The same for a prefix of `remainder` that covers about `budget` extents, which must be positive. Removes that
  // prefix from `remainder`, and subtracts its extents from `budget`.
  std::int64_t store_prefix(CopyId copy, Extent& remainder, std::size_t& budget);
  // Wherever the index still has the data of `source`, points it to the same offset from `target`, which may be kLost.
  void relocate_extent(CopyId copy, const Extent& source, Position target);
  // Removes the tombstones that intersect `range` and are stamped at or below `horizon`. Subtracts the extents that it
  // examines from `budget`, which must be positive, and returns the part of `range` that it did not reach.
  ExtentRange remove_tombstones(CopyId copy, ExtentRange range, Sequence horizon, std::size_t& budget);

 private:
  void delete_entry(CopyId copy, const Extent& extent);
  void put_entry(CopyId copy, const Extent& extent);
  void add_extent(CopyId copy, const Extent& extent);
  // Removes [start, end) from the entry `existing`, and returns the removed part. Its key stays for the caller to reuse
  // or delete if nothing remains after `end`.
  Extent cut_extent(CopyId copy, const Extent& existing, std::uint64_t start, std::uint64_t end);

  Table& table_;
  SegmentUsage& usage_;
  ExtentCache cache_{table_};
};

}  // namespace fhv::store
