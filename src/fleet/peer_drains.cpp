#include "fleet/peer_drains.h"

#include "io/task_pool.h"
#include "protocol/peer_drain.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxFetchAttemptCount = 2;
constexpr CallOptions kFetchCall{.timeout = 1s};

// A table that has changed since its node's status is added under its new digest.
Task<Status> fetch_drain_table(Transport& transport, NodeTable& nodes, std::vector<std::string> holder_names) {
  for (const std::string& name : holder_names) {
    Result<SyncDrainsReply> reply = co_await transport.call(name, SyncDrainsRequest{}, kFetchCall);
    if (!reply) continue;
    nodes.get_drain_tables()[reply->digest] = std::make_shared<const std::vector<PeerDrain>>(std::move(reply->drains));
    break;
  }
  co_return Status();
}

}  // namespace

bool may_hide_drain(const NodeTable& nodes, bool includes_unresponsive) {
  std::set<std::uint64_t> digests;
  for (const NodeView& node : nodes) {
    if (node.status || includes_unresponsive) digests.insert(node.status ? node.status->drain_digest : 0);
  }
  return digests.size() > 1;
}

Task<> fetch_drain_tables(Transport& transport, NodeTable& nodes) {
  std::map<std::uint64_t, std::vector<std::string>> holders_by_digest;
  for (const NodeView& node : nodes) {
    const std::uint64_t digest = node.status ? node.status->drain_digest : 0;
    if (digest == 0 || nodes.get_drain_tables().contains(digest)) continue;
    std::vector<std::string>& names = holders_by_digest[digest];
    if (names.size() < kMaxFetchAttemptCount) names.push_back(node.entry.name);
  }
  std::vector<Task<Status>> fetches;
  for (auto& [digest, names] : holders_by_digest) {
    nodes.get_drain_tables().emplace(digest, nullptr);
    fetches.push_back(fetch_drain_table(transport, nodes, std::move(names)));
  }
  co_await await_all(std::move(fetches));
}

PeerDrains list_latest_drains(const NodeTable& nodes) {
  PeerDrains drains;
  const auto merge_drains = [&](const std::vector<PeerDrain>& versions) {
    for (const PeerDrain& drain : versions) {
      if (PeerDrain& latest = drains[drain.node_name]; is_later(drain, latest)) latest = drain;
    }
  };
  for (const NodeView& node : nodes) {
    if (node.status) merge_drains(node.status->intent.draining_peers);
  }
  for (const auto& [digest, table] : nodes.get_drain_tables()) {
    if (table) merge_drains(*table);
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
