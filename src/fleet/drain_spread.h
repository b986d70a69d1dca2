#pragma once

// Stores the drains on every node, which then needs no duty of the drained ones. In each function, `nodes` is a recent
// query of the whole fleet.

#include "fleet/peer_drains.h"

namespace fhv {

// For an operator's change, which overrides a concurrent one that only adds 1. The clock orders it after the versions
// that only unresponsive nodes store.
std::uint64_t choose_drain_version(const PeerDrains& drains, const std::string& node_name);

// Returns a `confirmed` drain for each draining node that has recorded none, as under version 0.5. None overrides a
// cancellation.
std::vector<PeerDrain> list_missing_confirmations(const NodeTable& nodes);

// Sends each node that answered the versions that it lacks, of `changes` and of the drains that any node stores. Yields
// the receivers, each with a status if it has confirmed.
Task<NodeTable> store_drains(Transport& transport, NodeTable nodes, std::vector<PeerDrain> changes);

// Succeeds once every other node that answered stores the drains of `node_names`, waits for none of them as a keeper,
// and has copied its administrative entries past them. Fails with `busy`, or with `unreachable` after a cancellation.
// Precondition: those of `node_names` that answered are draining.
Task<Status> release_drained_nodes(Transport& transport, const NodeTable& nodes, std::set<std::string> node_names);

}  // namespace fhv
