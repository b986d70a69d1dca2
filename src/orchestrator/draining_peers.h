#pragma once

// Other nodes store the requested drain of an unresponsive one (NodeIntent::draining_peers), so that every orchestrator
// knows of it. In each function, `nodes` is a recent query of the whole fleet.

#include "fleet/view.h"

namespace fhv {

// Returns the unresponsive nodes whose drain some node stores.
std::set<std::string> list_draining_peers(const NodeTable& nodes);

// Stores the drain of those of `node_names` that are unresponsive, on up to three nodes that are not being drained.
Task<> add_draining_peers(Transport& transport, const NodeTable& nodes, std::set<std::string> node_names);

// Removes the stored drains of `node_names`, and of the nodes that answer again or have left the inventory. Fails with
// `unreachable` if a node does not confirm that.
Task<Status> remove_draining_peers(Transport& transport, NodeTable nodes, std::set<std::string> node_names = {});

}  // namespace fhv
