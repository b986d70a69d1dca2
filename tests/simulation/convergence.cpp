#include "simulation/convergence.h"

#include "fleet/intent.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "node/metadata.h"
#include "orchestrator/draining_peers.h"
#include "protocol/peer_drain.h"
#include "replication/quarantine.h"
#include "simulation/drains.h"
#include "simulation/frozen_retirement.h"
#include "simulation/modelled_volume.h"
#include "simulation/operators.h"
#include "simulation/reconciler.h"
#include "simulation/sharded_bucket.h"
#include "simulation/sharding.h"
#include "simulation/unnoticed_loss.h"

namespace fhv::simulation {
namespace {

constexpr Duration kAvailabilityTimeout = 3min;
// The operator makes a pass after the last delayed or duplicated request has arrived.
constexpr Duration kDelayedMessageTimeout = 70s;
constexpr Duration kRedundancyTimeout = 60min;
constexpr Duration kFailoverTimeout = 30s;
constexpr Duration kQuietTimeout = 15min;
constexpr Duration kQuietPeriod = 5min;

// Undoes what the operators left to an operator: intents, detach verbs, and moves that wait for a handoff.
Task<> run_operator(SimulatedCluster& cluster, Oracle& oracle, Transport& transport) {
  for (Duration interval = 1s;; interval = std::min<Duration>(interval * 2, 30s)) {
    const NodeTable nodes = co_await set_intent(
        transport, transport.list_nodes(), {.is_cordoned = false, .is_draining = false, .is_in_maintenance = false});
    // A drain outlasts the erasure of its node, until `fhv rebalance`.
    for (const NodeView& node : nodes) {
      if (node.status && is_peer_drained(node.status->intent, node.status->node, nullptr))
        co_await enable_new_disks(transport, {node.entry.name});
    }
    for (const auto& [id, history] : oracle.get_volumes()) {
      const Configuration latest = history.get_latest();
      VerbRequest request{.target = get_owner_target(latest), .verb = Verb::handoff};
      for (const SimulatedHost& host : cluster.hosts) {
        const auto record = oracle.find_record(host, id);
        if (!record || !record->incoming_move || record->incoming_move->hands_off_when_ready) continue;
        request.move = record->incoming_move->id;
        co_await transport.call(latest.owner.name, request);
      }
      request.verb = Verb::attach;
      const auto record = oracle.find_record(cluster.get_host(latest.owner.name), id);
      if (record && record->is_detached && !record->detaching_move) co_await transport.call(latest.owner.name, request);
    }
    co_await sleep_for(interval);
  }
}

bool has_slow_mark(const SimulatedHost& host) {
  return is_slow(decode<NodeMetadata>(host.get_image().metadata.at("node")).value().intent);
}

// Returns what `host` has yet to do for the volume, or nothing.
std::string_view find_pending_work(Oracle& oracle, const SimulatedHost& host, const VolumeHistory& history) {
  const Configuration& latest = history.get_latest();
  const auto record = oracle.find_durable_record(host, latest.volume);
  const CopyState& copy = host.get_durable_image().get_copy(latest.volume).state;
  if (record && record->incoming_move) return "a move is unresolved";
  Role role = Role::none;
  for (const Role candidate : {Role::owner, Role::mirror, Role::witness}) {
    if (history.is_live() && get_member(latest, candidate).name == host.get_name()) role = candidate;
  }
  if (!is_copy(role) && copy.get_last_sequence() > 0) return "superseded data remains";
  for (const VolumeId id : get_quarantine_ids(latest.volume)) {
    if (host.get_durable_image().get_copy(id).state.applied > 0) return "a quarantined copy remains";
  }
  if (role == Role::none) {
    const bool is_member = record && host.get_member() && !record->configuration.is_deleted &&
                           find_role(record->configuration, host.get_member()->id) != Role::none;
    return is_member ? "a superseded member is uninformed" : "";
  }
  if (host.get_member() != get_member(latest, role)) return "a member is not in its listed boot";
  if (!record || record->configuration.generation != latest.generation) return "a member lacks the generation";
  if (is_sealed(*record)) return "a member is sealed";
  if (role == Role::witness) return {};
  if (!copy.gaps.empty()) return "a copy has gaps";
  // It asks to be replaced until that is possible, or until an orchestrator clears its mark.
  if (has_slow_mark(host)) return "a slow node keeps a copy";
  return copy.get_last_sequence() < history.last_sequence ? "a copy is behind" : "";
}

std::string describe_pending_work(SimulatedCluster& cluster, Oracle& oracle, const DiskLoss& disk_loss) {
  for (const auto& [id, history] : oracle.get_volumes()) {
    for (const SimulatedHost& host : cluster.hosts) {
      const std::string_view work = find_pending_work(oracle, host, history);
      if (!work.empty())
        return fmt::format("{}: on {} for {}", work, host.get_name(), format_configuration(history.get_latest()));
    }
  }
  for (const auto& [id, history] : oracle.get_volumes()) {
    if (is_unadopted_shard(oracle.get_volumes(), history))
      return "an orphan remains: " + format_configuration(history.get_latest());
    const std::size_t record_count = oracle.count_deletion_records(id);
    if (history.get_latest().is_deleted && record_count < 3 && !(history.has_lost_deletion && record_count == 0))
      return "a deletion lacks records: " + format_configuration(history.get_latest());
  }
  return disk_loss.has_corruption() ? "corruption remains: the scrub did not repair it" : "";
}

void check_redundancy(SimulatedCluster& cluster, Oracle& oracle, Report& report, const DiskLoss& disk_loss) {
  const Instant deadline = cluster.simulator.get_time() + kRedundancyTimeout;
  std::string pending_work;
  do {
    cluster.simulator.run_for(1s);
    pending_work = describe_pending_work(cluster, oracle, disk_loss);
  } while (!pending_work.empty() && cluster.simulator.get_time() < deadline && report.violation.empty());
  if (!pending_work.empty()) report.record_violation("no convergence, {}", pending_work);
}

// An idle node only refreshes its keepers and looks for missing ones, at most every 15 s, and compares its inventory
// with one other node's, at most every 10 s.
void check_quiescence(SimulatedCluster& cluster, Report& report) {
  const Instant deadline = cluster.simulator.get_time() + kQuietTimeout;
  const SimulatedNetwork& network = cluster.network;
  const auto count_other_requests = [&] {
    return network.get_request_count() - network.get_keeper_request_count() - network.get_comparison_count();
  };
  const std::uint64_t max_refresh_count = cluster.hosts.size() * (cluster.hosts.size() - 1) * (kQuietPeriod / 15s);
  while (true) {
    const std::uint64_t other_count = count_other_requests();
    const std::uint64_t keeper_count = network.get_keeper_request_count();
    const std::uint64_t max_comparison_count =
        network.get_comparison_count() + cluster.hosts.size() * (kQuietPeriod / 10s);
    if (!cluster.simulator.run_until([&] { return count_other_requests() != other_count; }, kQuietPeriod) &&
        network.get_keeper_request_count() - keeper_count <= max_refresh_count &&
        network.get_comparison_count() <= max_comparison_count)
      return;
    if (cluster.simulator.get_time() > deadline)
      return report.record_violation("idle nodes send requests: after {} s", kQuietTimeout / 1s);
  }
}

void check_scan(SimulatedCluster& cluster, Oracle& oracle, Report& report) {
  const std::unique_ptr<SimulatedCaller> caller = cluster.create_caller("op");
  FleetView view = caller->run_task(scan_fleet(caller->get_transport(), {.confirms_authority = true}));
  for (const auto& [id, history] : oracle.get_volumes()) {
    if (!history.is_live()) continue;
    const Configuration& latest = history.get_latest();
    const VolumeView& volume = view.volumes[id];
    if (volume.state != VolumeState::attached || volume.move ||
        volume.authoritative != std::vector{latest.owner.name}) {
      report.record_violation("wrong scan: {} is {}{}", format_configuration(latest), get_state_name(volume.state),
                              volume.move ? " with a move" : "");
    }
    for (const Member* copy : {&latest.owner, &latest.mirror}) oracle.check_content(cluster.get_host(copy->name), id);
  }
}

// Returns two hosts that do not hold both copies of any volume, if the draw finds them and three machines remain.
std::vector<std::string> draw_dispensable_pair(SimulatedCluster& cluster, Oracle& oracle) {
  const std::string& first = cluster.simulator.draw_element(cluster.hosts).get_name();
  const std::string& second = cluster.simulator.draw_element(cluster.hosts).get_name();
  const bool holds_both_copies = std::ranges::any_of(oracle.get_volumes(), [&](const auto& entry) {
    const Configuration& latest = entry.second.get_latest();
    return entry.second.is_live() && has_copy_on(latest, first) && has_copy_on(latest, second);
  });
  std::set<std::string> remaining_machines;
  for (const NodeEntry& entry : cluster.network.get_inventory()) {
    if (entry.name != first && entry.name != second) remaining_machines.insert(get_host_name(entry));
  }
  if (first == second || holds_both_copies || remaining_machines.size() < 3) return {};
  return {first, second};
}

// Two hosts fail permanently, and the operator runs `fhv node retire`.
void check_retirement(SimulatedCluster& cluster, Report& report, Workload& workload,
                      const std::vector<std::string>& names) {
  log_message(LogLevel::info, "PHASE retirement of {} and {}", names.front(), names.back());
  for (const std::string& name : names) cluster.get_host(name).crash(true);
  Result<Retirement> retirement = run_retirement(cluster, names, /*makes_assertions=*/false);
  if (retirement) report.increment_counter("plain_retirements.accepted");
  if (!retirement && retirement.error().message.contains("--powered-off"))
    retirement = run_retirement(cluster, names, /*makes_assertions=*/true);
  if (!retirement) return report.record_violation("retire fails: {}", retirement.error().message);
  report.increment_counter("retirements_of_two_hosts");
  workload.check_availability(kFailoverTimeout);
}

// One host fails permanently. The members must restore I/O with no orchestrator and no operator.
void check_failover(SimulatedCluster& cluster, Workload& workload) {
  SimulatedHost& host = cluster.simulator.draw_element(cluster.hosts);
  const std::uint64_t fault_index = cluster.simulator.draw_below(4);
  log_message(LogLevel::info, "PHASE failover of {} by fault {}", host.get_name(), fault_index);
  if (fault_index < 2) {
    host.crash(fault_index == 0);
  } else if (fault_index == 2) {
    host.get_process().freeze(false);
  } else {
    host.get_store().set_stalled(true);
  }
  workload.check_availability(kFailoverTimeout);
}

// Ends the fault of check_failover, and waits until every volume tolerates another one.
void restore_redundancy(SimulatedCluster& cluster, Oracle& oracle, Report& report, const DiskLoss& disk_loss) {
  log_message(LogLevel::info, "PHASE return of the failed host");
  cluster.start_hosts();
  for (SimulatedHost& host : cluster.hosts) {
    if (host.get_process().is_frozen()) host.get_process().resume();
    host.get_process().post([&store = host.get_store()] { store.set_stalled(false); });
  }
  std::unique_ptr<SimulatedCaller> caller = cluster.create_caller("op");
  caller->spawn(run_production_reconciler(caller->get_transport()));
  check_redundancy(cluster, oracle, report, disk_loss);
  caller.reset();
  check_quiescence(cluster, report);
}

// An owner reaches no node but its witness. The members must restore I/O while that lasts.
void check_partial_partition(SimulatedCluster& cluster, Oracle& oracle, Report& report, Workload& workload) {
  const Configuration latest = cluster.simulator.draw_element(oracle.get_volumes()).second.get_latest();
  const bool is_symmetric = cluster.simulator.draw_chance(0.5);
  log_message(LogLevel::info, "PHASE {} reaches only {}", latest.owner.name, latest.witness.name);
  for (const SimulatedHost& host : cluster.hosts) {
    if (host.get_name() == latest.owner.name || host.get_name() == latest.witness.name) continue;
    cluster.network.block_link(latest.owner.name, host.get_name());
    if (is_symmetric) cluster.network.block_link(host.get_name(), latest.owner.name);
  }
  report.increment_counter("partial_partitions");
  workload.check_availability(kFailoverTimeout);
}

// After the operator accepts each reported loss, the volume must get two complete and equal copies.
void check_accepted_loss(SimulatedCluster& cluster, Oracle& oracle, Report& report, SimulatedCaller& caller,
                         VolumeId id) {
  const VolumeHistory& history = oracle.get_volumes().at(id);
  const std::string name = history.get_latest().properties.name;
  for (const Instant deadline = cluster.simulator.get_time() + kQuietTimeout;
       cluster.simulator.get_time() < deadline;) {
    std::ignore = caller.run_task(accept_volume_loss(caller.get_transport(), name, "operator"));
    cluster.simulator.run_for(10s);
    const Result<VerifyReply> verified = caller.run_task(verify_volume(caller.get_transport(), history.get_latest()));
    if (!verified) continue;
    if (!verified->difference.empty())
      report.record_violation("copies differ after an accepted loss: {}: {}", name, verified->difference);
    return report.increment_counter("accepted_losses");
  }
  report.record_violation("I/O does not resume after an accepted loss: {}", format_configuration(history.get_latest()));
}

// Both copies of a volume return with old disks, or one with an empty disk, which exceeds the fault budget. Each volume
// must then serve all its acknowledged writes or report their loss (R18).
void check_double_rollback(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report,
                           Workload& workload, DiskLoss& disk_loss) {
  const Configuration latest = cluster.simulator.draw_element(oracle.get_volumes()).second.get_latest();
  log_message(LogLevel::info, "PHASE rollback of {} and {}", latest.owner.name, latest.mirror.name);
  const Member* erased_copy = cluster.simulator.draw_chance(0.5) ? &latest.owner : &latest.mirror;
  if (cluster.simulator.draw_chance(0.6)) erased_copy = nullptr;
  for (const Member* copy : {&latest.owner, &latest.mirror}) {
    SimulatedHost& host = cluster.get_host(copy->name);
    host.crash(false);
    copy == erased_copy ? disk_loss.erase_disk(host) : disk_loss.restore_old_disk(host);
  }
  cluster.start_hosts();
  const std::unique_ptr<SimulatedCaller> caller = cluster.create_caller("op");
  caller->spawn(run_operator(cluster, oracle, caller->get_transport()));
  caller->spawn(run_production_reconciler(caller->get_transport()));
  cluster.simulator.run_for(kFailoverTimeout);
  if (!disk_loss.get_erased_ids().empty())
    caller->run_task(retire_nodes(caller->get_transport(), disk_loss.get_erased_ids()));
  cluster.simulator.run_for(kAvailabilityTimeout);
  std::set<VolumeId> stopped_volumes;
  const FleetView view = caller->run_task(scan_fleet(caller->get_transport()));
  for (const auto& [id, volume] : view.volumes) {
    if (volume.lost_mutation_count > 0) stopped_volumes.insert(id);
  }
  report.increment_counter(stopped_volumes.empty() ? "double_rollbacks.harmless" : "double_rollbacks.reported");
  workload.check_availability(kAvailabilityTimeout, stopped_volumes);
  // One command accepts the losses of all shards of a volume.
  for (const VolumeId id : stopped_volumes) oracle.get_volumes().at(id).is_loss_accepted = true;
  for (const VolumeId id : stopped_volumes) check_accepted_loss(cluster, oracle, report, *caller, id);
  std::set<VolumeId> root_ids;
  for (const VolumeId id : stopped_volumes) root_ids.insert(get_root_id(oracle.get_volumes().at(id).get_latest()));
  for (const VolumeId id : root_ids)
    check_shard_blobs(cluster, scenario, oracle.get_volumes().at(id).get_latest(), /*has_lost_writes=*/true, report);
}

}  // namespace

void check_convergence(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report,
                       Workload& workload, DiskLoss& disk_loss, ModelledVolume* modelled) {
  log_message(LogLevel::info, "PHASE availability");
  std::unique_ptr<SimulatedCaller> caller = cluster.create_caller("op");
  if (!disk_loss.get_erased_ids().empty())
    caller->run_task(retire_nodes(caller->get_transport(), disk_loss.get_erased_ids()));
  caller->spawn(run_operator(cluster, oracle, caller->get_transport()));
  if (modelled != nullptr) modelled->stop_clients();
  workload.check_availability(kAvailabilityTimeout);
  if (modelled != nullptr && report.violation.empty()) modelled->check_content();
  if (!report.violation.empty()) return;

  cluster.simulator.run_for(kDelayedMessageTimeout);
  log_message(LogLevel::info, "PHASE redundancy");
  caller->spawn(run_production_reconciler(caller->get_transport()));
  check_redundancy(cluster, oracle, report, disk_loss);
  if (!report.violation.empty()) return;

  log_message(LogLevel::info, "PHASE quiescence");
  caller.reset();
  for (const auto& [id, history] : oracle.get_volumes()) {
    if (report.violation.empty() && history.is_live())
      check_shard_blobs(cluster, scenario, history.get_latest(), /*has_lost_writes=*/false, report);
  }
  if (modelled != nullptr) {
    modelled->check_settled_state();
    modelled->check_content();
  }
  check_quiescence(cluster, report);
  check_scan(cluster, oracle, report);
  if (scenario.erases_drained_nodes) return check_names(cluster, oracle, report);
  if (!report.violation.empty()) return;
  if (modelled != nullptr && !modelled->can_check_losses()) {
    check_failover(cluster, workload);
    return modelled->check_content();
  }
  if (cluster.simulator.draw_chance(0.25)) {
    check_double_rollback(cluster, scenario, oracle, report, workload, disk_loss);
    if (modelled != nullptr && report.violation.empty()) modelled->check_remaining_content();
    return;
  }
  if (cluster.simulator.draw_chance(0.2)) return check_unnoticed_loss(cluster, scenario, oracle, report);
  if (cluster.hosts.size() >= 5 && has_recorder_for_any_volume(cluster.network.get_inventory()) &&
      cluster.simulator.draw_chance(0.4))
    return check_frozen_retirement(cluster, scenario, oracle, report, workload);
  if (cluster.simulator.draw_chance(0.15)) return check_plain_retirement(cluster, scenario, oracle, report, workload);
  const std::vector<std::string> pair = draw_dispensable_pair(cluster, oracle);
  if (!pair.empty()) return check_retirement(cluster, report, workload, pair);
  check_failover(cluster, workload);
  if (modelled != nullptr && report.violation.empty()) modelled->check_content();
  if (!report.violation.empty()) return;
  restore_redundancy(cluster, oracle, report, disk_loss);
  if (report.violation.empty()) check_partial_partition(cluster, oracle, report, workload);
}

}  // namespace fhv::simulation
