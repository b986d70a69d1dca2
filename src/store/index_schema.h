#pragma once

// An index key is a KeyKind, then big-endian 64-bit numbers, then optional text. docs/internals/formats.md lists the
// values.

#include <algorithm>
#include <bit>
#include <cstring>

#include "store/database.h"

namespace fhv::store {

// Prefixes a copy's entries. It is never reused, so a dropped copy's entries can be deleted later.
using CopyId = std::uint64_t;

enum class KeyKind : char {
  // Family::extents
  salvage = 'S',          // none
  checkpoint = 'a',       // none
  copy = 'b',             // volume id
  dropped_copy = 'c',     // copy
  metadata = 'd',         // name
  segment_usage = 'e',    // segment
  segment_summary = 'f',  // segment, checkpoint number, part number (since format 2)
  extent = 'x',           // copy, object and offset of the page's end
  // Family::keys
  live_key = 'k',         // copy, key
  tombstone_queue = 'q',  // copy, stamp, encoded address
  deleted_key = 't',      // copy, key
};

// A key that is built without a heap allocation, unless it is long.
class IndexKey {
 public:
  IndexKey(KeyKind kind, std::initializer_list<std::uint64_t> numbers, std::string_view text = {})
      : size_(1 + numbers.size() * sizeof(std::uint64_t) + text.size()) {
    if (size_ > short_key_.size()) long_key_.resize(size_);
    char* output = long_key_.empty() ? short_key_.data() : long_key_.data();
    *output++ = static_cast<char>(kind);
    for (std::uint64_t number : numbers) {
      number = std::byteswap(number);
      output = std::copy_n(reinterpret_cast<const char*>(&number), sizeof number, output);
    }
    std::ranges::copy(text, output);
  }
  operator std::string_view() const { return {long_key_.empty() ? short_key_.data() : long_key_.data(), size_}; }

 private:
  std::size_t size_;
  std::array<char, 96> short_key_;
  std::string long_key_;
};

inline KeyRange get_key_range(KeyKind kind) {
  return {{static_cast<char>(kind)}, {static_cast<char>(std::to_underlying(kind) + 1)}};
}

// Returns the range of the keys whose first number is `number`.
inline KeyRange get_key_range(KeyKind kind, std::uint64_t number) {
  return {std::string(IndexKey(kind, {number})), std::string(IndexKey(kind, {number + 1}))};
}

inline std::uint64_t load_number(std::string_view source) {
  std::uint64_t number = 0;
  source.copy(reinterpret_cast<char*>(&number), sizeof number);
  return number;
}

inline std::uint64_t get_key_number(std::string_view key, std::size_t index) {
  return std::byteswap(load_number(key.substr(1 + index * sizeof(std::uint64_t))));
}

inline std::string_view get_key_text(std::string_view key, std::size_t number_count) {
  return key.substr(1 + number_count * sizeof(std::uint64_t));
}

// The value of a stamped entry starts with its stamp, or the highest stamp of its extents.
inline constexpr std::size_t kStampSize = sizeof(std::uint64_t);
inline std::uint64_t get_stamp(std::string_view value) { return load_number(value); }
inline bool is_stamped(std::string_view key) {
  const auto kind = static_cast<KeyKind>(key.front());
  return kind == KeyKind::extent || kind == KeyKind::live_key || kind == KeyKind::deleted_key;
}

template <typename T>
std::string_view view_object(const T& object) {
  return {reinterpret_cast<const char*>(&object), sizeof object};
}

}  // namespace fhv::store
