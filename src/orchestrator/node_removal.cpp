#include "orchestrator/node_removal.h"

#include "base/try.h"
#include "fleet/drain_spread.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "fleet/scan.h"
#include "io/partial_effect.h"
#include "orchestrator/draining_peers.h"
#include "protocol/peer_drain.h"

namespace fhv {
namespace {

using State = PeerDrain::State;

// Otherwise a node that is added under that name later would begin with the drain.
Task<> end_removal_drain(Transport& transport, PeerDrain previous) {
  NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
  co_await fetch_drain_tables(transport, nodes);
  previous.version = choose_drain_version(list_latest_drains(nodes), previous.node_name);
  if (previous.state != State::vacated) previous.state = State::superseded;
  std::vector<PeerDrain> changes{std::move(previous)};
  co_await store_drains(transport, std::move(nodes), std::move(changes));
}

bool is_out_of_service(const NodeTable& nodes, const std::string& name) {
  const PeerDrains drains = list_latest_drains(nodes);
  const Result<NodeStatus> status = nodes.get_status(name);
  return (drains.contains(name) && is_open(drains.at(name))) || (status && status->intent.is_cordoned);
}

// Asks only the nodes that have answered in `earlier_nodes`, since a timeout would let other editors void the ballot.
Task<Status> check_out_of_service(Transport& transport, const NodeTable& earlier_nodes, std::string name) {
  std::vector<NodeEntry> entries;
  for (const NodeView& node : earlier_nodes) {
    if (node.status) entries.push_back(node.entry);
  }
  NodeTable nodes = co_await query_nodes(transport, std::move(entries));
  co_await fetch_drain_tables(transport, nodes);
  if (is_out_of_service(nodes, name)) co_return Status();
  co_return make_error(ErrorCode::wrong_state,
                       "node '{}' is not removed, since another command has ended its cordon, or it has stopped", name);
}

}  // namespace

Task<Status> prepare_removal(Transport& transport, std::string name) {
  const FleetView view = co_await scan_fleet(transport, {.proves_absence = true});
  if (view.nodes.find_node(name) == nullptr)
    co_return make_error(ErrorCode::invalid_argument, "node '{}' is not in cluster.toml", name);
  co_return co_await prepare_erasure(transport, view, {.node_names = {name}, .is_removal = true});
}

Task<Result<PublishedInventory>> publish_removal(Transport& transport, std::string name, InventoryChange removal) {
  NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
  co_await fetch_drain_tables(transport, nodes);
  const NodeView* node = nodes.find_node(name);
  if (node == nullptr) co_return co_await publish_inventory(transport, std::move(removal));
  // A return to service that this check misses finds the ballot afterwards.
  const ProposalCheck check = [&] { return check_out_of_service(transport, nodes, name); };
  if (is_out_of_service(nodes, name)) co_return co_await publish_inventory(transport, std::move(removal), false, check);
  if (node->status) {
    std::vector<NodeEntry> entries{node->entry};
    FHV_TRY(co_return, require_answers(co_await set_intent(transport, std::move(entries), {.is_cordoned = true})));
  } else {
    std::set<std::string> names{name};
    co_await add_draining_peers(transport, nodes, std::move(names));
  }
  const std::string effect = fmt::format("node '{}' stays cordoned until 'fhv node uncordon'", name);
  // The node can have gained a role since the first check.
  if (const Status status = co_await prepare_removal(transport, name); !status)
    co_return make_partial_failure(status.error(), effect);
  Result<PublishedInventory> published = co_await publish_inventory(transport, std::move(removal), false, check);
  if (!published)
    co_return published.error().code == ErrorCode::wrong_state ? published
                                                               : make_partial_failure(published.error(), effect);
  const PeerDrains drains = list_latest_drains(nodes);
  if (!node->status) co_await end_removal_drain(transport, drains.contains(name) ? drains.at(name) : PeerDrain{name});
  co_return published;
}

}  // namespace fhv
