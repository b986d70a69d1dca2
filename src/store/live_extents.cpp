#include "store/live_extents.h"

#include "io/background.h"
#include "store/time_slice.h"

namespace fhv::store {
namespace {

// Gathers the parts of extents whose data is in one segment.
class LiveExtentSet {
 public:
  LiveExtentSet(const Layout& layout, SegmentId segment) : layout_(layout), segment_(segment) {}

  void add_extent(CopyId copy, const Extent& extent) {
    if (!extent.has_data()) return;
    split_extent(extent, layout_.get_segment_payload_size(), [&](const Extent& part) {
      if (layout_.get_segment(part.position) == segment_) extents_.push_back({copy, part});
    });
  }

  // Searches the committed index, which has a superset of what is live now. Blocks.
  Status add_committed_extents(const Database& database, std::vector<SummaryEntry> entries) {
    // Consecutive seeks then tend to use the same blocks.
    std::ranges::sort(entries, {}, [](const SummaryEntry& entry) {
      return std::tuple(entry.copy, entry.range.object, entry.range.offset);
    });
    Table table(database, Family::extents);
    for (const SummaryEntry& entry : entries) {
      yield_cpu_periodically();
      visit_extents(table, nullptr, entry.copy, entry.range, [&](const Extent& extent) {
        add_extent(entry.copy, extent);
        return true;
      });
    }
    return table.take_status();
  }

  // Several entries of a summary can lead to one extent, and see it before and after a split.
  std::vector<LiveExtent> make_disjoint(std::uint64_t max_length) {
    std::ranges::sort(extents_, {}, [](const LiveExtent& live) { return live.extent.position; });
    std::vector<LiveExtent> result;
    Position covered_end = 0;
    for (const LiveExtent& live : extents_) {
      const Extent& extent = live.extent;
      const std::uint64_t overlap = covered_end - std::min(covered_end, extent.position);
      const Extent uncovered = extent.clip(extent.range.offset + overlap, kMaxObjectSize);
      // An extent that fits stays whole, and so keeps its checksum.
      split_extent(uncovered, uncovered.range.length <= max_length ? UINT64_MAX : max_length,
                   [&](const Extent& part) { result.push_back({live.copy, part}); });
      covered_end = std::max(covered_end, extent.position + extent.range.length);
    }
    return result;
  }

 private:
  Layout layout_;
  SegmentId segment_;
  std::vector<LiveExtent> extents_;
};

}  // namespace

// A lookup in the extent cache costs a twentieth of a seek in the database, which is left for the cache's misses.
Task<Result<std::vector<LiveExtent>>> find_live_extents(Components components, SegmentId segment,
                                                        std::uint64_t max_length) {
  auto& [database, index, catalog, files, streams, worker] = components;
  const auto summary = co_await worker.run([&database, segment] {
    Table table(database, Family::extents);
    auto entries = SegmentUsage::read_summary(table, segment);
    const Status status = table.take_status();
    return status ? std::move(entries) : std::unexpected(status.error());
  });
  if (!summary) co_return std::unexpected(summary.error());
  LiveExtentSet found(files.get_layout(), segment);
  std::vector<SummaryEntry> misses;
  for (TimeSlice slice; const SummaryEntry& entry : *summary) {
    if (slice.is_expired()) co_await slice.yield_to_loop();
    if (!catalog.is_live(entry.copy)) continue;
    if (const auto extents = index.get_extent_index().find_cached_extents(entry.copy, entry.range)) {
      for (const Extent& extent : *extents) found.add_extent(entry.copy, extent);
    } else {
      misses.push_back(entry);
    }
  }
  auto search_misses = [&database, found = std::move(found), misses = std::move(misses), max_length]() mutable {
    const Status status = found.add_committed_extents(database, std::move(misses));
    return make_result(status, found.make_disjoint(max_length));
  };
  co_return co_await worker.run(std::move(search_misses));
}

}  // namespace fhv::store
