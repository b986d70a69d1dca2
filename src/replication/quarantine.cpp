#include "replication/quarantine.h"

#include <algorithm>

#include "base/try.h"
#include "replication/intact_changes.h"
#include "store/cached_reads.h"

namespace fhv {
namespace {

constexpr std::size_t kTrimStepBytes = 4 * kMiB;
const Address kFirstExtentAddress{.space = Address::Space::extents};

Task<Result<ChangeBatch>> list_trim_step(Store& store, VolumeId id, ChangeRange range) {
  const auto list_step = [&]() -> Result<ChangeBatch> {
    FHV_TRY_VALUE(return, chunks, store.split_changes(id, range, kTrimStepBytes, 1));
    return store.list_changes(id, {.start = range.start, .end = chunks.front().end}, kTrimStepBytes);
  };
  co_return co_await run_cached_read(store, list_step);
}

// A tombstone with an equal stamp replaces a version in its own layer.
Task<> remove_versions(Store& store, VolumeId id, std::vector<Change> versions) {
  std::erase_if(versions, [](const Change& version) {
    return is_reserved_key(version.operation.key) || version.operation.type == Operation::Type::remote_extent;
  });
  for (auto& [stamp, operation] : versions) {
    const bool is_key = operation.type == Operation::Type::put_key;
    operation.type = is_key ? Operation::Type::delete_key : Operation::Type::punch_extent;
    operation.data = {};
  }
  co_await store.merge(id, std::move(versions));
  co_await sleep_for(0s);
}

}  // namespace

// Volume ids are random, so a collision is as unlikely as one between two volumes.
std::array<VolumeId, 2> get_quarantine_ids(VolumeId volume) {
  return {VolumeId{volume.value ^ 0x6b1d'53c8'e2a7'904f}, VolumeId{volume.value ^ 0xd48e'27f1'3b65'ca19}};
}

std::vector<VolumeId> list_quarantined_copies(Store& store, VolumeId volume) {
  std::vector<VolumeId> ids;
  for (const VolumeId id : get_quarantine_ids(volume)) {
    if (store.get_copy(id).applied > 0) ids.push_back(id);
  }
  return ids;
}

void quarantine_copy(Store& store, VolumeId volume) {
  const CopyState& copy = store.get_copy(volume);
  if (copy.applied == 0 || (copy.allocated_bytes == 0 && !copy.is_overwriting)) return store.drop(volume);
  const auto get_size = [&](VolumeId id) { return store.get_copy(id).allocated_bytes; };
  const VolumeId target = std::ranges::min(get_quarantine_ids(volume), {}, get_size);
  store.truncate(volume, copy.applied);
  store.rename_copy(volume, target);
  store.set_gaps(target, {});  // What it has received of a gap has the right stamps too.
}

// The limit is stored as a gap, from which no source serves.
void restrict_quarantined_copies(Store& store, VolumeId volume, Sequence last_valid) {
  for (const VolumeId id : list_quarantined_copies(store, volume)) {
    const Sequence applied = store.get_copy(id).applied;
    Sequence limit = std::min(last_valid, applied);
    for (const Gap& gap : store.get_copy(id).gaps) {
      if (gap.cursor == Address{}) limit = std::min(limit, gap.after);
    }
    if (limit == 0) {
      store.drop(id);
    } else if (limit < applied) {
      store.set_gaps(id, {{limit, applied}});
    }
  }
}

Task<Status> trim_quarantined_copy(RepairSource source, VolumeId id, Sequence through) {
  Store& store = *source.store;
  bool is_needed = false;
  for (ChangeRange extents{.start = kFirstExtentAddress}; extents.start < extents.end;) {
    // Where the index is damaged, the remainder is one step that frees nothing by itself.
    const Result<ChangeBatch> listed = co_await list_trim_step(store, id, extents);
    const ChangeRange step{0, through, extents.start, listed ? listed->next : extents.end};
    FHV_TRY_VALUE(co_return, lost_ranges, co_await fetch_lost_ranges(source, step));
    is_needed |= !lost_ranges.empty();
    if (listed) co_await remove_versions(store, id, select_live_parts(listed->changes, lost_ranges));
    extents.start = step.end;
  }
  if (!is_needed) store.drop(id);
  for (ChangeRange keys{.end = kFirstExtentAddress}; is_needed && keys.start < keys.end;) {
    FHV_TRY_VALUE(co_return, listed, co_await list_trim_step(store, id, keys));
    std::vector<Change> versions = select_live_parts(listed.changes, {});
    co_await remove_versions(store, id, std::move(versions));
    keys.start = std::move(listed.next);
  }
  co_return Status{};
}

}  // namespace fhv
