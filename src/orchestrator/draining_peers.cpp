#include "orchestrator/draining_peers.h"

#include "base/log.h"
#include "base/try.h"
#include "fleet/drain_spread.h"
#include "fleet/intent.h"
#include "fleet/inventory_editor.h"
#include "fleet/names.h"
#include "fleet/reachability.h"
#include "fleet/scan.h"
#include "io/partial_effect.h"
#include "protocol/peer_drain.h"

namespace fhv {
namespace {

using State = PeerDrain::State;

constexpr Duration kRequestedNodeTimeout = 500ms;

// Fails if no receiver confirms. The others learn of `changes` from those that do.
Task<Status> store_changes(Transport& transport, const NodeTable& nodes, std::vector<PeerDrain> changes) {
  co_return (co_await store_drains(transport, nodes, std::move(changes))).require_any_answer();
}

// The query `nodes` can take seconds, and so predate a cancellation of `drain`.
Task<bool> is_latest_version(Transport& transport, const NodeTable& nodes, const PeerDrain& drain) {
  std::vector<NodeEntry> holders;
  for (const NodeView& node : nodes) {
    if (node.status) holders.push_back(node.entry);
  }
  NodeTable current_nodes = co_await query_nodes(transport, std::move(holders));
  co_await fetch_drain_tables(transport, current_nodes);
  PeerDrains current_drains = list_latest_drains(current_nodes);
  co_return current_drains[drain.node_name].version == drain.version;
}

// Yields true if the node of `drain`, which answered in `nodes`, has stored the intent.
Task<bool> transfer_drain(Transport& transport, const NodeTable& nodes, const PeerDrain& drain) {
  const NodeView& node = *nodes.find_node(drain.node_name);
  if (node.status->intent.is_draining) co_return true;
  if (!co_await is_latest_version(transport, nodes, drain)) co_return false;
  std::vector<NodeEntry> entries{node.entry};
  const NodeTable replies =
      co_await set_intent(transport, std::move(entries), make_drain_request(drain.rate_limit, drain.keeps_racks_apart));
  co_return require_answers(replies).has_value();
}

// Stores the intent on the drained nodes that only a peer reaches. Their stored drains remain in effect, since a scan
// shows nothing else of them.
Task<> relay_drains(Transport& transport, const NodeTable& nodes, const PeerDrains& drains) {
  std::vector<std::string> names;
  for (const auto& [name, drain] : drains) {
    if (is_in_effect(drain, nodes) && !nodes.get_status(name)) names.push_back(name);
  }
  for (const ReachedNode& reached : co_await probe_through_peers(transport, nodes, std::move(names))) {
    const PeerDrain& drain = drains.at(reached.node.name);
    const Result<NodeStatus> status = co_await relay_intent(transport, reached, SetIntentRequest());
    if (!status || status->intent.is_draining || !is_requested_for(drain, *status) || has_new_disk(drain, *status))
      continue;
    if (co_await is_latest_version(transport, nodes, drain))
      co_await relay_intent(transport, reached, make_drain_request(drain.rate_limit, drain.keeps_racks_apart));
  }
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
                                                        .version = choose_drain_version(drains, name),
                                                        .rate_limit = rate_limit,
                                                        .keeps_racks_apart = keeps_racks_apart});
      if (drains.contains(name) && is_open(drains.at(name))) drain.keeper_epoch = drains.at(name).keeper_epoch;
      for (const Member& node : known_nodes) {
        if (node.name == name && std::ranges::count(drain.node_ids, node.id) == 0) drain.node_ids.push_back(node.id);
      }
    } else if (drains.contains(name) && drains.at(name).state == State::cancelled) {
      const NodeStatus& status = *nodes.find_node(name)->status;
      changes.push_back(make_confirmed_drain(status.node, status.intent, choose_drain_version(drains, name)));
    }
  }
  if (!changes.empty()) co_await store_drains(transport, nodes, std::move(changes));
}

