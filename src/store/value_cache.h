#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>
#include <utility>

#include "base/bytes.h"

namespace fhv::store {

// The results of recent lookups, by index key. A hit costs one hash lookup and no copy. The oldest entry is evicted
// first.
class ValueCache {
 public:
  using Value = std::optional<Bytes>;  // The index entry's, or nullopt if the key does not exist.

  const Value* find_value(std::string_view key) const {
    const auto found = entries_.find(key);
    return found != entries_.end() && is_current(found->second) ? &found->second.value : nullptr;
  }

  void store_value(std::string_view key, const Value& value) {
    auto found = entries_.find(key);
    if (found == entries_.end()) {
      found = entries_.emplace(keys_.emplace_back(key), Entry{}).first;
      byte_count_ += kEntryOverhead + key.size();
    }
    replace_entry(found->second, {value, true, absence_epoch_});
    for (; byte_count_ > kMaxByteCount; keys_.pop_front()) {
      invalidate_value(keys_.front());
      entries_.erase(keys_.front());
      byte_count_ -= kEntryOverhead + keys_.front().size();
    }
  }

  // Returns what was cached. The entry stays until it is evicted, so that keys_ needs no search.
  std::optional<Value> invalidate_value(std::string_view key) {
    const auto found = entries_.find(key);
    if (found == entries_.end() || !is_current(found->second)) return std::nullopt;
    return std::make_optional(replace_entry(found->second, {}).value);
  }

  // Forgets of every key that it does not exist.
  void invalidate_absent_keys() { ++absence_epoch_; }

 private:
  struct Entry {
    Value value;
    bool is_valid = false;
    std::uint64_t absence_epoch = 0;
    std::size_t get_size() const { return value ? value->size() : 0; }
  };

  bool is_current(const Entry& entry) const {
    return entry.is_valid && (entry.value || entry.absence_epoch == absence_epoch_);
  }

  Entry replace_entry(Entry& entry, Entry replacement) {
    byte_count_ += replacement.get_size() - entry.get_size();
    return std::exchange(entry, std::move(replacement));
  }

  static constexpr std::uint64_t kMaxByteCount = 96 * kMiB;
  // Also bounds the number of entries, and with it the time of a rehash.
  static constexpr std::uint64_t kEntryOverhead = kKiB;

  std::deque<std::string> keys_;
  boost::unordered_flat_map<std::string_view, Entry, std::hash<std::string_view>> entries_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t absence_epoch_ = 0;
};

}  // namespace fhv::store
