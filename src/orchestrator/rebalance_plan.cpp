#include <algorithm>
#include <ranges>

#include "orchestrator/planners.h"

namespace fhv {
namespace {

constexpr double kTolerance = 0.05;
constexpr std::size_t kMaxMoveCount = 2000;  // Per round; the next is planned when these have finished.

struct Copy {
  const VolumeView* volume;
  Role role;
};

// The copies that count towards the fill of one node.
struct Bin {
  Candidate* node = nullptr;
  double capacity_bytes = 0;
  double bytes = 0;
  std::vector<Copy> movable_copies;

  double get_fill(double extra_bytes = 0) const { return (bytes + extra_bytes) / capacity_bytes; }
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
  RebalancePlanner(Planner& planner, const MoveLog& moves) : planner_(planner), placement_(planner.get_placement()) {
    for (Candidate& candidate : placement_.get_candidates())
      bins_.push_back({&candidate, static_cast<double>(std::max(candidate.node->status->capacity_bytes, kMiB))});
    for (const auto& [id, volume] : planner.get_input().view.volumes) {
      if (!is_live(volume)) continue;
      for (const Role role : {Role::mirror, Role::owner}) add_copy({&volume, role}, moves);
    }
  }

  void add_moves() {
    while (planned_.size() < kMaxMoveCount && add_next_move()) {
    }
  }

 private:
  // Precondition: bins_ is still in the order of the candidates.
  void add_copy(Copy copy, const MoveLog& moves) {
    const VolumeView& volume = *copy.volume;
    const Candidate* node = placement_.find_candidate(get_member(volume.configuration, copy.role).name);
    if (node == nullptr) return;
    Bin& bin = bins_[node - placement_.get_candidates().data()];
    bin.bytes += static_cast<double>(get_planned_bytes(volume));
    if (volume.state == VolumeState::attached && is_redundant(volume) && !volume.move &&
        !was_moved(moves, volume.configuration.volume, node->get_name())) {
      bin.movable_copies.push_back(copy);
    }
  }

  // Returns false if no move helps.
  bool add_next_move() {
    double total_bytes = 0;
    double total_capacity = 0;
    for (const Bin& bin : bins_) {
      total_bytes += bin.bytes;
      total_capacity += bin.capacity_bytes;
    }
    const double mean_fill = total_bytes / total_capacity;
    std::ranges::sort(bins_, {}, [](const Bin& bin) { return std::pair(bin.get_fill(), bin.node); });
    for (Bin& source : std::views::reverse(bins_)) {
      const bool is_overfull = source.get_fill() > mean_fill * (1 + kTolerance);
      if (source.get_fill() <= mean_fill) break;
      for (Bin& destination : bins_) {
        if (source.movable_copies.empty() || destination.get_fill() >= mean_fill * (is_overfull ? 1 : 1 - kTolerance))
          break;
        if (add_best_move(source, destination)) return true;
      }
      if (is_overfull) source.movable_copies.clear();
    }
    return false;
  }

  // Moves the copy that leaves the two bins closest to equal, if it takes away at least a tenth of its size from the
  // higher of their fills.
  bool add_best_move(Bin& source, Bin& destination) {
    std::vector<std::pair<double, const Copy*>> options;
    for (const Copy& copy : source.movable_copies) {
      const auto bytes = static_cast<double>(get_planned_bytes(*copy.volume));
      const double fill = std::max(source.get_fill(-bytes), destination.get_fill(bytes));
      if ((source.get_fill() - fill) * source.capacity_bytes >= bytes / 10 && !planned_.contains(copy.volume))
        options.emplace_back(fill, &copy);
    }
    std::ranges::sort(options);
    const auto chosen = std::ranges::find_if(options, [&](const auto& option) {
      const auto& [volume, role] = *option.second;
      PlacementLimits limits = planner_.get_separation_limits(*volume);
      limits.scope = {&destination.node, 1};
      return planner_.add_relocation(*volume, planner_.choose_relocation(*volume, role, limits), kRebalanceInitiator);
    });
    if (chosen == options.end()) return false;
    const Copy* best = chosen->second;
    planner_.add_pending(*best->volume);
    planned_.insert(best->volume);
    source.bytes -= static_cast<double>(get_planned_bytes(*best->volume));
    destination.bytes += static_cast<double>(get_planned_bytes(*best->volume));
    return true;
  }

  Planner& planner_;
  Placement& placement_;
  std::vector<Bin> bins_;
  std::set<const VolumeView*> planned_;
};

}  // namespace

void plan_rebalance(Planner& planner, const MoveLog& moves) { RebalancePlanner(planner, moves).add_moves(); }

bool supervise_rebalance(Planner& planner, const MoveLog& moves) {
  bool is_in_progress = false;
  for (const auto& [id, volume] : planner.get_input().view.volumes) {
    const bool is_busy =
        planner.get_attempts(volume).is_waiting || (moves.contains(id) && volume.state == VolumeState::moving);
    if (!is_busy && (!volume.move || volume.move->plan.initiator != kRebalanceInitiator)) continue;
    if (volume.state == VolumeState::unknown) {
      planner.add_pending(volume, describe_unknown_state(volume));
    } else if (is_busy || (planner.is_failover_due(volume) && planner.add_unresponsive_report(volume))) {
      planner.add_pending(volume);
    } else {
      planner.add_pending(volume, planner.supervise_move(volume));
    }
    is_in_progress = true;
  }
  return is_in_progress;
}

}  // namespace fhv
