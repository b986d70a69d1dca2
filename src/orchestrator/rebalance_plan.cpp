#include <algorithm>

#include "orchestrator/planners.h"

namespace fhv {
namespace {

constexpr double kTolerance = 0.05;
constexpr std::size_t kMaxMoveCount = 2000;  // Per round; the next is planned when these have finished.

struct Copy {
  const VolumeView* volume;
  Role role;
};

struct NodeLoad {
  Candidate* candidate = nullptr;
  double bytes = 0;
  std::vector<Copy> movable_copies;

  double get_capacity() const { return static_cast<double>(std::max(candidate->node->status->capacity_bytes, kMiB)); }
  double get_fill() const { return bytes / get_capacity(); }
};

bool was_moved(const MoveLog& moves, VolumeId volume, std::string_view node_name) {
  const auto [first, last] = moves.equal_range(volume);
  return std::any_of(first, last, [&](const auto& entry) {
    return entry.second.source_name == node_name || entry.second.destination_name == node_name;
  });
}

class RebalancePlanner {
 public:
  // Loads are summed from the volumes, since a node's own figure includes superseded copies until they are deleted.
  RebalancePlanner(Planner& planner, const MoveLog& moves) : planner_(planner) {
    std::map<std::string_view, NodeLoad> loads;
    for (Candidate& candidate : planner.get_placement().get_candidates())
      loads[candidate.get_name()].candidate = &candidate;
    for (const auto& [id, volume] : planner.get_input().view.volumes) {
      if (!is_live(volume)) continue;
      const bool is_movable = volume.state == VolumeState::attached && is_redundant(volume) && !volume.move;
      for (const Role role : {Role::mirror, Role::owner}) {
        const auto found = loads.find(get_member(volume.configuration, role).name);
        if (found == loads.end()) continue;
        found->second.bytes += static_cast<double>(get_planned_bytes(volume));
        if (is_movable && !was_moved(moves, id, found->first)) found->second.movable_copies.push_back({&volume, role});
      }
    }
    double total_bytes = 0;
    double total_capacity = 1;
    for (auto& [name, load] : loads) {
      total_bytes += load.bytes;
      total_capacity += load.get_capacity();
      loads_.push_back(std::move(load));
    }
    mean_fill_ = total_bytes / total_capacity;
  }

  // Returns false if no move helps.
  bool add_next_move() {
    std::ranges::sort(loads_, {}, [](const NodeLoad& load) { return std::pair(load.get_fill(), load.candidate); });
    for (auto source = loads_.rbegin(); source != loads_.rend() && source->get_fill() > mean_fill_; ++source) {
      const bool is_overfull = source->get_fill() > mean_fill_ * (1 + kTolerance);
      for (NodeLoad& destination : loads_) {
        if (source->movable_copies.empty() || destination.get_fill() >= mean_fill_ * (is_overfull ? 1 : 1 - kTolerance))
          break;
        if (add_best_move(*source, destination)) return true;
      }
      if (is_overfull) source->movable_copies.clear();
    }
    return false;
  }

 private:
  // Moves the copy that leaves the two nodes closest to equal, if it takes away at least a tenth of its size from the
  // higher of their fills.
  bool add_best_move(NodeLoad& source, NodeLoad& destination) {
    const std::string& destination_name = destination.candidate->get_name();
    const Placement& placement = planner_.get_placement();
    const Copy* best = nullptr;
    double best_fill = source.get_fill();
    for (const Copy& copy : source.movable_copies) {
      const Configuration& configuration = copy.volume->configuration;
      const std::string& staying_name = (copy.role == Role::owner ? configuration.mirror : configuration.owner).name;
      const bool loses_rack = placement.is_same_rack(staying_name, destination_name) &&
                              !placement.is_same_rack(staying_name, source.candidate->get_name());
      const auto bytes = static_cast<double>(get_planned_bytes(*copy.volume));
      const double fill = std::max((source.bytes - bytes) / source.get_capacity(),
                                   (destination.bytes + bytes) / destination.get_capacity());
      if (fill >= best_fill || (source.get_fill() - fill) * source.get_capacity() < bytes / 10 || loses_rack ||
          staying_name == destination_name || planned_.contains(copy.volume) ||
          !Placement::has_headroom(*destination.candidate, copy.volume->allocated_bytes)) {
        continue;
      }
      best = &copy;
      best_fill = fill;
    }
    if (best == nullptr || !planner_.add_move(*best->volume, best->role, destination.candidate, kRebalanceInitiator))
      return false;
    planner_.add_pending(*best->volume);
    planned_.insert(best->volume);
    source.bytes -= static_cast<double>(get_planned_bytes(*best->volume));
    destination.bytes += static_cast<double>(get_planned_bytes(*best->volume));
    return true;
  }

  Planner& planner_;
  std::vector<NodeLoad> loads_;
  std::set<const VolumeView*> planned_;
  double mean_fill_ = 0;
};

}  // namespace

void plan_rebalance(Planner& planner, const MoveLog& moves) {
  bool is_in_progress = false;
  for (const auto& [id, volume] : planner.get_input().view.volumes) {
    const bool is_busy =
        planner.get_attempts(volume).is_waiting || (moves.contains(id) && volume.state == VolumeState::moving);
    if (!is_busy && (!volume.move || volume.move->plan.initiator != kRebalanceInitiator)) continue;
    planner.add_pending(volume, is_busy ? "" : planner.supervise_move(volume));
    is_in_progress = true;
  }
  if (is_in_progress) return;
  RebalancePlanner rebalance(planner, moves);
  for (std::size_t count = 0; count < kMaxMoveCount && rebalance.add_next_move(); ++count) {
  }
}

}  // namespace fhv
