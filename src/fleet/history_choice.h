#pragma once

// An operator's choice between two histories of a volume that both have writes (R46).

#include "fleet/shards.h"

namespace fhv {

// Fails if a node holds another history than the one that `set` shows, and that may be the later one or is still to be
// reported. The operator must then name the history to keep.
Status check_default_history(const ShardSet& set);

// Continues each shard of volume `name` that has two histories with the one that a node of `node_names` holds. Unless
// `allows_mix`, it changes nothing if that would replace the history of only some shards.
// Precondition: `node_names` is not empty.
Task<Result<VolumeStatus>> keep_history(Transport& transport, std::string name, std::vector<std::string> node_names,
                                        bool allows_mix, std::string initiator);

}  // namespace fhv
