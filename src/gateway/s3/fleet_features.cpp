#include "gateway/s3/fleet_features.h"

#include "base/log.h"
#include "fleet/feature_level.h"
#include "fleet/scan.h"

namespace fhv::s3 {

Task<S3Status> enable_fleet_features(Gateway& gateway) {
  constexpr std::string_view kFeatureName = "this S3 feature";
  if (gateway.is_fleet_upgraded) co_return S3Status();
  const NodeTable nodes = co_await discover_nodes(gateway.transport);
  Status enabled = require_upgraded_nodes(nodes, FeatureLevel::release_0_5, kFeatureName);
  if (enabled)
    enabled = co_await enable_feature(gateway.transport, nodes, FeatureLevel::release_0_5, std::string(kFeatureName));
  gateway.is_fleet_upgraded |= enabled.has_value();
  if (enabled) co_return S3Status();
  // The message names nodes and hosts, which a tenant must not learn.
  log_message(LogLevel::warning, "refused an S3 request: {}", enabled.error().message);
  if (enabled.error().code != ErrorCode::unsupported)
    co_return make_s3_error(kSlowDown, "A storage node does not answer.");
  co_return make_s3_error(kNotImplemented, "This feature is not available until the cluster's upgrade is complete.");
}

}  // namespace fhv::s3
