#pragma once

#include <boost/container/small_vector.hpp>

#include "store/frame.h"
#include "store/index_schema.h"
#include "store/store.h"

namespace fhv::store {

struct ByteAddress {
  std::uint64_t object = 0;
  std::uint64_t offset = 0;
  auto operator<=>(const ByteAddress&) const = default;
};
// Above the address of every byte.
inline constexpr ByteAddress kAddressLimit{~0ULL, kMaxObjectSize};

// A stamped byte range of an object. The extents of a copy do not overlap.
struct Extent {
  static constexpr Position kTombstone = ~0ULL;
  static constexpr Position kLost = ~0ULL - 1;  // The data failed its checksum when it was to be relocated.

  ExtentRange range;
  Sequence stamp = 0;
  Position position = kTombstone;

  std::uint64_t get_end() const { return range.offset + range.length; }
  ByteAddress get_start_address() const { return {range.object, range.offset}; }
  ByteAddress get_end_address() const { return {range.object, get_end()}; }
  bool is_allocated() const { return position != kTombstone; }
  bool has_data() const { return position < kLost; }
  bool overrides_extent(const Extent& existing) const {
    return stamp > existing.stamp || (stamp == existing.stamp && position != kLost);
  }
  // Returns the intersection with [start, end), which may be empty.
  Extent clip(std::uint64_t start, std::uint64_t end) const {
    start = std::clamp(start, range.offset, get_end());
    end = std::clamp(end, start, get_end());
    return {{range.object, start, end - start}, stamp, has_data() ? position + (start - range.offset) : position};
  }
};
using ExtentList = boost::container::small_vector<Extent, 4>;

}  // namespace fhv::store
