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
  return node->status ? is_requested_for(drain, *node->status) : drain.state == PeerDrain::State::requested;
}

std::set<std::string> list_draining_peers(const NodeTable& nodes) {
  std::set<std::string> names;
  for (const auto& [name, drain] : list_latest_drains(nodes)) {
    if (is_in_effect(drain, nodes)) names.insert(name);
  }
  return names;
}

void apply_peer_cordons(NodeTable& nodes) {
  for (const std::string& name : list_draining_peers(nodes)) {
    NodeView& node = *nodes.find_node(name);
    node.has_peer_drain = true;
    if (node.status) node.status->intent.is_cordoned = true;
  }
}

}  // namespace fhv
