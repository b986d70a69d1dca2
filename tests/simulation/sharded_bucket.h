#pragma once

// Buckets with data shards, which the simulation accesses through the production code of an S3 gateway.

#include "simulation/cell_access.h"
#include "simulation/oracle.h"
#include "simulation/scenario.h"

namespace fhv::simulation {

// For one seed in ten, makes the first volume and the temporary one buckets whose shards hold two large objects.
void add_sharded_buckets(Scenario& scenario, std::uint64_t seed);

inline bool is_sharded_bucket(const VolumeProperties& properties) {
  return properties.kind == VolumeKind::bucket && (properties.shard_size != 0 || properties.parent);
}

// A client and its S3 gateway. Create and destroy it within its process.
class S3Process {
 public:
  S3Process(Transport& transport, Client& client);
  ~S3Process();

  // As access_cells, for the object `request.first_cell`.
  Task<Result<std::vector<std::uint64_t>>> access_object(VolumeClient& root, CellRequest request);
  // Yields once the root has no expiring blob and no release.
  Task<> reclaim_space(std::shared_ptr<VolumeClient> root);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Adds a shard as a gateway would, up to a limit.
Task<> grow_bucket(Transport& transport, Configuration root, Report& report);
// Runs the sweep of `fhv volume accept-loss`, which must be harmless at any time.
Task<> sweep_bucket(Transport& transport, VolumeId root_id, Report& report);

// R23: after reclamation, the data shards hold exactly the blobs that the root refers to, at most one per object. With
// `has_lost_writes`, a sweep runs first, and the blobs that the shards lacked before it may be missing.
void check_shard_blobs(SimulatedCluster& cluster, const Scenario& scenario, const Configuration& root,
                       bool has_lost_writes, Report& report);

}  // namespace fhv::simulation
