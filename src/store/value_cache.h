#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "base/bytes.h"

namespace fhv::store {

// Recently read values, by index key. A hit costs one hash lookup and no copy. The oldest entry is evicted first.
class ValueCache {
 public:
  const Bytes* find_value(std::string_view key) const {
    const auto found = values_.find(key);
    return found == values_.end() || !found->second ? nullptr : &*found->second;
  }

  // Precondition: find_value(key) is null.
  void store_value(std::string_view key, const Bytes& value) {
    auto entry = values_.find(key);
    if (entry == values_.end()) {
      entry = values_.emplace(keys_.emplace_back(key), std::nullopt).first;
      byte_count_ += kEntryOverhead + key.size();
    }
    entry->second = value;
    byte_count_ += value.size();
    for (; byte_count_ > kMaxByteCount; keys_.pop_front()) {
      invalidate_value(keys_.front());
      values_.erase(keys_.front());
      byte_count_ -= kEntryOverhead + keys_.front().size();
    }
  }

  // The entry stays until it is evicted, so that keys_ needs no search.
  void invalidate_value(std::string_view key) {
    const auto found = values_.find(key);
    if (found == values_.end() || !found->second) return;
    byte_count_ -= found->second->size();
    found->second.reset();
  }

 private:
  static constexpr std::uint64_t kMaxByteCount = 96 * kMiB;
  // Also bounds the number of entries, and with it the time of a rehash.
  static constexpr std::uint64_t kEntryOverhead = kKiB;

  std::deque<std::string> keys_;
  boost::unordered_flat_map<std::string_view, std::optional<Bytes>, std::hash<std::string_view>> values_;
  std::uint64_t byte_count_ = 0;
};

}  // namespace fhv::store
