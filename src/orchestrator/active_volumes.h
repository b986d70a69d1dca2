#pragma once

#include <set>
#include <unordered_set>

#include "fleet/view.h"
#include "placement/placement.h"

namespace fhv {

// The volumes that a plan has to visit, and the sums of all others, so that the passes between two scans take a time
// that follows the drain's size and not the fleet's. A volume is settled, and only summed, if it is whole and
// redundant, and has no move, no displaced member and no role on a draining node.
//
// `view` must outlive this object. Its nodes may be appended to, and only its active volumes may change.
class ActiveVolumes {
 public:
  ActiveVolumes(const FleetView& view, std::set<std::string> draining_nodes);

  // No effect if the volume is active or not in the view.
  void activate_volume(VolumeId id);

  const std::set<std::string>& get_draining_nodes() const { return draining_nodes_; }
  const std::vector<const VolumeView*>& get_volumes() const { return volumes_; }
  bool contains(VolumeId id) const { return ids_.contains(id); }
  // The node's copies of settled volumes.
  CopyLoad get_settled_load(const std::string& node_name) const;
  // Counts the settled volumes in the rack shares of `placement`, which must be of the view's nodes.
  void add_settled_shares(Placement& placement) const;

 private:
  void update_sums(const VolumeView& volume, void (CopyLoad::*update)(const CopyLoad&));

  const FleetView& view_;
  std::set<std::string> draining_nodes_;
  Topology topology_;
  std::vector<const VolumeView*> volumes_;
  std::unordered_set<VolumeId> ids_;
  std::unordered_map<std::string, CopyLoad> loads_;  // By node name.
  std::vector<std::vector<CopyLoad>> rack_shares_;   // By host index, as in Host::rack_shares.
};

}  // namespace fhv
