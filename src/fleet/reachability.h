#pragma once

// A node that does not answer the caller can be running, behind a firewall or at an address that the caller lacks.

#include "fleet/view.h"
#include "protocol/admin_messages.h"

namespace fhv {

struct ReachedNode {
  Member node;
  std::string peer_name;  // Of the node that reached it.
};

// Makes every node that answered in `nodes` probe `node_names`, for up to a second. Omits the nodes that the probing
// peer has banned. Yields each node once, with a peer of the highest feature level.
Task<std::vector<ReachedNode>> probe_through_peers(Transport& transport, const NodeTable& nodes,
                                                   std::vector<std::string> node_names);

// Sends `request` to `reached` through its peer, and yields its status. Fails if the peer's version cannot relay it.
Task<Result<NodeStatus>> relay_intent(Transport& transport, const NodeTable& nodes, ReachedNode reached,
                                      SetIntentRequest request);

}  // namespace fhv
