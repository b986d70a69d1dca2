#pragma once

// Reads the drains that the nodes store for each other (node/registry/drain_table.h).

#include "fleet/view.h"

namespace fhv {

using PeerDrains = std::map<std::string, PeerDrain>;

// True if the statuses may omit the latest drain of a node that has answered, or with `includes_unresponsive` of any.
bool may_hide_drain(const NodeTable& nodes, bool includes_unresponsive);
// Adds one table for each further digest that `nodes` report.
Task<> fetch_drain_tables(Transport& transport, NodeTable& nodes);

// Returns the highest version for each node name in the statuses and tables of `nodes`.
PeerDrains list_latest_drains(const NodeTable& nodes);
// True if the node of `drain` is in `nodes`, and has answered without a new disk while `drain` is open, or is
// unresponsive while it is requested. A confirmed drain does not tell what an unresponsive node has handed over.
bool is_in_effect(const PeerDrain& drain, const NodeTable& nodes);
// Returns the nodes whose drain other nodes store, as far as it is in effect.
std::set<std::string> list_draining_peers(const NodeTable& nodes);
// Sets their `has_peer_drain`, and `is_cordoned` in the status of those that answered. Their drain may have reported
// that they can be erased, so placement must skip them before they store their own intent. Also sets
// `awaits_rebalance`.
void apply_peer_cordons(NodeTable& nodes);

}  // namespace fhv
