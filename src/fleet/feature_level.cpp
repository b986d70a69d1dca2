#include "fleet/feature_level.h"

#include "fleet/intent.h"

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
