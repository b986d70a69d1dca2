#pragma once

// Buckets with data shards or range shards, which the simulation accesses through the production code of an S3 gateway.

#include "simulation/cell_access.h"
#include "simulation/oracle.h"
#include "simulation/scenario.h"

namespace fhv::simulation {

// For one seed in ten, makes the first volume and the temporary one buckets whose shards hold two large objects.
// For another, their shards hold a few small ones, so that they split and merge all the time.
void add_sharded_buckets(Scenario& scenario, std::uint64_t seed);
// An object of a data shard then takes as long as a cell.
void scale_links_to_large_objects(Scenario& scenario);

inline bool is_sharded_bucket(const VolumeProperties& properties) {
  return properties.kind == VolumeKind::bucket && (properties.shard_size != 0 || properties.parent);
}

inline constexpr std::uint64_t kSplittingShardSize = 4 * kShardSizeUnit;
// The keys that a ModelledVolume can use in its bucket, beside those of the Workload.
inline constexpr std::size_t kModelledObjectCount = 10;

inline bool may_split(const VolumeProperties& root) {
  return root.kind == VolumeKind::bucket && root.shard_size == kSplittingShardSize;
}

// A client and its S3 gateway. Create and destroy it within its process.
class S3Process {
 public:
  S3Process(Transport& transport, Client& client);
  ~S3Process();

  // As access_cells, for the object `request.first_cell`.
  Task<Result<std::vector<std::uint64_t>>> access_object(VolumeClient& root, CellRequest request);
  // Yields once no range has an expiring blob or a release.
  Task<> reclaim_space(SimulatedCluster& cluster, std::shared_ptr<VolumeClient> root);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Adds a shard as a gateway would, up to a limit.
Task<> grow_bucket(Transport& transport, Configuration root, Report& report);
// Runs the sweep of `fhv volume accept-loss`, which must be harmless at any time.
Task<> sweep_bucket(Transport& transport, VolumeId root_id, Report& report);

// R31: the bounds of the ranges are disjoint and cover all keys, and the totals are those of the listed objects.
// R23: after reclamation, the data shards hold exactly the blobs that the ranges refer to, at most one per part and per
// part that the workload can have stored. With `has_lost_writes`, a sweep runs first, and the blobs that the shards
// lacked before it may be missing.
void check_shard_blobs(SimulatedCluster& cluster, const Scenario& scenario, const Configuration& root,
                       bool has_lost_writes, Report& report);

}  // namespace fhv::simulation
