#pragma once

#include "node/volume_table.h"

namespace fhv {

// Logs the bans of `banned_ids`, and replaces the copies on those nodes. If one is this node's own id, it never serves
// or votes again (R21). Not callable from a task that a volume has spawned.
void add_bans(NodeContext& node, VolumeTable& volumes, const std::vector<NodeId>& banned_ids);

// Call it for a peer that was heard from. Unless that is banned, its name is no longer vacant.
void observe_live_peer(NodeContext& node, const Member& peer);
// Probes one vacant name at a time, forever. An owner does not wait for a recorder under such a name (R21), so it must
// notice a new node there even if the two share no volume.
Task<> run_vacancy_probes(NodeContext& node);

}  // namespace fhv
