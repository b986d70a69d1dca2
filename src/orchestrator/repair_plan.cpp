#include <algorithm>

#include "orchestrator/planners.h"
#include "orchestrator/separation.h"

namespace fhv {
namespace {

// The repair of an idle volume starts with its failover. A crashed process gets time to restart, and a silent node has
// had the timeout of a probe already.
constexpr Duration kCrashReportDelay = 3s;
constexpr Duration kSilenceReportDelay = 250ms;
// With several silent hosts, the failovers of the volumes with waiting clients end first.
constexpr Duration kOutageReportDelay = 5s;
// With members on this many unresponsive hosts, the cause is more likely a network than disks. Repair then waits
// longer, and each node receives only a few copies at a time.
constexpr std::size_t kMassFailureHostCount = 3;
constexpr int kMassFailureGraceFactor = 3;
constexpr int kMaxTransfersPerNode = 2;
constexpr std::uint32_t kMaxInformCount = 3;  // A witness that lacks its record after as many informs is replaced.

class RepairPlanner {
 public:
  RepairPlanner(Planner& planner, const std::set<VolumeId>& overdue) : planner_(planner), overdue_(overdue) {
    std::set<std::string_view> unresponsive_names;
    for (const auto& [id, volume] : planner.get_input().view.volumes) {
      if (!is_live(volume)) continue;
      const Configuration& configuration = volume.configuration;
      for (const Member* member : {&configuration.owner, &configuration.mirror, &configuration.witness}) {
        if (planner.is_unresponsive(*member) && !planner.is_in_maintenance(*member))
          unresponsive_names.insert(member->name);
      }
      if (volume.move) count_transfer(volume.move->plan.source_name, volume.move->plan.destination_name);
      if (has_both_copies(volume) && volume.complete_copies.size() < 2) ++transfer_counts_[configuration.mirror.name];
    }
    std::set<std::string> unresponsive_hosts;
    for (const std::string_view name : unresponsive_names) {
      const NodeView* node = planner.get_input().view.nodes.find_node(std::string(name));
      unresponsive_hosts.insert(node != nullptr ? get_host_name(node->entry) : std::string(name));
    }
    for (const NodeView& node : planner.get_input().view.nodes) {
      if (node.status) responsive_ids_.insert(node.status->node.id);
    }
    is_mass_failure_ = unresponsive_hosts.size() >= kMassFailureHostCount;
    grace_ = planner.get_input().grace * (is_mass_failure_ ? kMassFailureGraceFactor : 1);
  }

  void plan_volume(const VolumeView& volume) {
    const Configuration& configuration = volume.configuration;
    const Proximity copy_proximity =
        planner_.get_topology().get_proximity(configuration.owner.name, configuration.mirror.name);
    const bool shares_rack = is_live(volume) && copy_proximity != Proximity::different_racks;
    if (shares_rack) shared_rack_volumes.insert(volume.configuration.volume);
    const AttemptHistory& attempts = planner_.get_attempts(volume);
    if (attempts.is_waiting || volume.state == VolumeState::moving) return;
    const bool is_repairable = is_live(volume) && volume.state != VolumeState::unknown;
    if (is_repairable && !has_both_copies(volume)) return report_unresponsive_copy(volume);
    if (is_repairable && is_witness_lost(volume, attempts) && planner_.add_witness_change(volume, kRepairInitiator))
      return;
    if (planner_.add_informs(volume) || !is_repairable) return;
    if (volume.move) return planner_.add_pending(volume, planner_.supervise_move(volume));
    if (planner_.add_backfill_relocation(volume, kRepairInitiator, {})) return;
    if (is_mass_failure_) return;
    // A displacement shows that a failover has chosen the mirror, and not an operator.
    const bool is_due =
        copy_proximity == Proximity::same_host || configuration.displacement || overdue_.contains(configuration.volume);
    if (is_due && can_separate_copies(planner_, volume) && separate_mirror(volume)) return;
    if (!can_separate_members(volume)) return;
    if (configuration.displacement && !responsive_ids_.contains(configuration.displacement->node)) {
      return planner_.add_verb(volume, {.verb = Verb::end_displacement, .initiator = std::string(kRepairInitiator)},
                               "stop waiting for the node whose copy has been replaced");
    }
    planner_.add_relocation(volume, choose_separate_witness(planner_, volume), kRepairInitiator);
  }

  std::set<VolumeId> shared_rack_volumes;

 private:
  bool has_both_copies(const VolumeView& volume) const {
    return !planner_.is_unresponsive(volume.configuration.owner) &&
           !planner_.is_unresponsive(volume.configuration.mirror);
  }

  void count_transfer(const std::string& source_name, const std::string& destination_name) {
    ++transfer_counts_[source_name];
    ++transfer_counts_[destination_name];
  }

  void report_unresponsive_copy(const VolumeView& volume) {
    const Configuration& configuration = volume.configuration;
    const Duration unresponsive_duration = std::max(planner_.get_unresponsive_duration(configuration.owner),
                                                    planner_.get_unresponsive_duration(configuration.mirror));
    const bool has_crashed =
        planner_.has_crashed(configuration.owner.name) || planner_.has_crashed(configuration.mirror.name);
    Duration delay = has_crashed ? kCrashReportDelay : kSilenceReportDelay;
    if (planner_.has_mass_outage()) delay = kOutageReportDelay;
    if (unresponsive_duration < (is_mass_failure_ ? grace_ : std::min(grace_, delay))) return;
    // The failover makes the witness the mirror.
    if (is_mass_failure_ && transfer_counts_[configuration.witness.name]++ >= kMaxTransfersPerNode) return;
    planner_.add_unresponsive_report(volume);
  }

  bool is_witness_lost(const VolumeView& volume, const AttemptHistory& attempts) const {
    const Member& witness = volume.configuration.witness;
    if (volume.is_witness_confirmed || planner_.is_in_maintenance(witness)) return false;
    return planner_.is_unresponsive(witness) ? planner_.get_unresponsive_duration(witness) >= grace_
                                             : attempts.count >= kMaxInformCount;
  }

  // Returns false if no node qualifies. A move that exceeds the limit of transfers is left to a later pass.
  bool separate_mirror(const VolumeView& volume) {
    const std::string& mirror_name = volume.configuration.mirror.name;
    const std::optional<Relocation> relocation = choose_separate_mirror(planner_, volume);
    if (!relocation) return false;
    const std::string& destination_name = relocation->destination->get_name();
    if (std::max(transfer_counts_[mirror_name], transfer_counts_[destination_name]) >= kMaxTransfersPerNode)
      return true;
    count_transfer(mirror_name, destination_name);
    return planner_.add_relocation(volume, relocation, kRepairInitiator);
  }

  Planner& planner_;
  const std::set<VolumeId>& overdue_;
  std::map<std::string, int> transfer_counts_;
  std::set<NodeId> responsive_ids_;
  bool is_mass_failure_ = false;
  Duration grace_{};
};

}  // namespace

std::set<VolumeId> plan_repair(Planner& planner, const std::set<VolumeId>& skipped, const std::set<VolumeId>& overdue) {
  RepairPlanner repair(planner, overdue);
  for (const auto& [id, volume] : planner.get_input().view.volumes) {
    if (!skipped.contains(id)) repair.plan_volume(volume);
  }
  plan_evictions(planner, skipped);
  return std::move(repair.shared_rack_volumes);
}

}  // namespace fhv
