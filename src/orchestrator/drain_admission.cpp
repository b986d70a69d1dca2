#include "orchestrator/drain_admission.h"

#include <fmt/ranges.h>

#include "base/size_format.h"
#include "orchestrator/clearance.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

// The members once the move in progress, if the drain lets it finish, has been committed.
MemberNames get_expected_members(const Planner& planner, const VolumeView& volume) {
  MemberNames members = MemberNames::from_configuration(volume.configuration);
  if (!volume.move || planner.is_draining(volume.move->plan.destination_name)) return members;
  const MovePlan& plan = volume.move->plan;
  const Role role = find_role(volume.configuration, plan.source);
  if (!is_copy(role)) return members;
  members.get_name(role) = plan.destination_name;
  if (!plan.new_witness_name.empty()) {
    members.witness = plan.new_witness_name;
  } else if (planner.get_topology().is_same_host(members.witness, plan.destination_name)) {
    members.witness = plan.source_name;
  }
  return members;
}

class DrainRehearsal {
 public:
  DrainRehearsal(const PlanInput& input, bool allows_shared_rack)
      : planner_(input), allows_shared_rack_(allows_shared_rack) {}

  void place_members(const VolumeView& volume) {
    MemberNames members = get_expected_members(planner_, volume);
    for (const Role role : {Role::mirror, Role::owner, Role::witness}) {
      if (!planner_.is_draining(std::string(members.get_name(role)))) continue;
      PlacementLimits limits;
      if (!allows_shared_rack_) limits.max_sharing_cost = planner_.get_topology().get_sharing_cost(members);
      std::optional<Relocation> relocation = planner_.choose_relocation(volume, members, role, limits);
      if (!relocation) {
        const Obstacle obstacle = find_obstacle(planner_, volume, members, role, limits);
        const std::optional<Clearance> clearance =
            obstacle == Obstacle::no_space ? clearances_.find_clearance(volume, members, role, limits) : std::nullopt;
        if (!clearance) return add_blocked(volume, role, obstacle);
        for (const auto& [evicted, eviction] : clearance->evictions) planner_.assign_relocation(*evicted, eviction);
        relocation = clearance->relocation;
      }
      planner_.assign_relocation(volume, *relocation);
      members = relocation->members;
    }
  }

  DrainAdmission finish() && {
    if (blocked_.empty()) return {};
    const auto& [obstacle, volumes] = *blocked_.begin();
    const std::vector<std::string> unresponsive_names = planner_.get_input().view.nodes.list_unreachable();
    std::string message =
        fmt::format("the drain is refused, and nothing was moved: {}; volume '{}': {}",
                    summarize_obstacle(obstacle, volumes.size()), volumes.front().name, volumes.front().cause);
    if (!unresponsive_names.empty())
      message +=
          fmt::format("; unreachable nodes: {}, such as {}", unresponsive_names.size(), unresponsive_names.front());
    const NodeTable& nodes = planner_.get_input().view.nodes;
    if (const auto unused = std::ranges::find_if(nodes, &NodeView::awaits_rebalance); unused != nodes.end())
      message += fmt::format("; the new disk of {} is unused until 'fhv rebalance'", unused->entry.name);
    constexpr std::array kCodes{ErrorCode::unreachable, ErrorCode::wrong_state, ErrorCode::no_space};
    DrainAdmission admission{.status = make_error(kCodes.at(std::to_underlying(obstacle)), "{}", message),
                             .missing_bytes = missing_bytes_};
    for (const auto& [key, group] : blocked_)
      admission.blocked.insert(admission.blocked.end(), group.begin(), group.end());
    return admission;
  }

 private:
  void add_blocked(const VolumeView& volume, Role role, Obstacle obstacle) {
    blocked_[obstacle].push_back(
        {get_display_name(volume.configuration.properties), describe_obstacle(planner_, volume, role, obstacle)});
    if (obstacle == Obstacle::no_space) missing_bytes_ += volume.allocated_bytes;
  }

