#pragma once

// Requests and ends the drains that every node stores (fleet/drain_spread.h), so that every orchestrator knows of them.
// In each function, `nodes` is a recent query of the whole fleet.

#include "fleet/peer_drains.h"

namespace fhv {

// True if the drain of `node_name` was cancelled after the last add_draining_peers for it.
bool is_peer_drain_cancelled(const NodeTable& nodes, const std::string& node_name);

// Stores the drain of those of `node_names` that are unresponsive, on every node that answers, and overrides the
// cancellations of the others' earlier drains.
Task<> add_draining_peers(Transport& transport, const NodeTable& nodes, std::set<std::string> node_names,
                          std::optional<std::uint64_t> rate_limit = {}, bool keeps_racks_apart = false);

// Stores a cancellation for each of `node_names`, since an unresponsive node may hold a drain that `nodes` lacks. Fails
// with `unreachable` if no holder confirms, or like complete_pending_edit.
Task<Status> remove_draining_peers(Transport& transport, NodeTable nodes, std::set<std::string> node_names);

// Follows the end of the cordon or drain of `node_names`, and fails like complete_pending_edit. It also makes them
// voters of a published inventory again, and registrars if the name index has too few. They serve without that, so such
// a failure is only logged.
Task<Status> confirm_return_to_service(Transport& transport, std::set<std::string> node_names);

// Stores the intent on those of `node_names` whose drain other nodes store. Fails with `busy` unless each confirms it.
Task<Status> transfer_peer_drains(Transport& transport, NodeTable nodes, std::set<std::string> node_names);

// Ends the drain of those of `node_names` that have NodeView::awaits_rebalance, and yields their names. Only an
// operator's request may call it, since those nodes can then no longer be erased.
Task<Result<std::vector<std::string>>> enable_new_disks(Transport& transport, std::set<std::string> node_names);
// Like enable_new_disks, for a request that gives `node_names` a role. It asks the fleet only if one of them reports
// its drain.
Task<Status> enable_requested_nodes(Transport& transport, std::set<std::string> node_names);

// Stores the intent on each drained node that answers again with its disk, or that only its peers reach, and each drain
// on the nodes that lack it. Also ends the requested drains of nodes that have left the inventory, and calls
// update_voters.
Task<> reconcile_draining_peers(Transport& transport, NodeTable nodes);

}  // namespace fhv
