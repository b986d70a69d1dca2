#pragma once

// The logic of snapshots that does not depend on how a store keeps its layers.

#include "store/store.h"

namespace fhv {

bool is_snapshot_set_operation(const Operation& operation);
Operation make_snapshot_set_operation(const std::vector<Sequence>& sequences);
// Returns nullopt unless `value` holds at most kMaxSnapshotCount ascending sequences.
std::optional<std::vector<Sequence>> decode_snapshot_sequences(const Bytes& value);

// Returns the oldest of the snapshots `sequences` that is at or after `stamp`, or kHead.
inline Sequence find_layer(const std::vector<Sequence>& sequences, Sequence stamp) {
  const auto found = std::ranges::lower_bound(sequences, stamp);
  return found == sequences.end() ? kHead : *found;
}

inline constexpr std::uint64_t kDiskObject = 0;

// True for a tombstone that may not expire because it marks a change since one of the snapshots `sequences`. That
// holds only for a disk, whose size bounds the number of such tombstones.
inline bool marks_change_since_snapshot(const std::vector<Sequence>& sequences, std::uint64_t object, Sequence stamp) {
  return object == kDiskObject && !sequences.empty() && stamp > sequences.front();
}

// Returns the change that Store::merge_snapshots makes to `copy`, if any.
std::optional<Change> plan_snapshot_merge(const CopyState& copy, const SnapshotSet& snapshots);
// Returns what a stream or a batch from `copy` carries.
inline std::optional<SnapshotSet> export_snapshots(const CopyState& copy) {
  return copy.snapshots.sequences.empty() ? std::nullopt : std::optional(copy.snapshots);
}

// Fails with `not_found` unless `snapshot` is kHead or one of `copy`.
Status check_snapshot(const CopyState& copy, Sequence snapshot);

// Store::scan_keys for a snapshot, in steps of bounded time. Unlike a scan of the head, it visits deleted keys too.
class SnapshotKeyScan {
 public:
  SnapshotKeyScan(ContentView view, std::string_view start, std::string_view end, std::size_t max_count);

  // A failure changes nothing.
  Status run_step(Store& store);
  bool is_finished() const { return range_.start >= range_.end || rows_.size() == max_count_; }
  std::vector<KeyValue>& get_rows() { return rows_; }

 private:
  VolumeId volume_;
  ChangeRange range_;
  std::size_t max_count_;
  std::size_t step_bytes_;
  std::vector<KeyValue> rows_;
};

// These implement Store::scan_keys and Store::list_extents for a snapshot, through Store::list_changes.
Result<std::vector<KeyValue>> scan_snapshot_keys(Store& store, ContentView view, std::string_view start,
                                                 std::string_view end, std::size_t max_count);
// Lists the ranges of `view` that are stamped above `after`. If that is not 0, they include tombstones. As in
// Store::list_extents, the result can end with an empty range.
Result<std::vector<ExtentRange>> list_changed_extents(Store& store, ContentView view, ExtentRange range, Sequence after,
                                                      std::size_t max_count);

}  // namespace fhv
