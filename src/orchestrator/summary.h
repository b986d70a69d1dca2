#pragma once

// The state of the fleet in a size that does not grow with it, for `fhv status`, the dashboard and the metrics.

#include <array>

#include "fleet/shards.h"
#include "placement/topology.h"

namespace fhv {

inline constexpr std::uint64_t kStallThresholdMs = 30'000;

struct RackSummary {
  std::size_t node_count = 0;
  std::size_t unreachable_count = 0;
  std::size_t draining_count = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t allocated_bytes = 0;
  std::uint64_t role_count = 0;
};

struct VolumeProblem {
  const VolumeView* volume = nullptr;  // Its worst shard. Null stands for the volumes that no answering node knows.
  std::string cause;
  Proximity sharing = Proximity::different_racks;  // Otherwise every member works, and the cause is what two share.

  std::string_view get_name() const {
    return volume != nullptr ? std::string_view(volume->configuration.properties.name) : "(unlisted volumes)";
  }
};

// Points into the view that it was made from.
struct FleetSummary {
  std::vector<ShardSet> volumes;
  std::map<std::string, RackSummary> racks;
  std::map<std::string_view, std::vector<std::string>> nodes_by_state;  // By get_node_state_name.
  std::vector<std::string> unlisted_nodes;  // Known only from the inventories of other nodes.
  std::vector<const NodeView*> slow_nodes;
  std::array<std::size_t, 5> volume_counts{};  // By VolumeState.
  std::uint64_t capacity_bytes = 0;
  std::uint64_t allocated_bytes = 0;
  std::size_t move_count = 0;
  std::uint64_t remaining_move_bytes = 0;
  std::size_t single_copy_count = 0;           // Of volumes that one more lost disk destroys. They are listed first.
  std::size_t shared_host_count = 0;           // Of volumes with two members on one host.
  std::size_t shared_rack_count = 0;           // Of the other volumes with two members in one rack.
  std::vector<VolumeProblem> volumes_at_risk;  // The most severe first.
  std::vector<VolumeProblem> stalled_moves;
  std::vector<const NodeView*> fullest_nodes;  // Every reachable node, the fullest first.
};

FleetSummary summarize_fleet(const FleetView& view);
std::uint64_t get_remaining_bytes(const MoveStatus& move);
// The fraction of the node's usable bytes that is allocated or reserved.
double get_used_fraction(const NodeStatus& status);
// Returns the fleet's gauges in the Prometheus text exposition format.
std::string format_fleet_metrics(const FleetView& view);

}  // namespace fhv
