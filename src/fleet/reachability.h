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
// peer has banned. Yields each node once.
Task<std::vector<ReachedNode>> probe_through_peers(Transport& transport, const NodeTable& nodes,
                                                   std::vector<std::string> node_names);

// Sends `request` to `reached` through its peer, and yields its status.
Task<Result<NodeStatus>> relay_intent(Transport& transport, ReachedNode reached, SetIntentRequest request);

}  // namespace fhv
