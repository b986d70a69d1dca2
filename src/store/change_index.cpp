#include "store/change_index.h"

namespace fhv::store {
namespace {

// A listing opens two cursors for each interval.
constexpr std::size_t kMaxIntervalCount = 128;
// Beyond this fraction of the head's bytes, a scan of the head costs little more than the changes do.
constexpr std::uint64_t kHeadSizeDivisor = 4;
constexpr std::uint64_t kBaseByteLimit = 256 * kKiB;
// A transfer fills a copy in key order, so the head's size is not known until it ends.
constexpr std::uint64_t kIncompleteBaseByteLimit = 32 * kMiB;

// Returns nullptr if `entry` is absent or precedes the index.
ChangeInterval* find_interval(ChangeIntervals& intervals, const std::optional<KeyVersion>& entry) {
  if (!entry || entry->stamp <= intervals.front().after) return nullptr;
  return &*std::prev(std::ranges::lower_bound(intervals, entry->stamp, {}, &ChangeInterval::after));
}

std::uint64_t get_entry_size(std::string_view key, const KeyVersion& entry) {
  return sizeof(KeyKind) + sizeof(CopyId) + key.size() + kStampSize + entry.value_size;
}

}  // namespace

void replace_indexed_key(Table& table, ChangeIntervals& intervals, std::string_view key,
                         std::optional<KeyVersion> old_entry, std::optional<KeyVersion> new_entry,
                         std::string_view value) {
  if (intervals.empty() || is_reserved_key(key)) return;
  ChangeInterval *old_interval = find_interval(intervals, old_entry),
                 *new_interval = find_interval(intervals, new_entry);
  if (old_entry && old_interval != nullptr) {
    old_interval->byte_count -= get_entry_size(key, *old_entry);
    if (!new_entry || new_interval != old_interval || new_entry->kind != old_entry->kind)
      table.delete_key(IndexKey(old_entry->kind, {old_interval->id}, key));
  }
  if (new_entry && new_interval != nullptr) {
    new_interval->byte_count += get_entry_size(key, *new_entry);
    new_interval->was_written = true;
    table.put_value(IndexKey(new_entry->kind, {new_interval->id}, key), view_object(new_entry->stamp), value);
  }
}

void add_change_intervals(ChangeIntervals& intervals, std::span<const Sequence> snapshots, Sequence highest_stamp,
                          const std::function<CopyId()>& allocate_id) {
  for (const Sequence snapshot : snapshots) {
    if (snapshot >= highest_stamp && (intervals.empty() || snapshot > intervals.back().after))
      intervals.push_back({snapshot, allocate_id()});
  }
}

std::size_t count_obsolete_intervals(const ChangeIntervals& intervals, const CopyState& copy) {
  const std::uint64_t byte_limit = (copy.gaps.empty() ? kBaseByteLimit : kIncompleteBaseByteLimit) +
                                   (copy.allocated_bytes - copy.snapshot_bytes) / kHeadSizeDivisor;
  std::uint64_t byte_count = 0;
  for (const ChangeInterval& interval : intervals) byte_count += interval.byte_count;
  const std::vector<Sequence>& snapshots = copy.snapshots.sequences;
  std::size_t count = 0;
  for (; count < intervals.size(); byte_count -= intervals[count++].byte_count) {
    if (byte_count <= byte_limit && intervals.size() - count <= kMaxIntervalCount &&
        std::ranges::binary_search(snapshots, intervals[count].after))
      break;
  }
  return count;
}

std::optional<std::span<const ChangeInterval>> select_change_intervals(const ChangeIntervals& intervals, Sequence after,
                                                                       Sequence through) {
  if (intervals.empty() || after < intervals.front().after) return std::nullopt;
  const auto first = std::prev(std::ranges::upper_bound(intervals, after, {}, &ChangeInterval::after));
  return std::span(first, std::ranges::lower_bound(first, intervals.end(), through, {}, &ChangeInterval::after));
}

}  // namespace fhv::store
