#pragma once

// What the simulation adds for sharded disks.

#include "simulation/oracle.h"
#include "simulation/scenario.h"

namespace fhv::simulation {

// For one seed in five, gives the disks of `scenario` shards of a few cells. Some start whole, and none covers all
// cells before it has grown.
void add_sharded_disks(Scenario& scenario, std::uint64_t seed);

inline bool may_have_shards(const VolumeProperties& properties) {
  return properties.kind == VolumeKind::block && (properties.shard_size != 0 || properties.parent);
}

// Adds one shard's size to the disk, up to a limit.
Task<> grow_disk(Transport& transport, VolumeProperties properties, Report& report);

// R22: every shard in the map of a live root is live. Call it when `changed` has become the latest of its volume.
void check_shard_map(Oracle& oracle, const Configuration& changed, Report& report);

// True for a live shard that its root has not adopted, or no longer lists.
bool is_unadopted_shard(const std::map<VolumeId, VolumeHistory>& volumes, const VolumeHistory& history);

}  // namespace fhv::simulation
