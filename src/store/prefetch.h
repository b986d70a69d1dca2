#pragma once

#include <algorithm>
#include <string_view>

namespace fhv::store {

// A loop over frames requests the memory this far ahead, so that it arrives while the loop computes checksums.
inline constexpr std::size_t kPrefetchDistance = 4096;

enum class MemoryAccess : bool { read, write };

// Starts to load the part of `bytes` in [offset, offset + length) into the cache.
template <MemoryAccess access>
void prefetch_bytes(std::string_view bytes, std::size_t offset, std::size_t length) {
  constexpr std::size_t kCacheLineSize = 64;
  for (const std::size_t end = std::min(offset + length, bytes.size()); offset < end; offset += kCacheLineSize) {
    __builtin_prefetch(bytes.data() + offset, access == MemoryAccess::write);
  }
}

}  // namespace fhv::store
