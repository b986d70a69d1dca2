#include "store/snapshots.h"

#include "base/codec.h"
#include "base/try.h"

namespace fhv {
namespace {

// A scan of keys starts with this many bytes per requested key, and doubles that while it needs more.
constexpr std::size_t kScanBytesPerKey = 256;
constexpr std::size_t kMaxScanBytes = kMiB;
// Bounds the time of listing a range that is longer than kMaxMutationSize.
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

Result<std::vector<KeyValue>> scan_snapshot_keys(Store& store, ContentView view, std::string_view start,
                                                 std::string_view end, std::size_t max_count) {
  FHV_TRY(return, check_snapshot(store.get_copy(view.volume), view.snapshot));
  std::vector<KeyValue> rows;
  ChangeRange range{0, view.snapshot, {.key = std::string(start)}, {.key = std::string(end)}, /*is_flattened=*/true};
  for (std::size_t max_bytes = std::min(max_count, kMaxScanBytes / kScanBytesPerKey) * kScanBytesPerKey;
       range.start < range.end && rows.size() < max_count; max_bytes = std::min(2 * max_bytes, kMaxScanBytes)) {
    FHV_TRY_VALUE(return, batch, store.list_changes(view.volume, range, max_bytes));
    for (auto& [stamp, operation] : batch.changes) {
      if (rows.size() < max_count) rows.push_back({std::move(operation.key), std::move(operation.data)});
    }
    range.start = std::move(batch.next);
  }
  return rows;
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
    if (range.length > kMaxMutationSize && scan_count == kMaxListingScanCount) {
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
