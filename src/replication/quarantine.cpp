#include "replication/quarantine.h"

#include <algorithm>

namespace fhv {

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
  if (copy.applied == 0 || copy.allocated_bytes == 0) return store.drop(volume);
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

}  // namespace fhv
