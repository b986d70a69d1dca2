#pragma once

#include <cstring>

#include "volume/block/commands.h"

namespace fhv::block {

// Appends `length` bytes to `extents`, merging them with the last extent if that is of the same kind.
inline void append_extent(std::vector<Extent>& extents, std::uint64_t length, bool is_allocated) {
  if (length == 0) return;
  if (extents.empty() || extents.back().is_allocated != is_allocated) extents.push_back({0, is_allocated});
  extents.back().length += length;
}

// Splits `data`, which starts at `offset` of a disk, into the runs that need space and those of zeros.
inline std::vector<Extent> split_zero_runs(std::uint64_t offset, std::string_view data) {
  // Data is checked in aligned units of this size, the block size of common guest file systems.
  constexpr std::uint64_t kUnitSize = 4 * kKiB;
  std::vector<Extent> runs;
  for (std::uint64_t position = 0; position < data.size();) {
    const std::string_view unit = data.substr(position, kUnitSize - (offset + position) % kUnitSize);
    append_extent(runs, unit.size(),
                  unit.front() != 0 || std::memcmp(unit.data(), unit.data() + 1, unit.size() - 1) != 0);
    position += unit.size();
  }
  return runs;
}

}  // namespace fhv::block
