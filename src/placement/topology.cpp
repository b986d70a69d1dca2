#include "placement/topology.h"

#include "base/try.h"

namespace fhv {

Proximity get_proximity(const Location& first, const Location& second) {
  if (first.host_index == second.host_index) return Proximity::same_host;
  return first.rack_index == second.rack_index ? Proximity::same_rack : Proximity::different_racks;
}

int get_sharing_cost(Proximity proximity) {
  if (proximity == Proximity::same_host) return 2 * (kSharedCopyFactor + 2);
  return proximity == Proximity::same_rack ? 1 : 0;
}

Topology::Topology(std::span<const NodeEntry> entries) {
  for (const NodeEntry& entry : entries) add_node(entry);
}

Topology::Topology(std::span<const NodeEntry> entries, const Configuration& configuration,
                   std::initializer_list<std::string_view> other_names) {
  for (const NodeEntry& entry : entries) {
    const std::string& name = entry.name;
    const bool is_member =
        name == configuration.owner.name || name == configuration.mirror.name || name == configuration.witness.name;
    if (is_member || std::ranges::count(other_names, name) > 0) add_node(entry);
  }
}

Location Topology::add_node(const NodeEntry& entry) {
  return locations_[entry.name] = {host_indexes_.try_emplace(get_host_name(entry), host_indexes_.size()).first->second,
                                   rack_indexes_.try_emplace(entry.rack, rack_indexes_.size()).first->second};
}

std::optional<Location> Topology::find_location(std::string_view node_name) const {
  const auto found = locations_.find(node_name);
  return found == locations_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<std::size_t> Topology::find_rack(std::string_view rack_name) const {
  const auto found = rack_indexes_.find(rack_name);
  return found == rack_indexes_.end() ? std::nullopt : std::optional(found->second);
}

Proximity Topology::get_proximity(std::string_view first_name, std::string_view second_name) const {
  if (first_name == second_name) return Proximity::same_host;
  const std::optional<Location> first = find_location(first_name);
  const std::optional<Location> second = find_location(second_name);
  return first && second ? fhv::get_proximity(*first, *second) : Proximity::different_racks;
}

int Topology::get_sharing_cost(const MemberNames& members) const {
  return kSharedCopyFactor * fhv::get_sharing_cost(get_proximity(members.owner, members.mirror)) +
         fhv::get_sharing_cost(get_proximity(members.witness, members.owner)) +
         fhv::get_sharing_cost(get_proximity(members.witness, members.mirror));
}

Status Topology::check_other_host(std::string_view node_name, const Configuration& configuration,
                                  const Member& member) const {
  if (!is_same_host(node_name, member.name)) return {};
  return make_error(ErrorCode::wrong_state,
                    "node {} is on the same host as {}, the {} of volume '{}'; the members need three hosts", node_name,
                    member.name, get_role_name(find_role(configuration, member.id)), configuration.properties.name);
}

Status Topology::check_move(const MovePlan& plan, const Configuration& configuration) const {
  return check_other_host(plan.destination_name, configuration,
                          plan.source == configuration.owner.id ? configuration.mirror : configuration.owner);
}

Status Topology::check_witness(std::string_view node_name, const Configuration& configuration) const {
  FHV_TRY(return, check_other_host(node_name, configuration, configuration.owner));
  return check_other_host(node_name, configuration, configuration.mirror);
}

void Topology::review_displacement(Configuration& successor, bool is_mirror_complete) const {
  if (is_mirror_complete && get_proximity(successor.owner.name, successor.mirror.name) == Proximity::different_racks)
    successor.displacement.reset();
}

bool Topology::separate_witness(Configuration& successor, const Member& previous, const Member& replacement) const {
  if (!is_same_host(replacement.name, successor.witness.name) || is_same_host(replacement.name, previous.name))
    return false;
  successor.witness = previous;
  return true;
}

}  // namespace fhv
