#include "simulation/fault_injector.h"

#include "fleet/resumption.h"
#include "node/metadata.h"

namespace fhv::simulation {

FaultInjector::FaultInjector(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report,
                             Workload& workload, Operators& operators)
    : cluster_(cluster),
      random_(cluster.simulator),
      scenario_(scenario),
      oracle_(oracle),
      report_(report),
      workload_(workload),
      operators_(operators),
      disk_loss_(cluster, oracle, report),
      move_tracker_(cluster, oracle, report) {
  for (SimulatedHost& host : cluster.hosts) {
    host.node_options.step_observer = [this, &host](std::string_view step) { handle_step(host, step); };
    machine_names_.push_back(host.get_name());
  }
  for (std::size_t index = 0; index < scenario.client_count; ++index)
    machine_names_.push_back(fmt::format("c{}", index));
  for (std::size_t index = 0; index < scenario.operator_count; ++index)
    machine_names_.push_back(fmt::format("r{}", index));
  oracle.record_listener = [this](SimulatedHost& host, VolumeId volume) {
    handle_record_change(host);
    handle_vote(host, volume);
    revert_proposer(host, volume);
  };
}

void FaultInjector::start() {
  is_active_ = true;
  cluster_.network.set_options(scenario_.faulty_network);
  for (const SimulatedHost& host : cluster_.hosts) disk_loss_.take_snapshot(host);
  random_.schedule(scenario_.fault_interval, [this] { run_periodic_fault(); });
  if (scenario_.has_slow_hosts) slow_down_host();
  if (!scenario_.has_skips) return;
  skip_operator_ = cluster_.create_caller("skip");
  skip_operator_->spawn(run_skips());
}

void FaultInjector::stop() {
  is_active_ = false;
  skip_operator_.reset();
  disk_loss_.set_suspended(false);
  random_.run_for(1ms);  // Lets the crashes that have begun finish.
  cluster_.network.set_options(scenario_.cluster.network);
  for (auto& [index, recover] : std::exchange(pending_recoveries_, {})) recover();
  disk_loss_.erase_abandoned_disk();
}

void FaultInjector::schedule_recovery(Duration delay, Simulator::Callback recover) {
  pending_recoveries_.emplace(++recovery_count_, std::move(recover));
  random_.schedule(delay, [this, index = recovery_count_] {
    if (auto entry = pending_recoveries_.extract(index)) entry.mapped()();
  });
}

// An owner whose mirror still backfills is the most valuable victim: its loss needs the merge of R12.
SimulatedHost& FaultInjector::draw_victim() {
  const VolumeHistory& history = random_.draw_element(oracle_.get_volumes()).second;
  const bool targets_owner = random_.draw_chance(history.get_latest().backfill_sources.empty() ? 0.2 : 0.6);
  return targets_owner ? cluster_.get_host(history.get_latest().owner.name) : random_.draw_element(cluster_.hosts);
}

void FaultInjector::run_periodic_fault() {
  if (!is_active_) return;
  disk_loss_.take_snapshot(random_.draw_element(cluster_.hosts));
  inject_fault(draw_victim());
  random_.schedule(Duration(random_.draw_below(2 * scenario_.fault_interval.count())),
                   [this] { run_periodic_fault(); });
}

void FaultInjector::handle_step(SimulatedHost& host, std::string_view step) {
  log_message(LogLevel::debug, "step {}", step);
  if (step == "admit" || step == "seed") workload_.trigger_burst();
  if (!is_active_ || host.is_crashing() || !random_.draw_chance(scenario_.step_fault_probability)) return;
  inject_fault(random_.draw_chance(0.6) ? host : draw_victim());
}

void FaultInjector::handle_record_change(SimulatedHost& host) {
  if (!is_active_ || !host.get_member() || !random_.draw_chance(scenario_.sync_fault_probability)) return;
  // A snapshot from just before a vote makes the most dangerous old disk.
  disk_loss_.take_snapshot(host);
  random_.schedule(random_.draw_duration(1us, 4 * scenario_.cluster.store.sync_latency), [this, &host] {
    if (is_active_) inject_fault(host);
  });
}

// The loss of the only copy of a tail makes the next owner discard it (R18).
void FaultInjector::handle_vote(SimulatedHost& host, VolumeId volume) {
  const auto record = oracle_.find_record(host, volume);
  if (!is_active_ || !record->vote ||
      record->vote->successor.committed_sequence >= record->vote->successor.start_sequence ||
      host.get_image().get_copy(volume).state.tail.empty() || !random_.draw_chance(scenario_.tail_loss_probability))
    return;
  const Duration round_trip = 2 * (scenario_.cluster.store.sync_latency + scenario_.cluster.network.max_latency);
  random_.schedule(random_.draw_duration(round_trip / 8, round_trip), [this, &host] {
    if (!is_active_ || !host.is_running() || host.is_crashing() || !disk_loss_.has_budget()) return;
    static constexpr std::array kTypes{FaultType::old_disk, FaultType::empty_disk, FaultType::false_retirement};
    const FaultType type = random_.draw_element(kTypes);
    move_tracker_.record_fault(host.get_name());
    apply_fault(type, host);
  });
}

// A copy that reaches only the witness votes, and its machine is reverted. The copies then lack the witness (R28).
void FaultInjector::revert_proposer(SimulatedHost& host, VolumeId volume) {
  const auto record = oracle_.find_record(host, volume);
  if (!is_active_ || !host.get_member() || !record->vote || !has_copy_on(record->configuration, host.get_name()) ||
      pending_recoveries_.size() > scenario_.max_concurrent_fault_count ||
      scenario_.fault_weights[std::to_underlying(FaultType::old_disk)] == 0 || !random_.draw_chance(0.01))
    return;
  disk_loss_.take_snapshot(host);
  SimulatedHost& witness = cluster_.get_host(record->configuration.witness.name);
  const Duration delay = 4 * (scenario_.cluster.store.sync_latency + scenario_.cluster.network.max_latency);
  for (const SimulatedHost& other : cluster_.hosts) {
    if (&other != &host && &other != &witness) block_link(host.get_name(), other.get_name(), 2 * delay);
  }
  random_.schedule(delay, [this, &host, &witness, delay] {
    if (!is_active_ || !host.get_member() || !witness.get_member() || !disk_loss_.has_budget()) return;
    report_.increment_counter("fault.reverted_proposer");
    for (const SimulatedHost* victim : {&host, &witness}) move_tracker_.record_fault(victim->get_name());
    crash_host(host, FaultType::old_disk, delay);
    crash_host(witness, FaultType::crash, scenario_.max_fault_duration);
  });
}

void FaultInjector::inject_fault(SimulatedHost& host) {
  if (!host.is_running() || host.is_crashing() || pending_recoveries_.size() >= scenario_.max_concurrent_fault_count)
    return;
  auto type = static_cast<FaultType>(draw_weighted_index(random_, scenario_.fault_weights));
  if (type >= FaultType::old_disk && type <= FaultType::corruption && !disk_loss_.has_budget()) type = FaultType::crash;
  report_.increment_counter(fmt::format("fault.{}", kFaultNames[std::to_underlying(type)]));
  if (type < FaultType::corruption && type != FaultType::volume_isolation) move_tracker_.record_fault(host.get_name());
  workload_.trigger_burst();
  apply_fault(type, host);
}

void FaultInjector::apply_fault(FaultType type, SimulatedHost& host) {
  const Duration duration = random_.draw_duration(scenario_.max_fault_duration / 100, scenario_.max_fault_duration);
  log_message(LogLevel::info, "FAULT {} on {} for {} ms", kFaultNames[std::to_underlying(type)], host.get_name(),
              duration / 1ms);
  std::set<std::string> side{host.get_name()};
  switch (type) {
    case FaultType::crash:
    case FaultType::power_loss:
    case FaultType::old_disk:
    case FaultType::empty_disk:
    case FaultType::false_retirement:
      return crash_host(host, type, duration);
    case FaultType::cluster_power_loss:
      return cut_power({machine_names_.begin(), machine_names_.end()}, duration);
    case FaultType::rack_failure:
      side = list_rack_members(host);
      return random_.draw_chance(0.5) ? cut_power(side, duration) : partition_network(side, duration);
    case FaultType::freeze:
      return freeze_process(host, duration);
    case FaultType::partition:
      std::ranges::copy_if(machine_names_, std::inserter(side, side.end()),
                           [&](const auto&) { return random_.draw_chance(0.3); });
      [[fallthrough]];
    case FaultType::isolation:
      return partition_network(side, duration);
    case FaultType::volume_isolation: {
      const Configuration& latest = random_.draw_element(oracle_.get_volumes()).second.get_latest();
      return partition_network({latest.owner.name, latest.mirror.name, latest.witness.name}, duration);
    }
    case FaultType::link_failure:
      return block_link(host.get_name(), random_.draw_element(machine_names_), duration);
    case FaultType::stalled_log:
      return impair_disk(host, &MemoryStore::set_stalled, duration);
    case FaultType::full_disk:
      if (random_.draw_chance(0.3)) return crash_owner_without_space(duration);
      return impair_disk(host, &MemoryStore::set_full, duration);
    case FaultType::corruption:
      return disk_loss_.inject_corruption(host);
    case FaultType::caller_crash:
      return random_.schedule({}, [this] {
        workload_.restart_client(random_.draw_below(scenario_.client_count));
        operators_.restart_operator(random_.draw_below(scenario_.operator_count));
      });
  }
}

// The operator's assertion is true: no host other than the skipped one has lost state, or does during the command
// (R33).
Task<> FaultInjector::run_skips() {
  constexpr Duration kAbsenceDuration = 20s;
  for (;; co_await sleep_for(kAbsenceDuration)) {
    co_await sleep_for(random_.draw_duration(1ms, scenario_.fault_phase_duration / 2));
    const SimulatedHost& missing = disk_loss_.has_budget() ? draw_victim() : *oracle_.damaged_host;
    disk_loss_.set_suspended(true);
    random_.schedule({}, [this, &missing, kAbsenceDuration] {
      if (!is_active_) return;
      std::set<std::string> other_names(machine_names_.begin(), machine_names_.end());
      other_names.erase(missing.get_name());
      if (random_.draw_chance(0.5)) {
        cut_power({missing.get_name()}, 2 * kAbsenceDuration);
      } else {
        partition_network({missing.get_name()}, kAbsenceDuration);
        block_link("skip", missing.get_name(), kAbsenceDuration);
      }
      cut_power(other_names, 1s);
    });
    co_await sleep_for(random_.draw_duration(1s, 5s));
    const auto volumes = co_await resume_without_nodes(skip_operator_->get_transport(), {missing.get_name()}, false);
    for (const WaitingVolume& volume : volumes.value_or(std::vector<WaitingVolume>()))
      report_.increment_counter(volume.obstacle.empty() ? "skip.resumed" : "skip.refused");
    disk_loss_.set_suspended(false);
  }
}

// The owner stops while its mirror has a tail, and no other node has space for that (R34).
void FaultInjector::crash_owner_without_space(Duration duration) {
  const Configuration& latest = random_.draw_element(oracle_.get_volumes()).second.get_latest();
  for (SimulatedHost& host : cluster_.hosts) {
    if (host.is_running() && !host.is_crashing() && !has_copy_on(latest, host.get_name()))
      impair_disk(host, &MemoryStore::set_full, duration);
  }
  random_.schedule(duration / 4, [this, latest, duration] {
    workload_.trigger_burst();
    crash_owner_with_tail(latest, duration, /*attempt_count=*/200);
  });
}

void FaultInjector::crash_owner_with_tail(const Configuration& configuration, Duration duration, int attempt_count) {
  SimulatedHost& owner = cluster_.get_host(configuration.owner.name);
  if (!is_active_ || attempt_count == 0 || !owner.is_running() || owner.is_crashing()) return;
  const auto get_copy = [&](const Member& member) -> const CopyState& {
    return cluster_.get_host(member.name).get_image().get_copy(configuration.volume).state;
  };
  if (get_copy(configuration.mirror).get_last_sequence() <= get_copy(configuration.owner).applied) {
    return random_.schedule(random_.draw_duration(1us, scenario_.cluster.store.sync_latency + 1us),
                            [=, this] { crash_owner_with_tail(configuration, duration, attempt_count - 1); });
  }
  report_.increment_counter("fault.owner_crash_without_space");
  move_tracker_.record_fault(owner.get_name());
  crash_host(owner, FaultType::crash, duration);
}

void FaultInjector::crash_host(SimulatedHost& host, FaultType type, Duration duration) {
  host.crash_after_step(type == FaultType::power_loss || (type != FaultType::crash && random_.draw_chance(0.5)));
  random_.schedule({}, [this, &host, type] {
    if (type < FaultType::old_disk || !disk_loss_.has_budget()) return;
    if (type == FaultType::old_disk) return disk_loss_.restore_old_disk(host);
    type == FaultType::empty_disk ? disk_loss_.erase_disk(host) : disk_loss_.abandon_disk(host);
    operators_.request_retirement(disk_loss_.get_erased_ids(), type == FaultType::empty_disk ? "" : host.get_name());
  });
  schedule_recovery(duration, [&host] { host.start(); });
}

void FaultInjector::cut_power(const std::set<std::string>& names, Duration duration) {
  for (SimulatedHost& host : cluster_.hosts) {
    if (!names.contains(host.get_name()) || !host.is_running() || host.is_crashing()) continue;
    move_tracker_.record_fault(host.get_name());
    crash_host(host, FaultType::power_loss, random_.draw_duration(duration / 4, duration));
  }
}

std::set<std::string> FaultInjector::list_rack_members(const SimulatedHost& host) const {
  const std::vector<NodeEntry>& inventory = cluster_.network.get_inventory();
  const std::string& rack = std::ranges::find(inventory, host.get_name(), &NodeEntry::name)->rack;
  std::set<std::string> names;
  for (const NodeEntry& entry : inventory) {
    if (entry.rack == rack) names.insert(entry.name);
  }
  return names;
}

void FaultInjector::freeze_process(SimulatedHost& host, Duration duration) {
  host.get_process().freeze(random_.draw_chance(0.5));
  schedule_recovery(duration, [&host] {
    if (host.is_running() && !host.is_crashing()) host.get_process().resume();
  });
}

// Each fault lasts long enough for an orchestrator to mark the host.
void FaultInjector::slow_down_host() {
  if (!is_active_) return;
  const Duration duration = random_.draw_duration(6s, scenario_.fault_phase_duration / 2);
  random_.schedule(duration + 1ms, [this] { slow_down_host(); });
  SimulatedHost& host = draw_victim();
  if (!host.is_running() || host.is_crashing()) return;
  static constexpr std::array kResources{"disk", "link", "cpu"};
  const std::string_view resource = random_.draw_element(kResources);
  report_.increment_counter(fmt::format("fault.slow_{}", resource));
  log_message(LogLevel::info, "FAULT slow {} on {} for {} ms", resource, host.get_name(), duration / 1ms);
  const std::uint64_t link_rate = scenario_.cluster.network.link_rate;
  if (resource == "disk") host.get_store().set_sync_latency(random_.draw_duration(200ms, 3s));
  if (resource == "link") cluster_.network.set_link_rate(host.get_name(), link_rate > 0 ? link_rate / 10 : 100 * kKiB);
  if (resource == "cpu") starve_process(host, random_.get_time() + duration);
  schedule_recovery(duration, [this, &host, link_rate] {
    cluster_.network.set_link_rate(host.get_name(), link_rate);
    if (!host.is_running() || host.is_crashing()) return;
    host.get_store().set_sync_latency(host.store_options.sync_latency);
    const Result<LoadedMetadata> metadata = load_node_metadata(host.get_store());
    if (metadata && metadata->node && is_slow(metadata->node->intent)) report_.increment_counter("slow_host_marked");
  });
}

void FaultInjector::starve_process(SimulatedHost& host, Instant end_time) {
  if (!is_active_ || random_.get_time() >= end_time) return;
  if (host.is_running() && !host.is_crashing() && !host.get_process().is_frozen()) freeze_process(host, 190ms);
  random_.schedule(200ms, [this, &host, end_time] { starve_process(host, end_time); });
}

void FaultInjector::impair_disk(SimulatedHost& host, void (MemoryStore::*set_impaired)(bool), Duration duration) {
  (host.get_store().*set_impaired)(true);
  schedule_recovery(duration, [&host, set_impaired] {
    if (host.is_running() && !host.is_crashing()) (host.get_store().*set_impaired)(false);
  });
}

void FaultInjector::partition_network(const std::set<std::string>& side, Duration duration) {
  const std::uint64_t mode = random_.draw_below(4);  // 0 and 1 block one direction only.
  std::vector<std::pair<std::string, std::string>> links;
  for (const std::string& inside : side) {
    for (const std::string& outside : machine_names_) {
      if (side.contains(outside)) continue;
      if (mode != 0) links.emplace_back(inside, outside);
      if (mode != 1) links.emplace_back(outside, inside);
    }
  }
  for (const auto& [from, to] : links) cluster_.network.block_link(from, to);
  schedule_recovery(duration, [this, links] {
    for (const auto& [from, to] : links) cluster_.network.unblock_link(from, to);
  });
}

void FaultInjector::block_link(const std::string& from, const std::string& to, Duration duration) {
  const bool is_symmetric = random_.draw_chance(0.5);
  log_message(LogLevel::info, "blocks the link from {} to {}{}", from, to, is_symmetric ? " and back" : "");
  cluster_.network.block_link(from, to);
  if (is_symmetric) cluster_.network.block_link(to, from);
  schedule_recovery(duration, [this, from, to, is_symmetric] {
    cluster_.network.unblock_link(from, to);
    if (is_symmetric) cluster_.network.unblock_link(to, from);
  });
}

}  // namespace fhv::simulation
