#include "store/deferred_punches.h"

namespace fhv::store {
namespace {

// Removing an extent takes about 1 µs.
constexpr std::size_t kFirstStepExtents = 512;
constexpr std::size_t kLaterStepExtents = 128;
// Every access to the copy searches the list, so beyond this size its oldest element is completed.
constexpr std::size_t kMaxDeferredCount = 256;

}  // namespace

std::int64_t DeferredPunches::start_punch(ExtentIndex& index, CopyId copy, const Extent& tombstone) {
  std::int64_t growth = 0;
  for (const Extent& earlier : take_range(tombstone.range)) {
    if (earlier.stamp > tombstone.stamp) growth += index.store_extent(copy, earlier);
  }
  Extent remainder = tombstone;
  growth += index.store_prefix(copy, remainder, kFirstStepExtents);
  if (remainder.range.length > 0) tombstones_.push_back(remainder);
  return growth + complete_range(index, copy, ExtentRange{});
}

std::int64_t DeferredPunches::run_step(ExtentIndex& index, CopyId copy) {
  const std::int64_t growth = index.store_prefix(copy, tombstones_.front(), kLaterStepExtents);
  if (tombstones_.front().range.length == 0) tombstones_.erase(tombstones_.begin());
  return growth;
}

std::int64_t DeferredPunches::complete_range(ExtentIndex& index, CopyId copy, std::optional<ExtentRange> range) {
  std::int64_t growth = 0;
  for (const Extent& part : take_range(range.value_or(ExtentRange{}))) growth += index.store_extent(copy, part);
  while (tombstones_.size() > (range ? kMaxDeferredCount : 0)) growth += run_step(index, copy);
  return growth;
}

ExtentList DeferredPunches::take_range(ExtentRange range) {
  ExtentList taken;
  const std::uint64_t end = range.offset + range.length;
  for (std::size_t slot = 0, count = tombstones_.size(); slot < count; ++slot) {
    const Extent whole = tombstones_[slot], overlap = whole.clip(range.offset, end);
    if (whole.range.object != range.object || overlap.range.length == 0) continue;
    taken.push_back(overlap);
    tombstones_[slot] = whole.clip(0, range.offset);
    tombstones_.push_back(whole.clip(end, kMaxObjectSize));
  }
  std::erase_if(tombstones_, [](const Extent& tombstone) { return tombstone.range.length == 0; });
  return taken;
}

}  // namespace fhv::store
