#pragma once

#include "node/volume.h"

namespace fhv {

// Yields a node outside `current`, and on another host than this one, that can take a copy. It is chosen among a few
// random ones, from the farthest racks. It may be on the witness's host if no other qualifies. With `may_use_headroom`,
// for a volume that cannot serve otherwise, the copy only has to fit, and a slow node is the last choice.
// `witness_drains` are the drains that the witness reports, which this node and a candidate can both have missed.
Task<std::optional<Member>> find_spare(NodeContext& node, Configuration current, bool may_use_headroom = false,
                                       std::vector<PeerDrain> witness_drains = {});

// For a failover whose witness could become the mirror, but is in this node's rack. Yields a node of another rack that
// has answered quickly and has passed reserve_role.
Task<std::optional<Member>> reserve_spare_in_other_rack(Volume& volume, std::vector<PeerDrain> witness_drains);

// For a task of the volume, before it proposes a successor with the new member `candidate`. Stores the configuration on
// that node, and then fails if it is cordoned or too old for the volume. So a drain either makes this fail, or finds
// the record, and waits until the volume is redundant.
Task<Status> reserve_role(Volume& volume, Member candidate);

// For an owner, before it gives `node_name` a role. Yields true if a copy stores a drain of that node, which may have
// succeeded without seeing the new role.
Task<bool> has_missed_drain_of(Volume& volume, std::string node_name);

}  // namespace fhv
