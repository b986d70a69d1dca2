#pragma once

// A name only locates a node. This tells which cluster a data directory belongs to, and which ids have used a name.

#include "node/node_context.h"

namespace fhv {

// Fails if `metadata` is from another cluster: it shares no root key with the credential, and no peer knows its id.
Task<Status> check_cluster_membership(const NodeMetadata& metadata, Transport& transport);
// Durably stores the ids of the credential's root keys and gives the signer those keys, if they have changed.
Task<> store_root_key_ids(NodeContext& node);
// Does so periodically, since a forced rotation asks no node. Never ends.
Task<> follow_root_keys(NodeContext& node);

// Exchanges ids with a few random nodes, so that a retirement can ban this node even if no volume lists it.
Task<> introduce_node(NodeContext& node);
void add_identity_handler(Dispatcher& dispatcher, NodeContext& node);

}  // namespace fhv
