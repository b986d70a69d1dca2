#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <string_view>

namespace fhv::store {

// A bounded cache of key ranges that hold no live entry, so that a scan need not step over their deletions again.
class EmptyRanges {
 public:
  // Returns the end of the range that contains `key`, or nullptr. It is valid until the next change.
  const std::string* find_end(std::string_view key) const {
    const auto range = starts_by_end_.upper_bound(key);
    return range != starts_by_end_.end() && range->second <= key ? &range->first : nullptr;
  }

  void add_range(std::string start, std::string end) {
    if (start >= end) return;
    auto range = starts_by_end_.lower_bound(start);
    for (; range != starts_by_end_.end() && range->second <= end; range = starts_by_end_.erase(range)) {
      start = std::min(start, range->second);
      end = std::max(end, range->first);
    }
    if (starts_by_end_.size() == kMaxRangeCount) starts_by_end_.clear();
    starts_by_end_.emplace(std::move(end), std::move(start));
  }

  // Call it for each key that becomes live.
  void remove_key(std::string_view key) {
    const auto range = starts_by_end_.upper_bound(key);
    if (range == starts_by_end_.end() || range->second > key) return;
    auto removed = starts_by_end_.extract(range);
    add_range(std::move(removed.mapped()), std::string(key));
    add_range(std::string(key) + '\0', std::move(removed.key()));
  }

  // Call it if any keys in [start, end) become live.
  void remove_range(std::string_view start, std::string_view end) {
    auto range = starts_by_end_.upper_bound(start);
    while (range != starts_by_end_.end() && range->second < end) range = starts_by_end_.erase(range);
  }

 private:
  static constexpr std::size_t kMaxRangeCount = 4096;

  std::map<std::string, std::string, std::less<>> starts_by_end_;  // The ranges are disjoint and not adjacent.
};

}  // namespace fhv::store
