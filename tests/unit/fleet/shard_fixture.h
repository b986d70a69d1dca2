#pragma once

#include "../orchestrator/simulated_fleet.h"
#include "fleet/shards.h"

namespace fhv {

// Eight nodes in eight racks, and the means to create the sharded disk "disk".
class ShardFixture : public SimulatedFleet {
 protected:
  static constexpr std::uint64_t kShardSize = kMiB;

  void SetUp() override { start_cluster(8, 8, 0); }

  static VolumeSpec make_sharded_spec(std::uint64_t size_bytes) {
    return {{.name = "disk", .size_bytes = size_bytes, .shard_size = kShardSize}};
  }
  Status create_disk(const VolumeSpec& spec) { return caller->run_task(create_volume(get_transport(), spec, "test")); }
  Result<VolumeStatus> update_disk(PropertyChange change) {
    return caller->run_task(update_volume(get_transport(), "disk", std::move(change), "test"));
  }
  LocatedVolume find_disk() { return caller->run_task(find_volume(get_transport(), "disk")).value(); }
  Configuration get_shard(std::uint32_t index) { return select_shard(find_disk(), index).value().get_configuration(); }

  // Includes the roots.
  std::size_t count_live_shards() {
    const FleetView view = scan();
    return list_live_volumes(view).size();
  }
};

}  // namespace fhv
