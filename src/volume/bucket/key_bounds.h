#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace fhv::bucket {

// Above every object key, since UTF-8 has no such byte.
inline constexpr std::string_view kKeySpaceEnd = "\xff";

// The object keys in [start, end). Neither contains NUL.
struct KeyBounds {
  std::string start;
  std::string end;

  bool is_empty() const { return start >= end; }
  bool contains(std::string_view key) const { return start <= key && key < end; }
  bool operator==(const KeyBounds&) const = default;
};

inline KeyBounds make_full_bounds() { return {"", std::string(kKeySpaceEnd)}; }

// The lowest object key above `key`.
inline std::string get_next_key(std::string_view key) { return std::string(key) + '\1'; }

// True if the two are disjoint, and their union has no hole.
inline bool can_join(const KeyBounds& left, const KeyBounds& right) {
  return left.is_empty() || right.is_empty() || left.end == right.start || right.end == left.start;
}

// Precondition: can_join(left, right).
inline KeyBounds join_bounds(const KeyBounds& left, const KeyBounds& right) {
  if (left.is_empty() || right.is_empty()) return left.is_empty() ? right : left;
  return {std::min(left.start, right.start), std::max(left.end, right.end)};
}

}  // namespace fhv::bucket
