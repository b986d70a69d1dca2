#include "fleet/feature_level.h"

namespace fhv {

Status require_feature_level(const NodeTable& nodes, FeatureLevel level, std::string_view feature_name) {
  for (const NodeView& node : nodes) {
    if (!node.status || node.status->feature_level >= level) continue;
    return make_error(ErrorCode::unsupported, "{} needs every node to be upgraded, but node '{}' runs version {}",
                      feature_name, node.entry.name, get_version(*node.status));
  }
  return nodes.require_any_answer();
}

}  // namespace fhv
