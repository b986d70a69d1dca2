#include "fleet/drain_spread.h"

#include "fleet/intent.h"
#include "fleet/scan.h"
#include "io/task_pool.h"
#include "protocol/peer_drain.h"

namespace fhv {
namespace {

using State = PeerDrain::State;

constexpr Duration kReleaseTimeout = 3s;
constexpr Duration kFirstPollDelay = 10ms;

std::vector<PeerDrain> list_lacking_drains(const PeerDrains& drains, const std::vector<PeerDrain>& table) {
  PeerDrains lacking = drains;
  for (const PeerDrain& stored : table) {
    const auto drain = lacking.find(stored.node_name);
    if (drain != lacking.end() && !is_later(drain->second, stored)) lacking.erase(drain);
  }
  std::vector<PeerDrain> list;
  list.reserve(lacking.size());
  for (auto& [name, drain] : lacking) list.push_back(std::move(drain));
  return list;
}

// A node of version 0.5 has no table, and reports all that it stores in each status.
std::vector<PeerDrain> list_drains_for_earlier_version(const PeerDrains& drains, const NodeStatus& status,
                                                       const std::set<std::string>& changed_names) {
  std::vector<PeerDrain> lacking;
  for (const auto& [name, drain] : drains) {
    const PeerDrain* stored = find_peer_drain(status.intent, name);
    const bool is_holder = name == status.node.name || drain.state == State::requested ||
                           (drain.state == State::cancelled && changed_names.contains(name));
    if (stored != nullptr ? stored->version < drain.version : is_holder) lacking.push_back(drain);
  }
  return lacking;
}

Status check_released(const NodeView& node, const std::set<std::string>& drained_names) {
  if (!node.status)
    return make_error(ErrorCode::busy, "node {} has not confirmed the drain: {}", node.entry.name, node.error);
  for (const std::string& name : node.status->drained_keeper_names) {
    if (!drained_names.contains(name)) continue;
    return make_error(ErrorCode::busy,
                      "node {} has yet to replace its keeper {}: start or retire its unreachable keepers, which its "
                      "log names",
                      node.entry.name, name);
  }
  if (!node.status->has_uncopied_entries) return {};
  return make_error(ErrorCode::busy, "node {} has yet to copy its audit events and usage counters to other nodes",
                    node.entry.name);
}

}  // namespace

std::uint64_t choose_drain_version(const PeerDrains& drains, const std::string& node_name) {
  const auto latest = drains.find(node_name);
  return std::max((latest == drains.end() ? 0 : latest->second.version) + 2, get_unix_milliseconds());
}

std::vector<PeerDrain> list_missing_confirmations(const NodeTable& nodes) {
  PeerDrains drains = list_latest_drains(nodes);
  std::vector<PeerDrain> confirmations;
  for (const NodeView& node : nodes) {
    if (!node.status || !node.status->intent.is_draining) continue;
    const PeerDrain& latest = drains[node.entry.name];
    if (latest.state == State::cancelled || (latest.state == State::confirmed && !has_new_disk(latest, *node.status)))
      continue;
    confirmations.push_back(make_confirmed_drain(node.status->node, node.status->intent, latest.version + 1));
  }
  return confirmations;
}

Task<NodeTable> store_drains(Transport& transport, NodeTable nodes, std::vector<PeerDrain> changes) {
  co_await fetch_drain_tables(transport, nodes);
  PeerDrains drains = list_latest_drains(nodes);
  std::set<std::string> changed_names;
  for (const PeerDrain& change : changes) {
    changed_names.insert(change.node_name);
    if (PeerDrain& latest = drains[change.node_name]; is_later(change, latest)) latest = change;
  }
  std::map<std::uint64_t, std::vector<PeerDrain>> lacking_by_digest;
  for (const auto& [digest, table] : nodes.get_drain_tables()) {
    if (table) lacking_by_digest[digest] = list_lacking_drains(drains, *table);
  }
  const std::vector<PeerDrain> all_drains = list_lacking_drains(drains, {});
  std::vector<Task<NodeTable>> calls;
  for (const NodeView& node : nodes) {
    if (!node.status) continue;
    SetIntentRequest request;
    if (node.status->feature_level < FeatureLevel::release_0_6) {
      request.draining_peers = list_drains_for_earlier_version(drains, *node.status, changed_names);
    } else {
      const auto lacking = lacking_by_digest.find(node.status->drain_digest);
      request.draining_peers = lacking != lacking_by_digest.end() ? lacking->second : all_drains;
    }
    if (!request.draining_peers.empty()) calls.push_back(set_intent(transport, {node.entry}, std::move(request)));
  }
  NodeTable receivers;
  for (const NodeTable& reply : co_await await_all(std::move(calls)))
    receivers.add_node(reply.begin()->entry) = *reply.begin();
  co_return receivers;
}

Task<Status> release_drained_nodes(Transport& transport, const NodeTable& nodes, std::set<std::string> node_names) {
  for (const auto& [name, drain] : list_latest_drains(nodes)) {
    if (drain.state == State::cancelled && node_names.contains(name) && nodes.get_status(name)) {
      co_return make_error(ErrorCode::unreachable,
                           "the drain of node {0} is partly cancelled: cancel it again, or run 'fhv drain --node {0}'",
                           name);
    }
  }
  const NodeTable receivers = co_await store_drains(transport, nodes, list_missing_confirmations(nodes));
  std::vector<NodeView> pending;
  for (const NodeView& node : nodes) {
    if (!node.status || has_drain(node)) continue;
    const NodeView* receiver = receivers.find_node(node.entry.name);
    if (receiver != nullptr && !receiver->status) co_return check_released(*receiver, node_names);
    pending.push_back(receiver != nullptr ? *receiver : node);
  }
  const Instant deadline = get_time() + kReleaseTimeout;
  for (Duration delay = kFirstPollDelay;; delay *= 2) {
    std::erase_if(pending, [&](const NodeView& node) { return check_released(node, node_names).has_value(); });
    if (pending.empty()) co_return Status();
    if (get_time() + delay >= deadline) co_return check_released(pending.front(), node_names);
    co_await sleep_for(delay);
    std::vector<NodeEntry> entries;
    entries.reserve(pending.size());
    for (const NodeView& node : pending) entries.push_back(node.entry);
    const NodeTable replies = co_await query_nodes(transport, std::move(entries));
    pending.assign(replies.begin(), replies.end());
  }
}

}  // namespace fhv
