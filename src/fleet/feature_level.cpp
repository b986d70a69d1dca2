#include "fleet/feature_level.h"

#include "base/try.h"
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

Status require_upgraded_nodes(const NodeTable& nodes, FeatureLevel level, std::string_view feature_name) {
  FHV_TRY(return, require_feature_level(nodes, level, feature_name));
  const auto has_record = [&](const NodeView& node) {
    return node.status && node.status->intent.common_node_level >= level;
  };
  const std::vector<std::string> missing_names = nodes.list_missing_names();
  if (missing_names.empty() || std::ranges::any_of(nodes, has_record)) return {};
  return make_error(ErrorCode::unreachable,
                    "{} needs every node to be upgraded, but node '{}' does not answer: start, retire or remove it",
                    feature_name, missing_names.front());
}

Status require_feature_level(const NodeTable& nodes, FeatureLevel level, std::string_view feature_name) {
  for (const NodeView& node : nodes) {
    if (!node.status || node.status->feature_level >= level) continue;
    return make_error(ErrorCode::unsupported, "{} needs every node to be upgraded, but node '{}' runs version {}",
                      feature_name, node.entry.name, get_version(*node.status));
  }
  return nodes.require_any_answer();
}

Status require_upgraded_programs(const NodeTable& nodes, FeatureLevel level, std::string_view feature_name) {
  FHV_TRY(return, require_feature_level(nodes, level, feature_name));
  for (const NodeView& node : nodes) {
    if (!node.status) continue;
    if (const auto& caller = node.status->outdated_caller; caller && caller->feature_level < level) {
      return make_error(ErrorCode::unsupported,
                        "{} needs every gateway and orchestrator to be upgraded, but an earlier version is connected "
                        "to node '{}' from host '{}' with credential '{}'",
                        feature_name, node.entry.name, caller->host, caller->credential_name);
    }
  }
  return {};
}

Task<Status> enable_feature(Transport& transport, const NodeTable& nodes, FeatureLevel level,
                            std::string feature_name) {
  FHV_TRY(co_return, require_upgraded_programs(nodes, level, feature_name));
  std::vector<NodeEntry> entries;
  for (const NodeView& node : nodes) {
    if (node.status && node.status->intent.enabled_feature_level < level) entries.push_back(node.entry);
  }
  const SetIntentRequest request{.enabled_feature_level = level, .common_node_level = get_observed_node_level(nodes)};
  // A node that misses this adopts the level at its next start or from the next call. Until then it refuses only the
  // scans that would return a record of the feature, so an earlier program sees at most what a partition would show it.
  if (!entries.empty()) co_await set_intent(transport, std::move(entries), request);
  co_return Status();
}

}  // namespace fhv