  std::string summarize_obstacle(Obstacle obstacle, std::size_t volume_count) const {
    if (obstacle == Obstacle::no_space) {
      return fmt::format("{} ({} bytes) of space is missing for {} of the volumes", format_size(missing_bytes_),
                         missing_bytes_, volume_count);
    }
    return fmt::format("too few {} are left for {} of the volumes",
                       obstacle == Obstacle::shared_rack ? "racks" : "hosts", volume_count);
  }

  Planner planner_;
  ClearanceSearch clearances_{planner_};
  const bool allows_shared_rack_;
  std::map<Obstacle, std::vector<BlockedVolume>> blocked_;
  std::uint64_t missing_bytes_ = 0;
};

}  // namespace

void add_blocked_volume(std::vector<BlockedVolume>& blocked, const VolumeView& shard, const std::string& cause) {
  const VolumeProperties& properties = shard.configuration.properties;
  if (!is_sharded(properties)) {
    blocked.push_back({properties.name, cause});
  } else if (std::ranges::find(blocked, properties.name, &BlockedVolume::name) == blocked.end()) {
    blocked.push_back({properties.name, fmt::format("shard {}: {}", get_shard_index(properties), cause)});
  }
}

Obstacle find_obstacle(Planner& planner, const VolumeView& volume, const MemberNames& members, Role role,
                       const PlacementLimits& limits) {
  PlacementLimits relaxed = limits;
  relaxed.max_fill = std::numeric_limits<double>::max();
  if (planner.choose_relocation(volume, members, role, relaxed)) return Obstacle::no_space;
  relaxed.max_sharing_cost = PlacementLimits().max_sharing_cost;
  return planner.choose_relocation(volume, members, role, relaxed) ? Obstacle::shared_rack : Obstacle::too_few_hosts;
}

std::string describe_obstacle(Planner& planner, const VolumeView& volume, Role role, Obstacle obstacle) {
  if (obstacle == Obstacle::no_space) {
    return fmt::format("no node that is apart from its other copy has space for {} within {:.0f}% fill",
                       format_size(volume.allocated_bytes), 100 * kMaxPlacedFill);
  }
  if (obstacle == Obstacle::shared_rack)
    return "two of its members would share a rack, which needs --allow-shared-rack";
  const bool has_shared_hosts = planner.get_topology().get_host_count() < planner.get_input().view.nodes.size();
  if (role == Role::witness) {
    return fmt::format("no reachable, uncordoned node{} is left to be its witness",
                       has_shared_hosts ? " on a third host" : "");
  }
  return fmt::format("it needs three reachable, uncordoned nodes{}", has_shared_hosts ? " on different hosts" : "");
}

DrainAdmission admit_drain(const FleetView& view, const std::set<std::string>& draining_nodes,
                           bool allows_shared_rack) {
  std::vector<const NodeIntent*> intents;
  for (const std::string& name : draining_nodes) {
    if (const NodeView* node = view.nodes.find_node(name); node != nullptr && node->status)
      intents.push_back(&node->status->intent);
  }
  if (!intents.empty() && std::ranges::all_of(intents, &NodeIntent::is_draining))
    return {.keeps_racks_apart = !allows_shared_rack && std::ranges::any_of(intents, &NodeIntent::keeps_racks_apart)};

  const PlanInput input{.view = view, .draining_nodes = draining_nodes};
  std::vector<const VolumeView*> volumes = list_live_volumes(view);
  sort_largest_first(volumes);
  DrainRehearsal rehearsal(input, allows_shared_rack);
  for (const VolumeView* volume : volumes) rehearsal.place_members(*volume);
  DrainAdmission admission = std::move(rehearsal).finish();
  admission.keeps_racks_apart = !allows_shared_rack;
  return admission;
}

}  // namespace fhv
