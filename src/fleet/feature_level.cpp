#include "fleet/feature_level.h"

#include "fleet/intent.h"
#include "fleet/scan.h"

namespace fhv {
namespace {

// Returns the lowest level of `nodes`, where an unresponsive one may have any.
FeatureLevel get_observed_node_level(const NodeTable& nodes) {
  FeatureLevel level = nodes.list_missing_names().empty() ? kFeatureLevel : FeatureLevel::base;
  for (const NodeView& node : nodes) {
    if (node.status) level = std::min(level, node.status->feature_level);
  }
  return level;
}

Task<bool> has_recorded_level(Transport& transport, std::string node_name, FeatureLevel level) {
  const Result<NodeStatus> node = co_await transport.call(node_name, GetNodeRequest{});
  co_return node && node->intent.common_node_level >= level;
}

}  // namespace

Task<> record_node_level(Transport& transport, NodeTable nodes) {
  const FeatureLevel level = std::max(get_observed_node_level(nodes), get_common_node_level(nodes));
  std::vector<NodeEntry> entries;
  for (const NodeView& node : nodes) {
    if (node.status && node.status->feature_level >= level && node.status->intent.common_node_level < level)
      entries.push_back(node.entry);
  }
  if (!entries.empty()) co_await set_intent(transport, std::move(entries), {.common_node_level = level});
}

Task<bool> confirm_common_level(Transport& transport, std::string first_node_name, FeatureLevel level) {
  if (co_await has_recorded_level(transport, first_node_name, level)) co_return true;
  const NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
  co_await record_node_level(transport, nodes);
  co_return get_common_node_level(nodes) >= level || co_await has_recorded_level(transport, first_node_name, level);
}

Status check_member_level(const NodeTable& nodes, const NodeStatus& node) {
  if (node.feature_level >= get_common_node_level(nodes)) return {};
  return make_error(ErrorCode::wrong_state,
                    "node '{}' runs version {}, and gets no role in a cluster that has been upgraded beyond it: "
                    "upgrade fhv on that node",
                    node.node.name, get_version(node));
}

Status require_feature_level(const NodeTable& nodes, FeatureLevel level, std::string_view feature_name) {
  for (const NodeView& node : nodes) {
    if (!node.status || node.status->feature_level >= level) continue;
    return make_error(ErrorCode::unsupported, "{} needs every node to be upgraded, but node '{}' runs version {}",
                      feature_name, node.entry.name, get_version(*node.status));
  }
  return nodes.require_any_answer();
}

}  // namespace fhv
