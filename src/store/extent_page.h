#pragma once

// The extent index divides a copy's addresses into consecutive ranges, and stores the extents of each as one entry, a
// page. No extent crosses a page's end. The key holds that end, so one forward seek finds the page of an address.
// docs/internals/formats.md describes the bytes.

#include <span>

#include "store/extent.h"

namespace fhv::store {

// A checkpoint rewrites each changed page whole, so random writes favor small pages. See
// journal/decisions/packed-extent-index.md.
inline constexpr std::size_t kMaxPageExtents = 64;

inline IndexKey make_page_key(CopyId copy, ByteAddress end) {
  return {KeyKind::extent, {copy, end.object, end.offset}};
}
// The lowest key of a page that ends above `address`.
inline IndexKey make_page_bound(CopyId copy, ByteAddress address) {
  return make_page_key(copy, {address.object, std::min(address.offset, kMaxObjectSize) + 1});
}
inline ByteAddress get_page_end(std::string_view key) { return {get_key_number(key, 1), get_key_number(key, 2)}; }

// Replaces `output` by the page's value. Precondition: `extents` is in address order, with 1 to kMaxPageExtents
// elements.
void encode_page(std::span<const Extent> extents, std::string& output);
// Appends the extents of an index entry to `extents`. An entry of format 1 is a page of one extent.
Status decode_page(std::string_view key, std::string_view value, std::vector<Extent>& extents);

// Returns the index of the first of `extents` that ends above `address`.
inline std::size_t find_extent_slot(std::span<const Extent> extents, ByteAddress address) {
  return std::ranges::upper_bound(extents, address, {}, &Extent::get_end_address) - extents.begin();
}

// Makes the LEB128 of a multiple of the block size short. Precondition: size <= kMaxObjectSize.
inline std::uint64_t pack_size(std::uint64_t size) {
  return size % kBlockSize == 0 ? size / kBlockSize * 2 : size * 2 + 1;
}
inline std::uint64_t unpack_size(std::uint64_t packed) {
  return packed % 2 == 0 ? packed / 2 * kBlockSize : packed / 2;
}

}  // namespace fhv::store
