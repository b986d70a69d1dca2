#pragma once

#include <boost/container/small_vector.hpp>

#include "store/segment_usage.h"

namespace fhv::store {

// A stamped byte range of an object. The extents of a copy do not overlap.
struct Extent {
  static constexpr Position kTombstone = ~0ULL;
  static constexpr Position kLost = ~0ULL - 1;  // The data failed its checksum when it was to be relocated.

  ExtentRange range;
  Sequence stamp = 0;
  Position position = kTombstone;

  std::uint64_t get_end() const { return range.offset + range.length; }
  bool is_allocated() const { return position != kTombstone; }
  bool has_data() const { return position < kLost; }
  // Returns the intersection with [start, end), which may be empty.
  Extent clip(std::uint64_t start, std::uint64_t end) const;
};
using ExtentList = boost::container::small_vector<Extent, 4>;

// Iterates over a copy's extents in address order, from the one that contains or follows (`object`, `offset`) to the
// end of `last_object`. Any change to the table invalidates it.
class ExtentCursor {
 public:
  ExtentCursor(Table& table, CopyId copy, std::uint64_t object, std::uint64_t offset, std::uint64_t last_object,
               std::optional<StampFilter> filter = {});
  bool is_valid() const { return cursor_.is_valid(); }
  Extent get_extent() const;
  void advance() { cursor_.advance(); }

 private:
  Table::Cursor cursor_;
};

// Calls `visit` with each whole extent that intersects `range`, until it returns false.
template <typename Visitor>
void visit_extents(Table& table, CopyId copy, ExtentRange range, Visitor visit) {
  if (range.length == 0) return;
  const std::uint64_t end = range.offset + range.length;
  for (ExtentCursor cursor(table, copy, range.object, range.offset, range.object); cursor.is_valid();
       cursor.advance()) {
    const Extent extent = cursor.get_extent();
    if (extent.range.offset >= end || !visit(extent) || extent.get_end() >= end) return;
  }
}

// Changes the extents of copies, and keeps the segments' live bytes in step.
class ExtentIndex {
 public:
  ExtentIndex(Table& table, SegmentUsage& usage) : table_(table), usage_(usage) {}

  // Stores `extent` wherever the existing stamp is not higher. Returns the change in allocated bytes.
  std::int64_t store_extent(CopyId copy, const Extent& extent);
  // Wherever the index still has the data of `source`, points it to the same offset from `target`, which may be kLost.
  void relocate_extent(CopyId copy, const Extent& source, Position target);
  // Removes the tombstones that intersect `range` and are stamped at or below `horizon`.
  void remove_tombstones(CopyId copy, ExtentRange range, Sequence horizon);

 private:
  ExtentList find_extents(CopyId copy, ExtentRange range);
  void put_entry(CopyId copy, const Extent& extent);
  void add_extent(CopyId copy, const Extent& extent);
  // Removes [start, end) from the entry `existing`, and returns the removed part. Its key stays for the caller to reuse
  // or delete if nothing remains after `end`.
  Extent cut_extent(CopyId copy, const Extent& existing, std::uint64_t start, std::uint64_t end);

  Table& table_;
  SegmentUsage& usage_;
};

}  // namespace fhv::store