Task<Status> remove_draining_peers(Transport& transport, NodeTable nodes, std::set<std::string> node_names) {
  FHV_TRY(co_return, co_await complete_pending_edit(transport, nodes, node_names));
  const PeerDrains drains = list_latest_drains(nodes);
  std::vector<PeerDrain> changes;
  changes.reserve(node_names.size());
  for (const std::string& name : node_names)
    changes.push_back({name, choose_drain_version(drains, name), State::cancelled});
  co_return co_await store_changes(transport, nodes, std::move(changes));
}

Task<Status> confirm_return_to_service(Transport& transport, std::set<std::string> node_names) {
  NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
  if (const Status status = co_await restore_registrars(transport, nodes); !status)
    log_message(LogLevel::warning, "{}", status.error().message);
  if (transport.get_inventory_version() == 0) co_return Status();
  if (const Status status = co_await complete_pending_edit(transport, nodes, std::move(node_names)); !status)
    co_return make_partial_failure(status.error(), "the cordon has ended");
  if (const Status status = co_await update_voters(transport, std::move(nodes)); !status)
    log_message(LogLevel::warning, "{}", status.error().message);
  co_return Status();
}

Task<Status> transfer_peer_drains(Transport& transport, NodeTable nodes, std::set<std::string> node_names) {
  const PeerDrains drains = list_latest_drains(nodes);
  for (const auto& [name, drain] : drains) {
    if (!node_names.contains(name) || !is_in_effect(drain, nodes)) continue;
    if (nodes.get_status(name)) {
      if (co_await transfer_drain(transport, nodes, drain)) continue;
    }
    co_return make_error(ErrorCode::busy, "node {} has yet to store its drain; repeat the request", name);
  }
  co_return Status();
}

Task<Result<std::vector<std::string>>> enable_new_disks(Transport& transport, std::set<std::string> node_names) {
  const NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
  const PeerDrains drains = list_latest_drains(nodes);
  std::vector<std::string> names;
  std::vector<PeerDrain> changes;
  for (const NodeView& node : nodes) {
    if (!node.awaits_rebalance || !node_names.contains(node.entry.name)) continue;
    names.push_back(node.entry.name);
    changes.push_back({node.entry.name, choose_drain_version(drains, node.entry.name), State::superseded});
  }
  if (changes.empty()) co_return names;
  FHV_TRY(co_return, co_await complete_pending_edit(transport, nodes, std::set(names.begin(), names.end())));
  FHV_TRY(co_return, co_await store_changes(transport, nodes, std::move(changes)));
  FHV_TRY(co_return, co_await confirm_return_to_service(transport, std::set(names.begin(), names.end())));
  co_return names;
}

Task<Status> enable_requested_nodes(Transport& transport, std::set<std::string> node_names) {
  std::vector<NodeEntry> entries = transport.list_nodes();
  std::erase_if(entries, [&](const NodeEntry& entry) { return !node_names.contains(entry.name); });
  const NodeTable nodes = co_await query_nodes(transport, std::move(entries), kRequestedNodeTimeout);
  if (std::ranges::any_of(nodes, &NodeView::awaits_rebalance)) {
    FHV_TRY(co_return, co_await enable_new_disks(transport, std::move(node_names)));
  }
  co_return Status();
}

Task<> reconcile_draining_peers(Transport& transport, NodeTable nodes) {
  const PeerDrains drains = list_latest_drains(nodes);
  for (const auto& [name, drain] : drains) {
    if (is_in_effect(drain, nodes) && nodes.get_status(name)) co_await transfer_drain(transport, nodes, drain);
  }
  std::vector<PeerDrain> changes = list_missing_confirmations(nodes);
  for (const auto& [name, drain] : drains) {
    if (drain.state == State::requested && nodes.find_node(name) == nullptr)
      changes.push_back({name, drain.version + 1, State::superseded});
  }
  co_await fetch_drain_tables(transport, nodes);
  co_await store_drains(transport, nodes, std::move(changes));
  co_await relay_drains(transport, nodes, drains);
  if (const Status status = co_await update_voters(transport, std::move(nodes)); !status)
    log_message(LogLevel::debug, "{}", status.error().message);
}

}  // namespace fhv
