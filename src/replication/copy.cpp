#include "replication/copy.h"

#include <algorithm>

#include "base/log.h"
#include "replication/quarantine.h"
#include "store/snapshots.h"

namespace fhv {

CopyReport get_copy_report(const CopyState& copy) {
  const Sequence last_sequence = copy.get_last_sequence();
  CopyReport report{last_sequence, copy.gaps.empty() ? last_sequence : copy.gaps.front().after, last_sequence,
                    copy.tombstone_horizon};
  for (auto gap = copy.gaps.rbegin(); gap != copy.gaps.rend() && gap->through == report.highest_held; ++gap) {
    report.highest_held = gap->after;
  }
  return report;
}

Sequence get_covered_sequence(const CopyState& copy, const ChangeRange& range) {
  FHV_CHECK(copy.gaps.empty() || copy.gaps.back().through <= copy.applied);
  const Sequence after = range.after;
  // A receiver with no earlier data needs no earlier tombstone.
  if (after != 0 && after < copy.tombstone_horizon) return after;
  Sequence covered = std::min(range.through, copy.applied);
  for (const Gap& gap : copy.gaps) {
    if (gap.through > after && gap.cursor < range.end) covered = std::min(covered, gap.after);
  }
  return std::max(covered, after);
}

void settle_copy(Store& store, const Configuration& next, Role role, Sequence decided) {
  const VolumeId volume = next.volume;
  const CopyState& copy = store.get_copy(volume);
  if (next.is_deleted) {
    if (copy.get_last_sequence() > 0) store.drop(volume);
  } else if (copy.applied > next.start_sequence) {
    quarantine_copy(store,
                    volume);  // It is ahead of the history only after a retirement discarded acknowledged writes.
  } else if (const Sequence last_kept = std::max(copy.applied, decided); last_kept < copy.get_last_sequence()) {
    store.truncate(volume, last_kept);
  }
  if (next.is_deleted) return;
  const Sequence last_sequence = store.get_copy(volume).get_last_sequence();
  const bool is_behind = last_sequence < next.start_sequence;
  // A tail that may still be discarded stays unapplied: it would hide the data that it overwrites from a pull (R18).
  if (role != Role::owner) apply_committed(store, volume, next.committed_sequence);
  if (role == Role::owner && is_behind) apply_committed(store, volume, last_sequence);
}

StreamStart make_stream_start(const CopyState& copy) {
  return {copy.applied, copy.tombstone_horizon, export_snapshots(copy)};
}

bool join_stream(Store& store, VolumeId volume, const StreamStart& start) {
  const CopyState& copy = store.get_copy(volume);
  const auto needs_removed_tombstones = [&](Sequence after) { return after != 0 && after < start.tombstone_horizon; };
  const bool is_unusable = needs_removed_tombstones(copy.get_last_sequence()) ||
                           std::ranges::any_of(copy.gaps, needs_removed_tombstones, &Gap::after);
  if (is_unusable) {
    apply_committed(store, volume, start.tombstone_horizon);
    quarantine_copy(store, volume);
  }
  if (store.get_copy(volume).get_last_sequence() < start.base) {
    apply_committed(store, volume, start.base);
    store.skip_to(volume, start.base);
  }
  if (start.snapshots) store.merge_snapshots(volume, *start.snapshots);
  if (start.tombstone_horizon > store.get_copy(volume).tombstone_horizon)
    store.raise_tombstone_horizon(volume, start.tombstone_horizon);
  FHV_CHECK(store.get_copy(volume).get_last_sequence() >= start.base);
  return is_unusable;
}

Status append_mutations(Store& store, VolumeId volume, std::vector<Mutation> mutations) {
  Sequence last_sequence = store.get_copy(volume).get_last_sequence();
  for (Mutation& mutation : mutations) {
    if (mutation.sequence <= last_sequence) continue;
    if (mutation.sequence != last_sequence + 1) {
      return make_error(ErrorCode::wrong_state, "mutation {} does not follow last sequence {}", mutation.sequence,
                        last_sequence);
    }
    store.append(volume, std::move(mutation));
    ++last_sequence;
  }
  return {};
}

void apply_committed(Store& store, VolumeId volume, Sequence committed) {
  const CopyState& copy = store.get_copy(volume);
  const Sequence through = std::min(committed, copy.get_last_sequence());
  if (through > copy.applied) store.apply(volume, through);
}

}  // namespace fhv
