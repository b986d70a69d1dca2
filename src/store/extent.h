#pragma once

#include <boost/container/small_vector.hpp>

#include "store/frame.h"
#include "store/index_schema.h"
#include "store/store.h"
#include "store/table.h"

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
  Extent clip(std::uint64_t start, std::uint64_t end) const {
    start = std::clamp(start, range.offset, get_end());
    end = std::clamp(end, start, get_end());
    return {{range.object, start, end - start}, stamp, has_data() ? position + (start - range.offset) : position};
  }
};
using ExtentList = boost::container::small_vector<Extent, 4>;

// The value of an index entry. The key holds the extent's end, so that one forward seek finds the extent that contains
// an offset.
struct ExtentValue {
  Sequence stamp = 0;
  std::uint64_t length = 0;
  Position position = 0;

  static ExtentValue make_value(const Extent& extent) { return {extent.stamp, extent.range.length, extent.position}; }
  Extent make_extent(std::uint64_t object, std::uint64_t end) const {
    return {{object, end - length, length}, stamp, position};
  }
};

inline Extent decode_extent(std::string_view key, std::string_view encoded_value) {
  ExtentValue value;
  std::memcpy(&value, encoded_value.data(), sizeof value);
  return value.make_extent(get_key_number(key, 1), get_key_number(key, 2));
}

struct ByteAddress {
  std::uint64_t object = 0;
  std::uint64_t offset = 0;
};

// Iterates in address order over a copy's extents whose last byte is in [start, end). Any change to the table
// invalidates it.
class ExtentCursor {
 public:
  ExtentCursor(Table& table, CopyId copy, ByteAddress start, ByteAddress end, std::optional<StampFilter> filter = {})
      : cursor_(table, make_bound(copy, start), make_bound(copy, end), filter) {}
  bool is_valid() const { return cursor_.is_valid(); }
  void advance() { cursor_.advance(); }

  Extent get_extent() const { return decode_extent(cursor_.get_key(), cursor_.get_value()); }

 private:
  static IndexKey make_bound(CopyId copy, ByteAddress address) {
    return {KeyKind::extent, {copy, address.object, std::min(address.offset, kMaxObjectSize) + 1}};
  }

  Table::Cursor cursor_;
};

// Calls `visit` with each whole extent that intersects `range`, until it returns false.
template <typename Visitor>
void visit_extents(Table& table, CopyId copy, ExtentRange range, Visitor visit) {
  if (range.length == 0) return;
  const std::uint64_t end = range.offset + range.length;
  for (ExtentCursor cursor(table, copy, {range.object, range.offset}, {range.object, kMaxObjectSize});
       cursor.is_valid(); cursor.advance()) {
    const Extent extent = cursor.get_extent();
    if (extent.range.offset >= end || !visit(extent) || extent.get_end() >= end) return;
  }
}

}  // namespace fhv::store
