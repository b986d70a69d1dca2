#include "node/feature_gate.h"

#include "base/try.h"
#include "ownership/feature_level.h"

namespace fhv {
namespace {

std::unexpected<Error> refuse_program(const Identity& identity, std::string_view subject, FeatureLevel level) {
  return make_error(ErrorCode::permission_denied,
                    "{} requires feature level {}, but this program has level {}: upgrade fhv and restart it", subject,
                    std::to_underlying(level), std::to_underlying(identity.feature_level));
}

}  // namespace

void raise_enabled_feature_level(NodeContext& node, FeatureLevel level) {
  if (level <= node.intent.enabled_feature_level) return;
  node.intent.enabled_feature_level = level;
  node.save_intent();
  static_cast<void>(node.store.sync());
}

Status check_scan_support(const Identity& identity, const ScanReply& reply) {
  if (identity.feature_level >= kFeatureLevel) return {};
  const FeatureLevel level = reply.node.intent.enabled_feature_level;
  if (identity.feature_level < level) return refuse_program(identity, "the cluster", level);
  for (const VolumeStatus& status : reply.volumes) {
    FHV_TRY(return, check_volume_support(identity, status.configuration.properties));
  }
  return {};
}

Status check_volume_support(const Identity& identity, const VolumeProperties& properties) {
  const FeatureLevel level = get_required_feature_level(properties);
  if (identity.feature_level >= level) return {};
  return refuse_program(identity, fmt::format("volume '{}'", properties.name), level);
}

}  // namespace fhv
