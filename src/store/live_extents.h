#pragma once

#include "store/components.h"

namespace fhv::store {

struct LiveExtent {
  CopyId copy = 0;
  Extent extent;
};

// Calls `visit` with the parts of `extent`, split where its data crosses a multiple of `unit`.
template <typename Visitor>
void split_extent(const Extent& extent, std::uint64_t unit, Visitor visit) {
  split_range({extent.position, extent.range.length}, unit, [&](StreamRange part) {
    const std::uint64_t start = extent.range.offset + (part.position - extent.position);
    visit(extent.clip(start, start + part.length));
  });
}

// Yields a superset of the data in `segment` that live copies refer to, as disjoint extents of at most `max_length`
// bytes in stream order. Precondition: the committed checkpoint holds the segment's whole summary.
Task<Result<std::vector<LiveExtent>>> find_live_extents(Components components, SegmentId segment,
                                                        std::uint64_t max_length);

}  // namespace fhv::store
