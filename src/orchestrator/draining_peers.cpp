#include "orchestrator/draining_peers.h"

#include "fleet/intent.h"
#include "fleet/scan.h"

namespace fhv {
namespace {

using State = PeerDrain::State;

constexpr std::size_t kHolderCount = 3;

// An operator's change overrides a concurrent one of reconcile_draining_peers, which adds 1. The clock orders it after
// the versions that only unresponsive nodes store.
std::uint64_t choose_version(const PeerDrains& drains, const std::string& node_name) {
  const auto latest = drains.find(node_name);
  return std::max((latest == drains.end() ? 0 : latest->second.version) + 2, get_unix_milliseconds());
}

// Sends `drains` to the nodes that store an earlier version, and to the first kHolderCount hosts that accept roles.
Task<Status> store_drains(Transport& transport, const NodeTable& nodes, std::vector<PeerDrain> drains) {
  if (drains.empty()) co_return Status();
  const auto is_changed = [&](const std::string& name) {
    return std::ranges::count(drains, name, &PeerDrain::node_name) > 0;
  };
  std::vector<NodeEntry> holders;
  std::set<std::string> host_names;
  for (const NodeView& node : nodes) {
    if (!node.status || node.status->feature_level < FeatureLevel::strict_fencing) continue;
    const bool is_chosen = host_names.size() < kHolderCount && is_schedulable(node) && !is_changed(node.entry.name) &&
                           host_names.insert(get_host_name(node.entry)).second;
    if (is_chosen || std::ranges::any_of(node.status->intent.draining_peers, is_changed, &PeerDrain::node_name))
      holders.push_back(node.entry);
  }
  SetIntentRequest request{.draining_peers = std::move(drains)};
  co_return (co_await set_intent(transport, std::move(holders), std::move(request))).require_any_answer();
}

// Returns the valid versions of the drains that some holder still stores as requested, although they have ended.
std::vector<PeerDrain> list_missed_ends(const NodeTable& nodes, const PeerDrains& drains) {
  std::vector<PeerDrain> ends;
  for (const NodeView& node : nodes) {
    if (!node.status) continue;
    for (const PeerDrain& stored : node.status->intent.draining_peers) {
      const PeerDrain& latest = drains.at(stored.node_name);
      if (stored.state == State::requested && latest.state != State::requested) ends.push_back(latest);
    }
  }
  return ends;
}

// Yields true if the node of `drain` has stored the intent.
Task<bool> transfer_drain(Transport& transport, const NodeTable& nodes, const PeerDrain& drain) {
  // A scan can take seconds, and so predate a cancellation.
  std::vector<NodeEntry> holders;
  for (const NodeView& node : nodes) {
    if (node.status && !node.status->intent.draining_peers.empty()) holders.push_back(node.entry);
  }
  PeerDrains current_drains = list_latest_drains(co_await query_nodes(transport, std::move(holders)));
  if (current_drains[drain.node_name].version != drain.version) co_return false;
  std::vector<NodeEntry> entries{nodes.find_node(drain.node_name)->entry};
  const NodeTable replies =
      co_await set_intent(transport, std::move(entries), make_drain_request(drain.rate_limit, drain.keeps_racks_apart));
  co_return require_answers(replies).has_value();
}

}  // namespace

bool is_peer_drain_cancelled(const NodeTable& nodes, const std::string& node_name) {
  const PeerDrains drains = list_latest_drains(nodes);
  return drains.contains(node_name) && drains.at(node_name).state == State::cancelled;
}

Task<> add_draining_peers(Transport& transport, const NodeTable& nodes, std::set<std::string> node_names,
                          std::optional<std::uint64_t> rate_limit, bool keeps_racks_apart) {
  const PeerDrains drains = list_latest_drains(nodes);
  std::vector<Member> known_nodes;
  if (std::ranges::any_of(node_names, [&](const std::string& name) { return !nodes.get_status(name); }))
    known_nodes = co_await fetch_known_nodes(transport, nodes, NameRoster(), node_names);
  std::vector<PeerDrain> changes;
  for (const std::string& name : node_names) {
    if (!nodes.get_status(name)) {
      PeerDrain& drain = changes.emplace_back(PeerDrain{.node_name = name,
                                                        .version = choose_version(drains, name),
                                                        .rate_limit = rate_limit,
                                                        .keeps_racks_apart = keeps_racks_apart});
      for (const Member& node : known_nodes) {
        if (node.name == name && std::ranges::count(drain.node_ids, node.id) == 0) drain.node_ids.push_back(node.id);
      }
    } else if (drains.contains(name) && drains.at(name).state == State::cancelled) {
      changes.push_back({name, choose_version(drains, name), State::superseded});
    }
  }
  co_await store_drains(transport, nodes, std::move(changes));
}

Task<Status> remove_draining_peers(Transport& transport, NodeTable nodes, std::set<std::string> node_names) {
  const PeerDrains drains = list_latest_drains(nodes);
  const std::set<std::string> requested_names = list_draining_peers(nodes);
  std::vector<PeerDrain> changes;
  for (const std::string& name : node_names) {
    const Result<NodeStatus> status = nodes.get_status(name);
    if (!status || status->intent.is_draining || requested_names.contains(name))
      changes.push_back({name, choose_version(drains, name), State::cancelled});
  }
  co_return co_await store_drains(transport, nodes, std::move(changes));
}

Task<> reconcile_draining_peers(Transport& transport, NodeTable nodes) {
  const PeerDrains drains = list_latest_drains(nodes);
  std::vector<PeerDrain> changes = list_missed_ends(nodes, drains);
  for (const auto& [name, drain] : drains) {
    if (drain.state != State::requested) continue;
    if (is_in_effect(drain, nodes)) {
      const Result<NodeStatus> status = nodes.get_status(name);
      if (!status) continue;
      if (!status->intent.is_draining && !co_await transfer_drain(transport, nodes, drain)) continue;
    }
    changes.push_back({name, drain.version + 1, State::superseded});
  }
  co_await store_drains(transport, nodes, std::move(changes));
}

}  // namespace fhv
