#pragma once

// Reads the drains that other nodes store for an unresponsive one (NodeIntent::draining_peers).

#include "fleet/view.h"

namespace fhv {

using PeerDrains = std::map<std::string, PeerDrain>;

// Returns the highest version that `nodes` report for each node name.
PeerDrains list_latest_drains(const NodeTable& nodes);
// True if `drain` is requested, and its node is in `nodes` and has not answered with a new disk.
bool is_in_effect(const PeerDrain& drain, const NodeTable& nodes);
// Returns the nodes whose drain other nodes store: the unresponsive ones, and those that have only just returned.
std::set<std::string> list_draining_peers(const NodeTable& nodes);
// Sets their `has_peer_drain`, and `is_cordoned` in the status of those that answered. Their drain may have reported
// that they can be erased, so placement must skip them before they store their own intent. Also sets
// `awaits_rebalance`.
void apply_peer_cordons(NodeTable& nodes);

}  // namespace fhv
