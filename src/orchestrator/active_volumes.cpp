#include "orchestrator/active_volumes.h"

#include "fleet/erasure.h"
#include "orchestrator/plan.h"

namespace fhv {

ActiveVolumes::ActiveVolumes(const FleetView& view, std::set<std::string> draining_nodes)
    : view_(view), draining_nodes_(std::move(draining_nodes)) {
  for (const NodeView& node : view.nodes) topology_.add_node(node.entry);
  rack_shares_.assign(topology_.get_host_count(), std::vector<CopyLoad>(topology_.get_rack_count()));
  for (const auto& [id, volume] : view.volumes) {
    const Configuration& configuration = volume.configuration;
    if (is_live(volume) && is_redundant(volume) && !volume.move && !configuration.displacement &&
        !is_sharded(configuration.properties) && !depends_on_nodes(view, volume, draining_nodes_)) {
      update_sums(volume, &CopyLoad::add_load);
    } else {
      volumes_.push_back(&volume);
      ids_.insert(id);
    }
  }
}

void ActiveVolumes::activate_volume(VolumeId id) {
  if (ids_.contains(id)) return;
  const auto volume = view_.volumes.find(id);
  if (volume == view_.volumes.end()) return;
  update_sums(volume->second, &CopyLoad::remove_load);
  volumes_.push_back(&volume->second);
  ids_.insert(id);
}

void ActiveVolumes::update_sums(const VolumeView& volume, void (CopyLoad::*update)(const CopyLoad&)) {
  const CopyLoad load = get_copy_load(volume);
  const std::string& owner_name = volume.configuration.owner.name;
  const std::string& mirror_name = volume.configuration.mirror.name;
  (loads_[owner_name].*update)(load);
  (loads_[mirror_name].*update)(load);
  const std::optional<Location> owner = topology_.find_location(owner_name);
  const std::optional<Location> mirror = topology_.find_location(mirror_name);
  if (!owner || !mirror) return;
  (rack_shares_[owner->host_index][mirror->rack_index].*update)(load);
  (rack_shares_[mirror->host_index][owner->rack_index].*update)(load);
}

CopyLoad ActiveVolumes::get_settled_load(const std::string& node_name) const {
  const auto found = loads_.find(node_name);
  return found == loads_.end() ? CopyLoad() : found->second;
}

void ActiveVolumes::add_settled_shares(Placement& placement) const {
  for (std::size_t host_index = 0; host_index < rack_shares_.size(); ++host_index) {
    for (std::size_t rack_index = 0; rack_index < rack_shares_[host_index].size(); ++rack_index)
      placement.get_hosts()[host_index].add_rack_share(rack_index, rack_shares_[host_index][rack_index]);
  }
}

}  // namespace fhv
