#pragma once

#include <map>
#include <set>

#include "node/volume.h"

namespace fhv {

// Every volume that a node has a record of. A residual record that nobody looks up is archived: it remains in the store
// and in the index of names only, and the next lookup loads it again.
class VolumeTable {
 public:
  // A Volume pointer stays valid across a suspension only while a pin that is older than the lookup exists. Each
  // request handler has one.
  using Pin = std::shared_ptr<const Done>;

  explicit VolumeTable(NodeContext& node);

  // For a record that was stored before this boot.
  void start_record(Record record);
  // Installs `configuration` unless the node already knows it or a later one.
  Volume& install(const Configuration& configuration);

  Pin get_pin() const { return pin_; }
  Volume* find_volume(VolumeId id);
  // Fails with `wrong_node` or `not_found`. It does not check the generation.
  Result<Volume*> find_target(const Target& target);
  Status check_receiver(NodeId receiver) const;

  // These do not count as lookups, so periodic queries keep nothing in memory.
  std::optional<VolumeStatus> find_status(VolumeId id) const;
  std::vector<VolumeStatus> list_by_name(const std::string& name) const;
  // A superset of those, which reads no record.
  std::vector<VolumeId> list_ids_by_name_hash(const std::string& name) const;
  // Omits the archived volumes.
  const std::map<VolumeId, std::unique_ptr<Volume>>& get_volumes() const { return volumes_; }
  std::vector<VolumeId> list_archived_ids() const;

  // Visits every volume, unless the store is unchanged since the last call.
  NodeStatus get_node_status() const;
  // The same at an instant after this call. All calls in one pass of the event loop share one visit.
  Task<NodeStatus> fetch_node_status();
  // These fields of get_node_status, without a visit of every volume.
  struct SeedCapacity {
    std::uint32_t incoming_move_count = 0;  // Without returns, which no limit refuses.
    std::uint64_t free_bytes = 0;
  };
  SeedCapacity get_seed_capacity();
  std::vector<RackShare> list_rack_shares() const;

 private:
  struct TrafficSample {
    Instant time;
    std::uint64_t received_bytes = 0;
  };

  struct Totals {
    std::uint64_t allocated_bytes = 0;
    std::uint64_t provisioned_bytes = 0;
    std::uint64_t reserved_bytes = 0;
    std::uint32_t owner_count = 0;
    std::uint32_t mirror_count = 0;
    std::uint32_t witness_count = 0;
    std::uint32_t incoming_move_count = 0;
  };

  const Totals& update_totals(std::uint64_t free_bytes) const;
  std::uint64_t measure_foreground_rate(std::uint64_t received_bytes) const;
  Volume& add_volume(Record record);
  Task<> run_archiving();
  Task<NodeStatus> compute_deferred_status() const;

  NodeContext& node_;
  std::map<VolumeId, std::unique_ptr<Volume>> volumes_;
  std::set<std::pair<std::size_t, VolumeId>> name_hashes_;  // Of every record.
  std::set<VolumeId> unused_residual_ids_;                  // Not looked up since pin_ was replaced.
  Pin pin_ = std::make_shared<Done>();
  // Each status request takes a sample, so an idle node needs no timer.
  mutable TrafficSample older_sample_{get_time()};
  mutable TrafficSample newer_sample_{get_time()};
  mutable Totals totals_;
  mutable std::pair<std::uint64_t, std::uint64_t> totals_version_;  // The store's modification count and free bytes.
  Future<NodeStatus> deferred_status_ = Future<NodeStatus>::make_ready({});
  TaskScope scope_;
};

}  // namespace fhv
