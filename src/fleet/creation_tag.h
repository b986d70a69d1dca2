#pragma once

// A creator that may repeat its request derives a tag from it, which becomes part of the new id. A repetition thereby
// recognizes what the first attempt created, from any process. The rest of the id is random, so it is never reused.

#include <cstdint>

namespace fhv {

using CreationTag = std::uint32_t;  // 0 is none.

// The high bits select a page of the name index, and the lowest one is a flag (base/ids.h).
inline constexpr int kCreationTagShift = 1;

template <typename Id>
Id apply_creation_tag(Id id, CreationTag tag) {
  if (tag == 0) return id;
  return {(id.value & ~(std::uint64_t{UINT32_MAX} << kCreationTagShift)) | std::uint64_t{tag} << kCreationTagShift};
}

template <typename Id>
bool has_creation_tag(Id id, CreationTag tag) {
  return tag != 0 && static_cast<CreationTag>(id.value >> kCreationTagShift) == tag;
}

}  // namespace fhv
