#pragma once

#include "base/feature_level.h"
#include "ownership/bucket_names.h"
#include "ownership/shards.h"

namespace fhv {

// Nodes refuse programs below this level access to the volume. Raise it only after enable_feature has succeeded.
inline FeatureLevel get_required_feature_level(const VolumeProperties& properties) {
  // An earlier program takes any record that a query for a name returns for the volume with that name.
  if (properties.kind == VolumeKind::bucket && is_displaced_name(properties.name)) return FeatureLevel::shards;
  return properties.shard_size != 0 || is_sharded(properties) ? FeatureLevel::shards : FeatureLevel::base;
}

}  // namespace fhv
