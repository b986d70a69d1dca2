// Moves copies off a node before its tenants' growth fills it (journal/decisions/placement.md).

#include <algorithm>

#include "orchestrator/planners.h"

namespace fhv {
namespace {

constexpr double kEvictionFill = 0.75;
constexpr double kMinFillGain = 0.1;
constexpr double kRescanGrowthShare = 0.01;

struct Copy {
  const VolumeView* volume;
  Role role;
};

// The copies that a node keeps once the moves in progress have ended. Its own allocated bytes would include superseded
// copies, and evict more after each handoff.
struct NodeLoad {
  std::uint64_t byte_count = 0;
  std::vector<Copy> movable_copies;
};

bool is_drain_running(const NodeStatus& status) {
  return status.intent.is_draining && !status.intent.is_drain_paused && status.owner_count + status.mirror_count > 0;
}

class EvictionPlanner {
 public:
  explicit EvictionPlanner(Planner& planner) : planner_(planner) {
    for (const NodeView& node : planner.get_input().view.nodes) {
      if (node.status && is_drain_running(*node.status)) threshold_ = kMaxPlacedFill;
    }
    for (const NodeView& node : planner.get_input().view.nodes) {
      if (!node.status || planner.is_draining(node.entry.name)) continue;
      if (get_fill(*node.status, node.status->allocated_bytes + node.status->reserved_bytes) > threshold_)
        loads_[node.entry.name];
    }
  }

  void add_evictions(const std::set<VolumeId>& skipped) {
    if (loads_.empty()) return;
    for (const PlannedAction& action : planner_.get_actions()) planned_.insert(action.volume);
    for (const auto& [id, volume] : planner_.get_input().view.volumes) {
      if (is_live(volume)) count_copies(volume, !skipped.contains(id));
    }
    for (auto& [name, load] : loads_) evict_copies(*planner_.get_input().view.nodes.find_node(name)->status, load);
  }

  static double get_fill(const NodeStatus& status, std::uint64_t byte_count) {
    return static_cast<double>(byte_count) / static_cast<double>(std::max<std::uint64_t>(get_usable_bytes(status), 1));
  }

 private:
  void count_copies(const VolumeView& volume, bool may_move) {
    const Configuration& configuration = volume.configuration;
    may_move = may_move && volume.allocated_bytes > 0 && volume.state == VolumeState::attached &&
               is_redundant(volume) && !volume.move && !is_witness_displaced(configuration) &&
               !planner_.get_attempts(volume).is_waiting;
    for (const Role role : {Role::mirror, Role::owner}) {
      const Member& member = get_member(configuration, role);
      const bool is_leaving = volume.move && volume.move->plan.source == member.id;
      const auto load = loads_.find(is_leaving ? volume.move->plan.destination_name : member.name);
      if (load == loads_.end()) continue;
      load->second.byte_count += volume.allocated_bytes - (role == Role::mirror ? get_backfill_bytes(volume) : 0);
      if (may_move) load->second.movable_copies.push_back({&volume, role});
    }
  }

  void evict_copies(const NodeStatus& status, NodeLoad& load) {
    // In a fleet that is full everywhere, this spares each copy a pass over all nodes.
    destinations_.clear();
    for (Candidate& candidate : planner_.get_placement().get_candidates()) {
      if (candidate.get_fill() < get_fill(status, load.byte_count) - kMinFillGain) destinations_.push_back(&candidate);
    }
    if (destinations_.empty()) return;
    std::vector<Copy>& copies = load.movable_copies;
    std::ranges::sort(copies, {}, [](const Copy& copy) {
      return std::pair(get_planned_bytes(*copy.volume), copy.volume->configuration.volume);
    });
    while (!copies.empty() && get_fill(status, load.byte_count) > threshold_) {
      // The smallest copy that suffices, or else the largest.
      const auto next = std::find_if(copies.begin(), copies.end() - 1, [&](const Copy& copy) {
        return get_fill(status, load.byte_count - copy.volume->allocated_bytes) <= threshold_;
      });
      if (add_eviction(*next, get_fill(status, load.byte_count))) load.byte_count -= next->volume->allocated_bytes;
      copies.erase(next);
    }
  }

  bool add_eviction(const Copy& copy, double source_fill) {
    const VolumeView& volume = *copy.volume;
    if (planned_.contains(volume.configuration.volume)) return false;
    // Only a node that is using its headroom is worth a shared rack.
    PlacementLimits limits = source_fill > kMaxPlacedFill ? PlacementLimits() : planner_.get_separation_limits(volume);
    limits.max_fill = std::min(kMaxPlacedFill, source_fill - kMinFillGain);
    limits.scope = destinations_;
    if (!planner_.add_relocation(volume, planner_.choose_relocation(volume, copy.role, limits), kRepairInitiator))
      return false;
    planned_.insert(volume.configuration.volume);
    return true;
  }

  Planner& planner_;
  // A drain fills nodes up to kMaxPlacedFill to clear another, which would be the first destination of their evictions.
  double threshold_ = kEvictionFill;
  std::map<std::string, NodeLoad> loads_;  // Of the nodes that may be above threshold_.
  std::set<VolumeId> planned_;
  std::vector<Candidate*> destinations_;  // Those that are emptier than the current source.
};

}  // namespace

void plan_evictions(Planner& planner, const std::set<VolumeId>& skipped) {
  EvictionPlanner(planner).add_evictions(skipped);
}

bool may_need_eviction(const NodeStatus& scanned, const NodeStatus& current) {
  const double fill = EvictionPlanner::get_fill(current, current.allocated_bytes);
  return fill > kEvictionFill &&
         fill >= EvictionPlanner::get_fill(scanned, scanned.allocated_bytes) + kRescanGrowthShare;
}

}  // namespace fhv
