#pragma once

// Decides before a drain begins whether it can end.

#include "orchestrator/plan.h"

namespace fhv {

// Why no node can take a member's role.
enum class Obstacle : std::uint8_t { too_few_hosts, shared_rack, no_space };

// Precondition: Planner::choose_relocation has failed with the same arguments.
Obstacle find_obstacle(Planner& planner, const VolumeView& volume, const MemberNames& members, Role role,
                       const PlacementLimits& limits);
std::string describe_obstacle(Planner& planner, const VolumeView& volume, Role role, Obstacle obstacle);

struct BlockedVolume {
  std::string name;
  std::string cause;
};

// Lists a sharded volume once, with the cause of its first blocked shard.
void add_blocked_volume(std::vector<BlockedVolume>& blocked, const VolumeView& shard, const std::string& cause);

struct DrainAdmission {
  Status status;
  std::vector<BlockedVolume> blocked;
  std::uint64_t missing_bytes = 0;  // Of the copies that fit nowhere.
  bool keeps_racks_apart = false;
};

// Places every member that is on `draining_nodes`, as the drain would over all its passes. Fails with `unreachable` if
// too few hosts are left, with `wrong_state` if a volume would lose a rack without `allows_shared_rack`, and with
// `no_space` if a copy fits nowhere within kMaxPlacedFill. Moves in progress keep their space. A
// drain that is itself in progress is admitted, and keeps its permission to share racks.
DrainAdmission admit_drain(const FleetView& view, const std::set<std::string>& draining_nodes, bool allows_shared_rack);

}  // namespace fhv
