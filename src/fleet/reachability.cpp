#include "fleet/reachability.h"

#include "base/try.h"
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
      const auto known = std::ranges::find(reached_nodes, reached, &ReachedNode::node);
      if (known == reached_nodes.end()) {
        reached_nodes.push_back({reached, reply->node.name});
      } else if (status->feature_level > nodes.get_status(known->peer_name)->feature_level) {
        known->peer_name = reply->node.name;
      }
    }
  }
  co_return reached_nodes;
}

Task<Result<NodeStatus>> relay_intent(Transport& transport, const NodeTable& nodes, ReachedNode reached,
                                      SetIntentRequest request) {
  FHV_TRY_VALUE(co_return, peer, nodes.get_status(reached.peer_name));
  if (peer.feature_level < FeatureLevel::strict_fencing)
    co_return make_error(ErrorCode::unsupported, "node {} runs version {}", reached.peer_name, get_version(peer));
  request.relayed_name = reached.node.name;
  request.receiver_names = {reached.node.name};
  co_return co_await transport.call(reached.peer_name, request, {.timeout = 5s});
}

}  // namespace fhv
