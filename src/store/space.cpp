#include "store/space.h"

#include <bit>

#include "store/segment_usage.h"

namespace fhv::store {
namespace {

// Two for the victims of garbage collection, and the next segment of each stream.
constexpr std::uint64_t kWorkingSegments = 4;
constexpr std::uint64_t kRelocationSegments = 2;
constexpr std::uint64_t kStreamCount = 2;
constexpr std::uint64_t kWorkingIndexBytes = 2 * kMiB;
constexpr std::uint64_t kMaxBaseReserveSize = 128 * kMiB;
constexpr std::uint64_t kMaxReserveSize = 256 * kMiB;
constexpr std::uint64_t kReserveDivisor = 64;

}  // namespace

std::uint64_t SpaceSample::get_working_bytes() const {
  return kWorkingSegments * segment_size + kWorkingIndexBytes + std::min(index_bytes, kGiB);
}

std::uint64_t SpaceSample::get_base_reserve_size() const {
  return std::clamp(std::bit_floor((segment_bytes + index_bytes) / kReserveDivisor), kMinReserveSize,
                    kMaxBaseReserveSize);
}

std::uint64_t SpaceSample::get_max_reserve_size() const {
  return std::min(kMinReserveSize + capacity_bytes / kReserveDivisor, kMaxReserveSize);
}

Space divide_space(const SpaceSample& sample) {
  const std::uint64_t capacity = sample.capacity_bytes, segment_size = sample.segment_size;
  const std::uint64_t fixed_bytes = sample.index_bytes + sample.get_working_bytes() + sample.get_max_reserve_size();
  Space space{.capacity_bytes = capacity,
              .slack_bytes = subtract_saturating(capacity, fixed_bytes + sample.live_bytes)};
  // Relocation has segments of its own, so that it does not take the last writable bytes from a light writer.
  const std::uint64_t own_relocated_bytes = std::min(sample.relocated_bytes, kRelocationSegments * segment_size);
  space.writable_bytes = subtract_saturating(capacity + own_relocated_bytes, fixed_bytes + sample.segment_bytes);

  // Garbage stays in the open segments, and in those of the highest rank.
  const std::uint64_t uncollectable_bytes = kStreamCount * segment_size + capacity / SegmentUsage::kRankCount;
  const std::uint64_t collectable_bytes = subtract_saturating(space.slack_bytes, uncollectable_bytes);
  space.overwrite_bytes = std::max(collectable_bytes, space.writable_bytes);
  space.growth_bytes = subtract_saturating(collectable_bytes, capacity / kGrowthMarginDivisor + sample.deferred_bytes);

  const std::uint64_t essential_bytes = sample.get_startup_bytes() + kMinReserveSize / 4;  // With the votes' part.
  const std::uint64_t committed_bytes = sample.segment_bytes + sample.index_bytes + essential_bytes;
  const std::uint64_t spare_bytes = subtract_saturating(sample.min_capacity_bytes, committed_bytes);
  const std::uint64_t protected_bytes = sample.get_base_reserve_size() * 3 / 4 - kMinReserveSize / 2;
  space.is_reserve_exhausted = spare_bytes < protected_bytes;
  space.overdraft_bytes = subtract_saturating(spare_bytes, protected_bytes / 2);
  // Between two checkpoints, relocation takes one segment, or half of the writable bytes if that is more.
  if (sample.relocated_bytes <= std::max(segment_size, space.writable_bytes)) {
    space.relocation_bytes = spare_bytes / kRelocationSegments;
  }
  const bool can_relocate =
      sample.min_capacity_bytes + sample.unwritten_bytes >= committed_bytes + kRelocationSegments * segment_size;
  if (!can_relocate && sample.relocated_bytes == 0) space.exclude_garbage();
  return space;
}

}  // namespace fhv::store
