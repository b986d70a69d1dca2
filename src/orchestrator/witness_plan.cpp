#include "orchestrator/witness_plan.h"

#include <algorithm>

#include "orchestrator/repair_bound.h"

namespace fhv {
namespace {

constexpr double kMinGainShare = 0.25;         // Of a volume's bytes. Each change lowers the excess, so balancing ends.
constexpr std::size_t kMaxChangeCount = 32;    // Per plan. Each interrupts a volume for a few round trips.
constexpr std::size_t kMaxAttemptCount = 256;  // Per plan. Each costs a pass over all nodes.

// The repair that follows the failure of one host.
struct Repair : RepairLoad {
  std::map<const Host*, double> received_bytes;  // By the host of the witness.
};

class WitnessBalancer {
 public:
  explicit WitnessBalancer(Planner& planner) : planner_(planner), placement_(planner.get_placement()) {
    for (const auto& [id, volume] : planner.get_input().view.volumes) {
      if (!is_live(volume) || volume.allocated_bytes < RepairLoad::kMinCopyBytes) continue;
      volumes_.push_back(&volume);
      const auto byte_count = static_cast<double>(volume.allocated_bytes);
      for (Repair* repair : list_repairs(volume)) {
        repair->add_copy(byte_count);
        repair->received_bytes[get_witness_host(volume)] += byte_count;
      }
    }
  }

  void add_changes() {
    std::set<VolumeId> planned;
    for (const PlannedAction& action : planner_.get_actions()) planned.insert(action.volume);
    sort_largest_first(volumes_);
    std::size_t attempt_count = 0, change_count = 0;
    for (const VolumeView* volume : volumes_) {
      if (planned.contains(volume->configuration.volume) || !is_settled(*volume)) continue;
      const auto byte_count = static_cast<double>(volume->allocated_bytes);
      const double allowed_excess =
          -compute_excess_change(*volume, get_witness_host(*volume), -byte_count) - kMinGainShare * byte_count;
      if (allowed_excess < 0) continue;
      change_count += add_change(*volume, allowed_excess) ? 1 : 0;
      if (change_count == kMaxChangeCount || ++attempt_count == kMaxAttemptCount) return;
    }
  }

 private:
  const Host* get_witness_host(const VolumeView& volume) const {
    return placement_.find_host(volume.configuration.witness.name);
  }

  std::array<Repair*, 2> list_repairs(const VolumeView& volume) {
    const auto [first_name, second_name] = get_final_copies(volume);
    return {&repairs_[placement_.find_host(first_name)], &repairs_[placement_.find_host(second_name)]};
  }

  bool is_settled(const VolumeView& volume) const {
    return !volume.move && volume.state == VolumeState::attached && is_redundant(volume) &&
           !volume.configuration.displacement && !planner_.get_attempts(volume).is_waiting;
  }

  // By how much `extra_bytes` on `receiver` would change the excess over the bounds of the volume's two repairs.
  double compute_excess_change(const VolumeView& volume, const Host* receiver, double extra_bytes) {
    double change = 0;
    for (const Repair* repair : list_repairs(volume)) {
      if (repair->copy_count < RepairLoad::kMinCopyCount) continue;
      const double bound = repair->compute_link_bound(placement_);
      const auto received = repair->received_bytes.find(receiver);
      const double byte_count = received == repair->received_bytes.end() ? 0 : received->second;
      change += std::max(0.0, byte_count + extra_bytes - bound) - std::max(0.0, byte_count - bound);
    }
    return change;
  }

  bool add_change(const VolumeView& volume, double allowed_excess) {
    const auto byte_count = static_cast<double>(volume.allocated_bytes);
    const Host* old_host = get_witness_host(volume);
    std::vector<Candidate*> witnesses;
    for (Candidate& candidate : placement_.get_candidates()) {
      if (candidate.host != old_host && candidate.get_fill(volume.allocated_bytes) <= kMaxPlacedFill &&
          compute_excess_change(volume, candidate.host, byte_count) <= allowed_excess) {
        witnesses.push_back(&candidate);
      }
    }
    if (witnesses.empty()) return false;
    PlacementLimits limits = planner_.get_separation_limits(volume);
    limits.scope = witnesses;
    const std::optional<Relocation> relocation = planner_.choose_relocation(volume, Role::witness, limits);
    if (!planner_.add_relocation(volume, relocation, kWitnessBalanceInitiator)) return false;
    for (Repair* repair : list_repairs(volume)) {
      repair->received_bytes[old_host] -= byte_count;
      repair->received_bytes[relocation->destination->host] += byte_count;
    }
    return true;
  }

  Planner& planner_;
  Placement& placement_;
  std::vector<const VolumeView*> volumes_;
  std::map<const Host*, Repair> repairs_;  // By the host that fails.
};

}  // namespace

void plan_witness_balance(Planner& planner) {
  if (!planner.has_mass_outage()) WitnessBalancer(planner).add_changes();
}

}  // namespace fhv
