#include "fleet/drain_members.h"

#include "fleet/peer_drains.h"

namespace fhv {
namespace {

using Domain = std::pair<DrainScope, std::string>;

Domain get_domain(const NodeEntry& entry, DrainScope scope) {
  if (scope == DrainScope::rack) return {scope, entry.rack};
  return {scope, scope == DrainScope::host ? get_host_name(entry) : entry.name};
}

}  // namespace

DrainMembers list_drain_members(const NodeTable& nodes, const std::set<std::string>& last_seen_draining_names) {
  std::set<Domain> drained_domains;
  for (const NodeView& node : nodes) {
    if (node.status && node.status->intent.is_draining)
      drained_domains.insert(get_domain(node.entry, node.status->intent.drain_scope));
  }
  const PeerDrains peer_drains = list_latest_drains(nodes);
  DrainMembers members;
  for (const NodeView& node : nodes) {
    const std::string& name = node.entry.name;
    const auto peer_drain = peer_drains.find(name);
    const bool is_stored_by_peers = peer_drain != peer_drains.end() && is_in_effect(peer_drain->second, nodes);
    if (node.status) {
      if (node.status->intent.is_draining) {
        members.cordoned_names.insert(name);
      } else if (is_stored_by_peers) {
        members.unconfirmed_names.insert(name);
      }
      continue;
    }
    if (peer_drain != peer_drains.end() && peer_drain->second.state == PeerDrain::State::cancelled) continue;
    if (is_stored_by_peers || last_seen_draining_names.contains(name)) {
      members.cordoned_names.insert(name);
    } else if (drained_domains.contains(get_domain(node.entry, DrainScope::rack)) ||
               drained_domains.contains(get_domain(node.entry, DrainScope::host))) {
      members.unconfirmed_names.insert(name);
    }
  }
  return members;
}

DrainScope get_drain_scope(const NodeTable& nodes, const std::set<std::string>& node_names) {
  for (const DrainScope scope : {DrainScope::rack, DrainScope::host}) {
    std::set<Domain> domains;
    for (const NodeView& node : nodes) {
      if (node_names.contains(node.entry.name)) domains.insert(get_domain(node.entry, scope));
    }
    const auto is_omitted = [&](const NodeView& node) {
      return !node.is_unlisted && !node_names.contains(node.entry.name) &&
             domains.contains(get_domain(node.entry, scope));
    };
    if (std::ranges::none_of(nodes, is_omitted)) return scope;
  }
  return DrainScope::node;
}

}  // namespace fhv
