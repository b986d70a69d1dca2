#include "fleet/reachability.h"

#include "io/task_pool.h"
#include "protocol/peer_messages.h"

namespace fhv {

Task<std::vector<ReachedNode>> probe_through_peers(Transport& transport, const NodeTable& nodes,
                                                   std::vector<std::string> node_names) {
  std::vector<ReachedNode> reached_nodes;
  if (node_names.empty()) co_return reached_nodes;
  const ProbeRequest request{.relayed_names = node_names};
  std::vector<Task<Result<ProbeReply>>> probes;
  for (const NodeView& node : nodes) {
    if (node.status) probes.push_back(transport.call(node.entry.name, request));
  }
  for (const Result<ProbeReply>& reply : co_await await_all(std::move(probes))) {
    const NodeStatus* status = reply ? nodes.find_status(reply->node) : nullptr;
    if (status == nullptr) continue;
    for (const Member& reached : reply->reached_nodes) {
      // Another node can listen at the probed address.
      if (std::ranges::count(node_names, reached.name) == 0 ||
          std::ranges::count(status->intent.banned_nodes, reached.id) > 0)
        continue;
      if (std::ranges::count(reached_nodes, reached, &ReachedNode::node) == 0)
        reached_nodes.push_back({reached, reply->node.name});
    }
  }
  co_return reached_nodes;
}

Task<Result<NodeStatus>> relay_intent(Transport& transport, ReachedNode reached, SetIntentRequest request) {
  request.relayed_name = reached.node.name;
  request.receiver_names = {reached.node.name};
  co_return co_await transport.call(reached.peer_name, request, {.timeout = 5s});
}

}  // namespace fhv
