#pragma once

#include <map>

#include "node/volume.h"

namespace fhv {

// Every volume that a node has a record of. An entry is never removed, so a Volume pointer stays valid.
class VolumeTable {
 public:
  explicit VolumeTable(NodeContext& node) : node_(node) {}

  void load_record(Record record);
  // Installs `configuration` unless the node already knows it or a later one.
  Volume& install(const Configuration& configuration);

  Volume* find_volume(VolumeId id) const;
  std::vector<Volume*> find_by_name(const std::string& name) const;
  // Fails with `wrong_node` or `not_found`. It does not check the generation.
  Result<Volume*> find_target(const Target& target) const;
  Status check_receiver(NodeId receiver) const;
  const std::map<VolumeId, std::unique_ptr<Volume>>& get_volumes() const { return volumes_; }

  NodeStatus get_node_status() const;
  std::vector<RackShare> list_rack_shares() const;

 private:
  struct TrafficSample {
    Instant time;
    std::uint64_t received_bytes = 0;
  };

  std::uint64_t measure_foreground_rate(std::uint64_t received_bytes) const;
  Volume& add_volume(Record record);

  NodeContext& node_;
  std::map<VolumeId, std::unique_ptr<Volume>> volumes_;
  std::multimap<std::string, Volume*> names_;
  // Each status request takes a sample, so an idle node needs no timer.
  mutable TrafficSample older_sample_{get_time()};
  mutable TrafficSample newer_sample_{get_time()};
};

}  // namespace fhv
