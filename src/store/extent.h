#pragma once

#include <boost/container/small_vector.hpp>

#include "store/frame.h"
#include "store/index_schema.h"
#include "store/remote_extent.h"

namespace fhv::store {

struct ByteAddress {
  std::uint64_t object = 0;
  std::uint64_t offset = 0;
  auto operator<=>(const ByteAddress&) const = default;
};
// Above the address of every byte.
inline constexpr ByteAddress kAddressLimit{~0ULL, kMaxObjectSize};

// A write is stored as extents of at most this size, which bounds the read that verifies a part of one.
inline constexpr std::uint64_t kMaxChecksummedSize = 256 * kKiB;
// Returns 0 for a checksum that no write has produced. Release 0.5.0 gave joined extents the checksum of the first.
inline std::uint32_t filter_checksum(std::uint32_t checksum, std::uint64_t length) {
  return length <= kMaxChecksummedSize ? checksum : 0;
}
// The checksums of those extents in order, for each write of a mutation. One that release 0.5 has logged has none.
using WriteChecksums = std::vector<std::uint32_t>;

// The extent with a checksum from which a part was cut. Its other bytes stay beside the part's until their segment is
// freed. See store/part_checksums.h.
struct ParentExtent {
  std::uint32_t checksum = 0;  // 0 if there is no such extent.
  std::uint32_t offset = 0;    // Of the part within it.
  std::uint32_t length = 0;
};

// A stamped byte range of an object. The extents of a copy do not overlap.
struct Extent {
  static constexpr Position kTombstone = ~0ULL;
  static constexpr Position kLost = ~0ULL - 1;  // The data failed its checksum when it was to be relocated.

  ExtentRange range;
  Sequence stamp = 0;
  Position position = kTombstone;  // Of a remote extent: RemoteDescriptor::base.
  Sequence offload_stamp = 0;      // 0 unless the extent is remote.
  std::uint32_t checksum = 0;      // As in Operation. A part of an extent has a parent instead.
  ParentExtent parent;

  std::uint64_t get_end() const { return range.offset + range.length; }
  ByteAddress get_start_address() const { return {range.object, range.offset}; }
  ByteAddress get_end_address() const { return {range.object, get_end()}; }
  bool is_allocated() const { return position != kTombstone; }
  bool has_data() const { return position < kLost && !is_remote(); }
  bool is_remote() const { return offload_stamp != 0; }
  bool is_local() const { return is_allocated() && !is_remote(); }
  Sequence get_change_stamp() const { return std::max(stamp, offload_stamp); }
  bool has_parent() const { return parent.checksum != 0; }
  // Precondition: has_parent().
  StreamRange get_parent_data() const { return {position - parent.offset, parent.length}; }
  // Whether both are parts of one extent, or neither has a parent.
  bool shares_parent(const Extent& other) const {
    return parent.checksum == other.parent.checksum && parent.length == other.parent.length &&
           (!has_parent() || get_parent_data().position == other.get_parent_data().position);
  }
  // Precondition: is_remote().
  RemoteExtent get_remote_extent() const { return RemoteDescriptor{position}.locate_range(range); }
  bool overrides_extent(const Extent& existing) const {
    return stamp > existing.stamp ||
           (stamp == existing.stamp && position != kLost && offload_stamp >= existing.offload_stamp);
  }
  // Returns the intersection with [start, end), which may be empty.
  Extent clip(std::uint64_t start, std::uint64_t end) const {
    start = std::clamp(start, range.offset, get_end());
    end = std::clamp(end, start, get_end());
    Extent part = *this;
    part.range = {range.object, start, end - start};
    if (has_data()) part.position += start - range.offset;
    if (checksum != 0 && part.range.length != range.length)
      part.parent = {std::exchange(part.checksum, 0), 0, static_cast<std::uint32_t>(range.length)};
    if (part.has_parent()) part.parent.offset += start - range.offset;
    return part;
  }
};
using ExtentList = boost::container::small_vector<Extent, 4>;

// A change in the lengths of the allocated extents.
struct ByteGrowth {
  std::int64_t local_bytes = 0;
  std::int64_t remote_bytes = 0;

  // `sign` is -1 for a removed extent.
  void count_extent(const Extent& extent, std::int64_t sign = 1) {
    if (extent.is_allocated()) (extent.is_remote() ? remote_bytes : local_bytes) += sign * extent.range.length;
  }
  ByteGrowth& operator+=(ByteGrowth other) {
    return *this = {local_bytes + other.local_bytes, remote_bytes + other.remote_bytes};
  }
};

}  // namespace fhv::store
