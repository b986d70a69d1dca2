#pragma once

// The change index duplicates the head's keys and tombstones that are stamped after a snapshot, so that listing them
// takes time in proportion to their number. It is local to one copy, and a scan of the head gives the same result. See
// journal/decisions/change-index.md.

#include <functional>
#include <span>

#include "store/index_schema.h"
#include "store/store.h"
#include "store/table.h"

namespace fhv::store {

// The entries stamped above `after`, up to the next interval's. Part of the stored format: append only.
struct ChangeInterval {
  Sequence after = 0;
  CopyId id = 0;
  std::uint64_t byte_count = 0;  // Of its index keys and values.
  bool was_written = false;      // Otherwise the table has nothing to delete for it.
};

// Ascending. Invariant: each unreserved key of the head that is stamped above the first one's `after` has an equal
// entry in the interval of its stamp, and the intervals have no other entry.
using ChangeIntervals = std::vector<ChangeInterval>;

// One of the head's entries. `kind` is live_key or deleted_key, and the size of the value excludes the stamp.
struct KeyVersion {
  KeyKind kind = KeyKind::live_key;
  Sequence stamp = 0;
  std::size_t value_size = 0;
};

// Must accompany each change of the head's entry for `key`. `value` is that of `new_entry`.
void replace_indexed_key(Table& table, ChangeIntervals& intervals, std::string_view key,
                         std::optional<KeyVersion> old_entry, std::optional<KeyVersion> new_entry,
                         std::string_view value);

// Starts an interval at each of `snapshots` that no stamp of the head exceeds.
void add_change_intervals(ChangeIntervals& intervals, std::span<const Sequence> snapshots, Sequence highest_stamp,
                          const std::function<CopyId()>& allocate_id);

// Returns how many of the oldest intervals to drop, since no snapshot needs them or they exceed a limit.
std::size_t count_obsolete_intervals(const ChangeIntervals& intervals, const CopyState& copy);

// Returns the intervals with stamps in (after, through], or nullopt if the index does not reach back to `after`.
std::optional<std::span<const ChangeInterval>> select_change_intervals(const ChangeIntervals& intervals, Sequence after,
                                                                       Sequence through);

}  // namespace fhv::store
