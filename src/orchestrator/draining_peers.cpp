#include "orchestrator/draining_peers.h"

#include "fleet/intent.h"

namespace fhv {
namespace {

constexpr std::size_t kHolderCount = 3;

bool is_unresponsive(const NodeTable& nodes, const std::string& name) {
  const NodeView* node = nodes.find_node(name);
  return node != nullptr && !node->status;
}

}  // namespace

std::set<std::string> list_draining_peers(const NodeTable& nodes) {
  std::set<std::string> names;
  for (const NodeView& node : nodes) {
    if (node.status) names.insert(node.status->intent.draining_peers.begin(), node.status->intent.draining_peers.end());
  }
  std::erase_if(names, [&](const std::string& name) { return !is_unresponsive(nodes, name); });
  return names;
}

Task<> add_draining_peers(Transport& transport, const NodeTable& nodes, std::set<std::string> node_names) {
  SetIntentRequest request;
  std::vector<NodeEntry> holders;
  std::set<std::string> host_names;
  for (const NodeView& node : nodes) {
    if (node_names.contains(node.entry.name)) {
      if (!node.status) request.added_draining_peers.push_back(node.entry.name);
    } else if (holders.size() < kHolderCount && is_schedulable(node) &&
               host_names.insert(get_host_name(node.entry)).second) {
      holders.push_back(node.entry);
    }
  }
  if (!request.added_draining_peers.empty()) co_await set_intent(transport, std::move(holders), std::move(request));
}

Task<Status> remove_draining_peers(Transport& transport, NodeTable nodes, std::set<std::string> node_names) {
  SetIntentRequest request;
  std::vector<NodeEntry> holders;
  const auto is_removed = [&](const std::string& name) {
    return node_names.contains(name) || !is_unresponsive(nodes, name);
  };
  for (const NodeView& node : nodes) {
    if (!node.status || std::ranges::none_of(node.status->intent.draining_peers, is_removed)) continue;
    holders.push_back(node.entry);
    std::ranges::copy_if(node.status->intent.draining_peers, std::back_inserter(request.removed_draining_peers),
                         is_removed);
  }
  co_return require_answers(co_await set_intent(transport, std::move(holders), std::move(request)));
}

}  // namespace fhv
