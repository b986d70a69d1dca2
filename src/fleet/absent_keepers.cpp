#include "fleet/absent_keepers.h"

#include "fleet/peer_drains.h"
#include "protocol/keeper_limits.h"

namespace fhv {
namespace {

struct RackHosts {
  std::set<std::string> names;
  std::set<std::string> unreleased_names;  // With a node that is dead since before its drain.
};

// No other node stores the keepers of `node`, so this assumes that each rack's share is on unreleased hosts.
bool may_lack_write_quorum(const NodeEntry& node, const std::map<std::string, RackHosts>& racks) {
  const std::string own_host = get_host_name(node);
  std::size_t keeper_count = 0;
  std::size_t unreleased_count = 0;
  for (std::size_t rack_limit = 1; rack_limit <= kMaxKeeperCount && keeper_count < kMaxKeeperCount; ++rack_limit) {
    for (const auto& [rack, hosts] : racks) {
      if (rack_limit > kMaxKeepersPerRack && racks.size() >= 3 && rack != node.rack) continue;
      keeper_count += hosts.names.size() - hosts.names.count(own_host) >= rack_limit ? 1 : 0;
      unreleased_count += hosts.unreleased_names.size() - hosts.unreleased_names.count(own_host) >= rack_limit ? 1 : 0;
    }
  }
  keeper_count = std::min(keeper_count, kMaxKeeperCount);
  return unreleased_count > keeper_count - get_max_write_quorum(keeper_count);
}

}  // namespace

Status check_keepers_of_absent_nodes(const NodeTable& nodes, const std::set<std::string>& node_names) {
  const PeerDrains drains = list_latest_drains(nodes);
  std::map<std::string, RackHosts> racks;
  std::vector<const NodeEntry*> absent_nodes;
  bool has_unreleased_node = false;
  for (const std::string& name : nodes.list_missing_names()) {
    const NodeView& node = *nodes.find_node(name);
    const auto drain = drains.find(name);
    if (!node_names.contains(name) && !node.has_peer_drain) {
      absent_nodes.push_back(&node.entry);
    } else if (drain == drains.end() || drain->second.keeper_epoch.number == 0) {
      racks[node.entry.rack].unreleased_names.insert(get_host_name(node.entry));
      has_unreleased_node |= node_names.contains(name);
    }
  }
  if (!has_unreleased_node) return {};
  for (const NodeView& node : nodes) racks[node.entry.rack].names.insert(get_host_name(node.entry));
  for (const NodeEntry* node : absent_nodes) {
    if (!may_lack_write_quorum(*node, racks)) continue;
    return make_error(ErrorCode::unreachable,
                      "node {} does not answer, and most of its keepers may be on dead hosts that are drained: start "
                      "or drain it, or else retire or remove the drained nodes",
                      node->name);
  }
  return {};
}

}  // namespace fhv
