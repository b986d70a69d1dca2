#include "fleet/peer_drains.h"

#include "protocol/peer_drain.h"

namespace fhv {

PeerDrains list_latest_drains(const NodeTable& nodes) {
  PeerDrains drains;
  for (const NodeView& node : nodes) {
    if (!node.status) continue;
    for (const PeerDrain& drain : node.status->intent.draining_peers) {
      if (PeerDrain& latest = drains[drain.node_name]; drain.version > latest.version) latest = drain;
    }
  }
  return drains;
}

bool is_in_effect(const PeerDrain& drain, const NodeTable& nodes) {
  const NodeView* node = nodes.find_node(drain.node_name);
  if (node == nullptr) return false;
  if (!node->status) return drain.state == PeerDrain::State::requested;
  return is_requested_for(drain, *node->status) && !has_new_disk(drain, *node->status);
}

std::set<std::string> list_draining_peers(const NodeTable& nodes) {
  std::set<std::string> names;
  for (const auto& [name, drain] : list_latest_drains(nodes)) {
    if (is_in_effect(drain, nodes)) names.insert(name);
  }
  return names;
}

void apply_peer_cordons(NodeTable& nodes) {
  for (const auto& [name, drain] : list_latest_drains(nodes)) {
    NodeView* node = nodes.find_node(name);
    if (node == nullptr) continue;
    node->awaits_rebalance =
        node->status && is_requested_for(drain, *node->status) && has_new_disk(drain, *node->status);
    const bool is_draining = is_in_effect(drain, nodes);
    node->has_peer_drain |= is_draining || node->awaits_rebalance;
    if (is_draining && node->status) node->status->intent.is_cordoned = true;
  }
}

}  // namespace fhv
