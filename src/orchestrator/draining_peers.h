#pragma once

// Other nodes store the requested drain of an unresponsive one (NodeIntent::draining_peers), so that every orchestrator
// knows of it. They also store its end, which overrides a holder that has missed it. In each function, `nodes` is a
// recent query of the whole fleet.

#include "fleet/peer_drains.h"

namespace fhv {

// True if the drain of `node_name` was cancelled after the last add_draining_peers for it.
bool is_peer_drain_cancelled(const NodeTable& nodes, const std::string& node_name);

// Stores the drain of those of `node_names` that are unresponsive, on every node that answers. Like the removal and the
// reconciliation, it also copies the other stored drains to the nodes that lack them.
Task<> add_draining_peers(Transport& transport, const NodeTable& nodes, std::set<std::string> node_names,
                          std::optional<std::uint64_t> rate_limit = {}, bool keeps_racks_apart = false);

// Stores a cancellation for each of `node_names`, since an unresponsive node may hold a drain that `nodes` lacks. Fails
// with `unreachable` if no holder confirms.
Task<Status> remove_draining_peers(Transport& transport, NodeTable nodes, std::set<std::string> node_names);

// Stores the intent on those of `node_names` whose drain other nodes store. Fails with `busy` unless each confirms it.
Task<Status> transfer_peer_drains(Transport& transport, NodeTable nodes, std::set<std::string> node_names);

// Ends the drain of those of `node_names` that have NodeView::awaits_rebalance, and yields their names. Only an
// operator's request may call it, since those nodes can then no longer be erased.
Task<Result<std::vector<std::string>>> enable_new_disks(Transport& transport, std::set<std::string> node_names);
// Like enable_new_disks, for a request that gives `node_names` a role. It asks the fleet only if one of them reports
// its drain.
Task<Status> enable_requested_nodes(Transport& transport, std::set<std::string> node_names);

// Stores the intent on each drained node that answers again with its disk, and then ends its stored drain. Also ends
// those of nodes that have left the inventory, and relays the intent to a node that only its peers reach.
Task<> reconcile_draining_peers(Transport& transport, NodeTable nodes);

}  // namespace fhv
