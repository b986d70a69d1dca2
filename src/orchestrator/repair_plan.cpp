#include <algorithm>

#include "orchestrator/planners.h"

namespace fhv {
namespace {

// A failover copies nothing until the nodes' own grace period ends, so an isolated failure is reported early.
constexpr Duration kReportDelay = 5s;
// With this many silent members, the cause is more likely a network than disks. Repair then waits longer, and each node
// receives only a few copies at a time (F29).
constexpr std::size_t kMassFailureNodeCount = 3;
constexpr int kMassFailureGraceFactor = 3;
constexpr int kMaxTransfersPerNode = 2;
constexpr std::uint32_t kMaxInformCount = 3;  // A witness that lacks its record after as many informs is replaced.

class RepairPlanner {
 public:
  RepairPlanner(Planner& planner, const std::set<VolumeId>& overdue) : planner_(planner), overdue_(overdue) {
    std::set<NodeId> silent_members;
    for (const auto& [id, volume] : planner.get_input().view.volumes) {
      if (!is_live(volume)) continue;
      const Configuration& configuration = volume.configuration;
      for (const Member* member : {&configuration.owner, &configuration.mirror, &configuration.witness}) {
        if (planner.is_silent(*member) && !planner.is_in_maintenance(*member)) silent_members.insert(member->id);
      }
      if (volume.move) count_transfer(volume.move->plan.source_name, volume.move->plan.destination_name);
      if (has_both_copies(volume) && volume.complete_copies.size() < 2) ++transfer_counts_[configuration.mirror.name];
    }
    is_mass_failure_ = silent_members.size() >= kMassFailureNodeCount;
    grace_ = planner.get_input().grace * (is_mass_failure_ ? kMassFailureGraceFactor : 1);
  }

  void plan_volume(const VolumeView& volume) {
    const bool shares_rack = is_live(volume) && planner_.get_placement().is_same_rack(volume.configuration.owner.name,
                                                                                      volume.configuration.mirror.name);
    if (shares_rack) shared_rack_volumes.insert(volume.configuration.volume);
    const AttemptHistory& attempts = planner_.get_attempts(volume);
    if (attempts.is_waiting || volume.state == VolumeState::moving) return;
    const bool is_repairable = is_live(volume) && volume.state != VolumeState::unknown;
    if (is_repairable && !has_both_copies(volume)) return report_silent_copy(volume);
    if (is_repairable && is_witness_lost(volume, attempts) && planner_.add_witness_change(volume, kRepairInitiator))
      return;
    if (planner_.add_informs(volume) || !is_repairable) return;
    if (volume.move) return planner_.add_pending(volume, planner_.supervise_move(volume));
    if (volume.state != VolumeState::detached && lacks_space(volume) && move_mirror(volume)) return;
    if (is_mass_failure_ || !is_redundant(volume) || volume.state != VolumeState::attached ||
        is_witness_displaced(volume.configuration)) {
      return;
    }
    if (shares_rack && overdue_.contains(volume.configuration.volume) && move_mirror(volume)) return;
    separate_witness(volume);
  }

  std::set<VolumeId> shared_rack_volumes;

 private:
  bool has_both_copies(const VolumeView& volume) const {
    return !planner_.is_silent(volume.configuration.owner) && !planner_.is_silent(volume.configuration.mirror);
  }

  void count_transfer(const std::string& source_name, const std::string& destination_name) {
    ++transfer_counts_[source_name];
    ++transfer_counts_[destination_name];
  }

  void report_silent_copy(const VolumeView& volume) {
    const Configuration& configuration = volume.configuration;
    const Duration silence =
        std::max(planner_.get_silence(configuration.owner), planner_.get_silence(configuration.mirror));
    if (silence < (is_mass_failure_ ? grace_ : std::min(grace_, kReportDelay))) return;
    // The failover makes the witness the mirror.
    if (is_mass_failure_ && transfer_counts_[configuration.witness.name]++ >= kMaxTransfersPerNode) return;
    planner_.add_silence_report(volume);
  }

  bool is_witness_lost(const VolumeView& volume, const AttemptHistory& attempts) const {
    const Member& witness = volume.configuration.witness;
    if (volume.is_witness_confirmed || planner_.is_in_maintenance(witness)) return false;
    return planner_.is_silent(witness) ? planner_.get_silence(witness) >= grace_ : attempts.count >= kMaxInformCount;
  }

  // True if the mirror's node cannot hold the rest of the copy, or is full.
  bool lacks_space(const VolumeView& volume) const {
    const Member& mirror = volume.configuration.mirror;
    const NodeStatus& node = *planner_.get_input().view.nodes.find_status(mirror);
    const RecordSummary* record = find_record(volume, mirror.id);
    if (record == nullptr || volume.allocated_bytes == 0) return false;
    const std::uint64_t missing_bytes =
        volume.allocated_bytes - std::min(volume.allocated_bytes, record->allocated_bytes);
    return node.free_bytes < missing_bytes + node.capacity_bytes / 100;
  }

  bool move_mirror(const VolumeView& volume) {
    const Configuration& configuration = volume.configuration;
    // An incomplete mirror counts as a transfer itself, and its replacement must not wait for it.
    const bool is_urgent = volume.complete_copies.size() < 2;
    if (!is_urgent && transfer_counts_[configuration.mirror.name] >= kMaxTransfersPerNode) return false;
    Candidate* destination = planner_.choose_destination(volume, Role::mirror);
    if (destination == nullptr || transfer_counts_[destination->get_name()] >= kMaxTransfersPerNode ||
        !Placement::has_headroom(*destination, volume.allocated_bytes) ||
        (!lacks_space(volume) &&
         planner_.get_placement().is_same_rack(destination->get_name(), configuration.owner.name)) ||
        !planner_.add_move(volume, Role::mirror, destination, kRepairInitiator)) {
      return false;
    }
    count_transfer(configuration.mirror.name, destination->get_name());
    return true;
  }

  void separate_witness(const VolumeView& volume) {
    const Configuration& configuration = volume.configuration;
    if (planner_.count_shared_racks(configuration.witness.name, configuration.owner.name, configuration.mirror.name) ==
            0 ||
        planner_.is_in_maintenance(configuration.witness)) {
      return;
    }
    // With two usable racks no witness can be separated, and each search would cost a pass over all nodes.
    const std::size_t copy_rack_count = shared_rack_volumes.contains(configuration.volume) ? 1 : 2;
    if (planner_.get_placement().get_rack_count() > copy_rack_count)
      planner_.add_witness_change(volume, kRepairInitiator, true);
  }

  Planner& planner_;
  const std::set<VolumeId>& overdue_;
  std::map<std::string, int> transfer_counts_;
  bool is_mass_failure_ = false;
  Duration grace_{};
};

}  // namespace

std::set<VolumeId> plan_repair(Planner& planner, const std::set<VolumeId>& skipped, const std::set<VolumeId>& overdue) {
  RepairPlanner repair(planner, overdue);
  for (const auto& [id, volume] : planner.get_input().view.volumes) {
    if (!skipped.contains(id)) repair.plan_volume(volume);
  }
  return std::move(repair.shared_rack_volumes);
}

}  // namespace fhv
