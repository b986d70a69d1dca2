#pragma once

// The space that a restore needs. It is reserved before the restore begins, since the volume serves nothing until the
// end.

#include <map>

#include "client/client.h"
#include "protocol/space_messages.h"
#include "volume/snapshot/commands.h"

namespace fhv::snapshot {

// What a restore demands of one node.
struct NodeDemand {
  NodeSpace space;                     // Its last report.
  std::vector<RestoreDemand> demands;  // One per copy there.
  std::uint64_t backfill_bytes = 0;    // What the backfills of those copies take besides.
  std::vector<SpaceReservation> reservations;
};
using RestorePlan = std::map<std::string, NodeDemand>;  // By node. It omits those that do not answer.

// Yields what `command` and its continuations demand of each complete copy of `shard`.
Task<Result<RestoreDemand>> measure_restore(VolumeClient& shard, MeasureRestore command);
// Returns the reservation for a copy that has `allocated_bytes` now.
std::uint64_t compute_target_bytes(std::uint64_t allocated_bytes, const RestoreDemand& demand);

// Fails with `no_space` if a node lacks the space to finish the restore of `source`. It reserves nothing.
Task<Result<RestorePlan>> plan_restore(Transport& transport, VolumeClient& root, SnapshotInfo source);
// Fails with `no_space`, and reserves nothing, if a node has lost that space since. The shards' owners renew and end
// the reservations, which expire if the restore does not begin.
Task<Status> reserve_restore_space(Transport& transport, RestorePlan plan);

}  // namespace fhv::snapshot
