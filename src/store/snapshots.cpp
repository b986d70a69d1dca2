#include "store/snapshots.h"

#include "base/codec.h"
#include "base/try.h"

namespace fhv {
namespace {

// A scan of keys starts with this many bytes per requested key, and doubles that while it needs more.
constexpr std::size_t kScanBytesPerKey = 256;
constexpr std::size_t kMaxScanBytes = kMiB;
// Bounds the time of one listing of extents.
constexpr int kMaxListingScanCount = 4;

}  // namespace

bool is_snapshot_set_operation(const Operation& operation) {
  return operation.type == Operation::Type::put_key && operation.key == kSnapshotSetKey;
}

Operation make_snapshot_set_operation(const std::vector<Sequence>& sequences) {
  return {.type = Operation::Type::put_key, .key = std::string(kSnapshotSetKey), .data = encode(sequences)};
}

std::optional<std::vector<Sequence>> decode_snapshot_sequences(const Bytes& value) {
  Result<std::vector<Sequence>> sequences = decode<std::vector<Sequence>>(value);
  if (!sequences || sequences->size() > kMaxSnapshotCount ||
      std::ranges::adjacent_find(*sequences, std::greater_equal()) != sequences->end()) {
    return std::nullopt;
  }
  return std::move(*sequences);
}

std::optional<Change> plan_snapshot_merge(const CopyState& copy, const SnapshotSet& snapshots) {
  if (snapshots.stamp <= copy.snapshots.stamp) return std::nullopt;
  if (snapshots.stamp <= copy.applied) return Change{snapshots.stamp, make_snapshot_set_operation(snapshots.sequences)};
  // The source no longer has the set as of copy.applied. This one lacks only snapshots whose deletion is committed, and
  // takes the stamp of the mutation that added its newest. The mutation at snapshots.stamp replaces it.
  const std::vector<Sequence> sequences(snapshots.sequences.begin(),
                                        std::ranges::upper_bound(snapshots.sequences, copy.applied));
  if (sequences.empty() || sequences.back() <= copy.snapshots.stamp) return std::nullopt;
  return Change{sequences.back(), make_snapshot_set_operation(sequences)};
}

Status check_snapshot(const CopyState& copy, Sequence snapshot) {
  if (snapshot == kHead || std::ranges::binary_search(copy.snapshots.sequences, snapshot)) return {};
  return make_error(ErrorCode::not_found, "the copy has no snapshot at sequence {}", snapshot);
}

SnapshotKeyScan::SnapshotKeyScan(ContentView view, std::string_view start, std::string_view end, std::size_t max_count)
    : volume_(view.volume),
      range_{0, view.snapshot, {.key = std::string(start)}, {.key = std::string(end)}, /*is_flattened=*/true},
      max_count_(max_count),
      step_bytes_(std::min(max_count, kMaxScanBytes / kScanBytesPerKey) * kScanBytesPerKey) {}

Status SnapshotKeyScan::run_step(Store& store) {
  FHV_TRY_VALUE(return, batch, store.list_changes(volume_, range_, step_bytes_));
  for (auto& [stamp, operation] : batch.changes) {
    if (rows_.size() < max_count_) rows_.push_back({std::move(operation.key), std::move(operation.data)});
  }
  range_.start = std::move(batch.next);
  step_bytes_ = std::min(2 * step_bytes_, kMaxScanBytes);
  return {};
}

Result<std::vector<KeyValue>> scan_snapshot_keys(Store& store, ContentView view, std::string_view start,
                                                 std::string_view end, std::size_t max_count) {
  FHV_TRY(return, check_snapshot(store.get_copy(view.volume), view.snapshot));
  SnapshotKeyScan scan(view, start, end, max_count);
  while (!scan.is_finished()) FHV_TRY(return, scan.run_step(store));
  return std::move(scan.get_rows());
}

Result<std::vector<ExtentRange>> list_changed_extents(Store& store, ContentView view, ExtentRange range, Sequence after,
                                                      std::size_t max_count) {
  FHV_TRY(return, check_snapshot(store.get_copy(view.volume), view.snapshot));
  std::vector<ExtentRange> ranges;
  ChangeRange selection{after,
                        view.snapshot,
                        {Address::Space::extents, {}, range.object, range.offset},
                        {Address::Space::extents, {}, range.object, range.offset + range.length},
                        /*is_flattened=*/true};
  for (int scan_count = 0; selection.start < selection.end; ++scan_count) {
    if (scan_count == kMaxListingScanCount) {
      ranges.push_back({range.object, selection.start.offset, 0});
      break;
    }
    FHV_TRY_VALUE(return, batch, store.list_changes(view.volume, selection, kMaxScanBytes));
    for (const auto& [stamp, operation] : batch.changes) {
      if (ranges.empty() || ranges.back().offset + ranges.back().length != operation.offset) {
        if (ranges.size() == max_count) return ranges;
        ranges.push_back({range.object, operation.offset, 0});
      }
      ranges.back().length += operation.length;
    }
    selection.start = std::move(batch.next);
  }
  return ranges;
}

}  // namespace fhv
