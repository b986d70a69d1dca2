#include "node/generations/feature_gate.h"

namespace fhv {

void raise_enabled_feature_level(NodeContext& node, FeatureLevel level) {
  if (level <= node.intent.enabled_feature_level) return;
  node.intent.enabled_feature_level = level;
  node.save_intent();
  static_cast<void>(node.store.sync());
}

void raise_common_node_level(NodeContext& node, FeatureLevel level) {
  if (level <= node.intent.common_node_level) return;
  node.intent.common_node_level = level;
  node.transport.require_node_level(level);
  node.save_intent();
  static_cast<void>(node.store.sync());
}

Status check_scan_support(const Identity& identity, const ScanReply& reply) {
  const FeatureLevel level = reply.node.intent.enabled_feature_level;
  if (identity.feature_level >= level) return {};
  return make_error(ErrorCode::permission_denied,
                    "the cluster requires feature level {}, but this program has level {}: upgrade fhv and restart it",
                    std::to_underlying(level), std::to_underlying(identity.feature_level));
}

}  // namespace fhv
