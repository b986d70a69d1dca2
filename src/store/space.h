#pragma once

// Divides a store's capacity. From the bottom: live data, room for growth, room for garbage, and the reserve. See
// journal/decisions/full-disks.md.

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"

namespace fhv::store {

// A reserve of this size covers a start, votes, a mirror's writes in flight, and deletions, with a quarter each.
inline constexpr std::uint64_t kMinReserveSize = 4 * kMiB;

inline std::uint64_t subtract_saturating(std::uint64_t left, std::uint64_t right) {
  return left - std::min(left, right);
}

// What a store holds. All amounts are bytes on the disk.
struct SpaceSample {
  std::uint64_t segment_size = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t min_capacity_bytes = 0;  // What the file system has certainly granted of that.
  std::uint64_t unwritten_bytes = 0;     // The part of segment_bytes that is still in memory.
  std::uint64_t segment_bytes = 0;       // Up to the ends of the streams, garbage included.
  std::uint64_t live_bytes = 0;          // The part of segment_bytes that the index refers to.
  std::uint64_t index_bytes = 0;
  std::uint64_t buffered_bytes = 0;   // What the next checkpoint adds to the index, at most.
  std::uint64_t relocated_bytes = 0;  // Written by garbage collection, whose victims await a checkpoint.
  std::uint64_t deferred_bytes = 0;   // What deferred writes will add to live_bytes, at most.

  // A compaction writes its output before it deletes its input, which is at most a few hundred MiB.
  std::uint64_t get_working_bytes() const;
  // The size of the reserve file while the store is idle, and the limit to which it grows with the uncommitted data.
  std::uint64_t get_base_reserve_size() const;
  std::uint64_t get_max_reserve_size() const;
  // The part of the reserve file that a start needs, and that the log therefore never takes.
  std::uint64_t get_startup_bytes() const { return buffered_bytes + kMinReserveSize / 4; }
};

struct Space {
  std::uint64_t capacity_bytes = 0;
  // These three do not depend on the amount of garbage.
  std::uint64_t slack_bytes = 0;      // What neither live data nor the reserve takes.
  std::uint64_t overwrite_bytes = 0;  // The part of the slack that garbage collection can always make writable.
  std::uint64_t growth_bytes = 0;     // The part of that which live data may take.

  std::uint64_t writable_bytes = 0;    // What can be written now without the reserve.
  std::uint64_t overdraft_bytes = 0;   // The same with the reserve, for mutations that can no longer be refused.
  std::uint64_t relocation_bytes = 0;  // The live data of the largest victim that garbage collection may take now.
  bool is_reserve_exhausted = false;   // What remains is kept for garbage collection, votes and a start.

  // Whether writes are limited in rate, and checkpoints follow the need for space instead of the ticks.
  bool is_tight() const { return writable_bytes < std::min(capacity_bytes / 4, 2 * kGiB); }
  // Takes it that garbage collection will free nothing.
  void exclude_garbage() {
    overwrite_bytes = writable_bytes;
    growth_bytes = std::min(growth_bytes, writable_bytes);
  }
};

Space divide_space(const SpaceSample& sample);

}  // namespace fhv::store
