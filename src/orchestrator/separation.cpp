#include "orchestrator/separation.h"

namespace fhv {

bool can_separate_members(const VolumeView& volume) {
  return is_redundant(volume) && volume.state == VolumeState::attached && !is_witness_displaced(volume.configuration);
}

bool can_separate_copies(const Planner& planner, const VolumeView& volume) {
  const Member& witness = volume.configuration.witness;
  return can_separate_members(volume) ||
         (volume.state == VolumeState::attached && is_witness_displaced(volume.configuration) &&
          planner.is_unresponsive(witness) && !planner.is_in_maintenance(witness));
}

std::optional<Relocation> choose_separate_mirror(Planner& planner, const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  const Proximity proximity = planner.get_topology().get_proximity(configuration.owner.name, configuration.mirror.name);
  if (proximity == Proximity::different_racks) return std::nullopt;
  return planner.choose_relocation(volume, Role::mirror,
                                   {.max_sharing_cost = kSharedCopyFactor * get_sharing_cost(proximity) - 1});
}

std::optional<Relocation> choose_separate_witness(Planner& planner, const VolumeView& volume) {
  const MemberNames members = MemberNames::from_configuration(volume.configuration);
  const Topology& topology = planner.get_topology();
  const Proximity proximity = std::max(topology.get_proximity(members.witness, members.owner),
                                       topology.get_proximity(members.witness, members.mirror));
  if (proximity == Proximity::different_racks || planner.is_in_maintenance(volume.configuration.witness))
    return std::nullopt;
  // With two usable racks no witness can be separated, and each search would cost a pass over all nodes.
  const std::size_t copy_rack_count =
      topology.get_proximity(members.owner, members.mirror) == Proximity::different_racks ? 2 : 1;
  if (proximity == Proximity::same_rack && planner.get_placement().get_rack_count() <= copy_rack_count)
    return std::nullopt;
  PlacementLimits limits = planner.get_separation_limits(volume);
  --limits.max_sharing_cost;
  return planner.choose_relocation(volume, Role::witness, limits);
}

}  // namespace fhv
