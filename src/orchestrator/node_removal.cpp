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

}  // namespace

Task<Status> prepare_removal(Transport& transport, std::string name) {
  const FleetView view = co_await scan_fleet(transport, {.proves_absence = true});
  if (view.nodes.find_node(name) == nullptr)
    co_return make_error(ErrorCode::invalid_argument, "node '{}' is not in cluster.toml", name);
  co_return co_await prepare_erasure(transport, view, {.node_names = {name}, .is_removal = true});
}

Task<Result<PublishedInventory>> publish_removal(Transport& transport, std::string name, InventoryChange removal) {
  const NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
  const PeerDrains drains = list_latest_drains(nodes);
  const NodeView* node = nodes.find_node(name);
  if (node == nullptr || (drains.contains(name) && is_open(drains.at(name))) ||
      (node->status && node->status->intent.is_cordoned)) {
    co_return co_await publish_inventory(transport, std::move(removal));
  }
  if (node->status) {
    std::vector<NodeEntry> entries{node->entry};
    FHV_TRY(co_return, require_answers(co_await set_intent(transport, std::move(entries), {.is_cordoned = true})));
  } else {
    std::set<std::string> names{name};
    co_await add_draining_peers(transport, nodes, std::move(names));
  }
  // The node can have gained a role since the first check.
  if (const Status status = co_await prepare_removal(transport, name); !status)
    co_return make_partial_failure(status.error(), fmt::format("node '{}' is cordoned, but not removed", name));
  FHV_TRY_VALUE(co_return, published, co_await publish_inventory(transport, std::move(removal)));
  if (!node->status) co_await end_removal_drain(transport, drains.contains(name) ? drains.at(name) : PeerDrain{name});
  co_return published;
}

}  // namespace fhv
