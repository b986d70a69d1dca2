#include "simulation/drains.h"

#include <fmt/ranges.h>

#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "fleet/names.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "node/metadata.h"
#include "orchestrator/drain_control.h"
#include "orchestrator/draining_peers.h"
#include "protocol/peer_drain.h"

namespace fhv::simulation {
namespace {

constexpr std::size_t kMemberCount = 3;
constexpr std::size_t kMinDeletionHostCount = 2;
constexpr int kMaxDrainCount = 40;
constexpr Duration kDrainTimeout = 60s;

Task<Status> drain_by_command(Transport& transport, std::vector<NodeEntry> nodes) {
  return drain_nodes(transport, std::move(nodes), {}, {}, /*allows_shared_rack=*/true);
}

// As a client of the API does. The drain's own result is not used, except to end the polls after a failure.
Task<Status> drain_by_api(Transport& transport, std::vector<NodeEntry> nodes) {
  TaskScope scope;
  const Future<Status> result = start_task(scope, drain_by_command(transport, nodes));
  while (!result.is_ready() || result.get_value()) {
    const Result<DrainStatus> status = co_await inspect_drain(transport, nodes);
    if (status && status->state == DrainState::drained) co_return Status();
    co_await sleep_for(draw_jitter(500ms));
  }
  co_return result.get_value();
}

Task<Status> cancel_peer_drains(Transport& transport) {
  NodeTable nodes = co_await query_nodes(transport, transport.list_nodes());
  co_return co_await remove_draining_peers(transport, std::move(nodes), get_node_names(transport.list_nodes()));
}

std::optional<NodeMetadata> find_metadata(const SimulatedHost& host) {
  const auto& metadata = host.get_image().metadata;
  if (!metadata.contains("node")) return std::nullopt;
  return decode<NodeMetadata>(metadata.at("node")).value();
}

// Its version is 0 if no node stores a drain of `name`.
PeerDrain find_latest_peer_drain(const SimulatedCluster& cluster, const std::string& name) {
  PeerDrain latest{.state = PeerDrain::State::superseded};
  for (const SimulatedHost& host : cluster.hosts) {
    const std::optional<NodeMetadata> metadata = find_metadata(host);
    if (!metadata) continue;
    const auto& values = host.get_image().metadata;
    const DiskRecord disk = values.contains("disk") ? decode<DiskRecord>(values.at("disk")).value() : DiskRecord();
    for (const auto* drains : {&metadata->intent.draining_peers, &disk.drain_record.drains}) {
      const auto drain = std::ranges::find(*drains, name, &PeerDrain::node_name);
      if (drain != drains->end() && is_later(*drain, latest)) latest = *drain;
    }
  }
  return latest;
}

bool is_orphan(Oracle& oracle, const Configuration& shard) {
  return has_parent(shard.properties) &&
         get_adoption(shard, oracle.get_volumes().at(get_root_id(shard)).get_latest()) == Adoption::orphaned;
}

// True if `node` became a member because its superseded copy had to take over from a failed owner (R12).
bool has_returned_as_last_holder(const VolumeHistory& history, NodeId node) {
  const auto previous = std::find_if(history.configurations.rbegin(), history.configurations.rend(),
                                     [&](const auto& entry) { return find_role(entry.second, node) == Role::none; });
  if (previous == history.configurations.rend()) return false;
  const Configuration& next = previous.base()->second;
  return next.owner.id == node && !next.history.back().move &&
         std::ranges::count(previous->second.backfill_sources, node, &Member::id) > 0;
}

}  // namespace

void enable_drains(Scenario& scenario, std::uint64_t seed) {
  Simulator random(~seed);
  scenario.erases_drained_nodes = true;
  SimulatedCluster::Options& cluster = scenario.cluster;
  cluster.machine_count = 4 + random.draw_below(5);
  cluster.node_count = cluster.machine_count * (1 + random.draw_below(2));
  cluster.rack_count = 2 + random.draw_below(3);
  scenario.fault_phase_duration *= 2;
  const auto get_weight = [&](OperatorAction action) -> unsigned& {
    return scenario.action_weights[std::to_underlying(action)];
  };
  get_weight(OperatorAction::drain) = get_weight(OperatorAction::cordon) = 0;
  get_weight(OperatorAction::create) += 6;
  get_weight(OperatorAction::erase) += 4;
}

void DrainOperator::start_drains() {
  caller_ = cluster_.create_caller("r0");  // The first operator's machine, so that partitions affect it.
  caller_->spawn(run_drains(caller_->get_transport()));
}

void DrainOperator::stop_drains() {
  caller_.reset();
  start_stopped_hosts();
  random_.run_for(1s);
  const std::unique_ptr<SimulatedCaller> caller = cluster_.create_caller("op");
  // check_convergence clears the intents.
  while (!caller->run_task(cancel_peer_drains(caller->get_transport()))) random_.run_for(1s);
}

Task<> DrainOperator::run_drains(Transport& transport) {
  std::vector<NodeEntry> nodes;
  for (int count = 0; count < kMaxDrainCount; ++count) {
    co_await sleep_for(random_.draw_duration(10ms, scenario_.fault_phase_duration / 16));
    co_await run_on_hosts([this] {
      if (!erased_names_.empty() && check_no_roles(std::exchange(erased_names_, {})))
        report_.increment_counter("drains.erased_nodes_without_roles");
    });
    co_await enable_new_disks(transport, get_node_names(transport.list_nodes()));
    if (nodes.empty() || random_.draw_chance(0.2)) nodes = draw_nodes();
    if (co_await drain_and_erase(transport, nodes)) nodes.clear();
    co_await run_on_hosts([this] { start_stopped_hosts(); });
  }
}

// Returns a node, a host or a rack that leaves three hosts, together with the unfinished drains.
std::vector<NodeEntry> DrainOperator::draw_nodes() {
  const std::vector<NodeEntry>& inventory = cluster_.network.get_inventory();
  while (true) {
    const NodeEntry& first = random_.draw_element(inventory);
    const auto scope = static_cast<DrainScope>(random_.draw_below(3));
    std::vector<NodeEntry> nodes;
    std::set<std::string> remaining_hosts;
    for (const NodeEntry& entry : inventory) {
      if (entry.name == first.name || (scope == DrainScope::host && entry.host == first.host) ||
          (scope == DrainScope::rack && entry.rack == first.rack)) {
        nodes.push_back(entry);
      } else if (!draining_names_.contains(entry.name)) {
        remaining_hosts.insert(entry.host);
      }
    }
    if (remaining_hosts.size() >= kMemberCount) return nodes;
  }
}

Task<bool> DrainOperator::drain_and_erase(Transport& transport, std::vector<NodeEntry> nodes) {
  std::set<std::string> names = get_node_names(nodes);
  draining_names_.insert(names.begin(), names.end());
  const bool stops_nodes = random_.draw_chance(0.25);
  const bool uses_api = random_.draw_chance(0.3);
  log_message(LogLevel::info, "DRAIN of {}{}", fmt::join(names, " "), stops_nodes ? ", which stop first" : "");
  co_await run_on_hosts([&] {
    for (const std::string& name : names) {
      SimulatedHost& host = cluster_.get_host(name);
      if (!stops_nodes || !host.is_running() || host.is_crashing()) continue;
      host.crash(random_.draw_chance(0.5));
      stopped_names_.insert(name);
    }
  });
  const std::size_t earlier_loss_count = disk_loss_.get_lost_disk_names().size();
  std::map<std::string, PeerDrain> earlier_peer_drains;
  std::set<std::string> replaced_names;
  for (const std::string& name : names) {
    if (!cluster_.get_host(name).get_durable_image().metadata.contains("node")) replaced_names.insert(name);
    earlier_peer_drains[name] = find_latest_peer_drain(cluster_, name);
  }
  std::vector<VolumeId> deleted_ids;
  for (const auto& [id, history] : oracle_.get_volumes()) {
    if (history.get_latest().is_deleted && history.get_latest().generation > 1) deleted_ids.push_back(id);
  }

  const std::optional<Status> status =
      co_await await_with_timeout((uses_api ? drain_by_api : drain_by_command)(transport, nodes), kDrainTimeout);
  log_message(LogLevel::info, "DRAIN ends: {}", !status ? "timeout" : *status ? "success" : status->error().message);
  if (!status || !*status) {
    report_.increment_counter("drains.unfinished");
    co_return false;
  }
  // A drain succeeds without a node's answer only while it is requested on other nodes.
  std::set<std::string> answering_names;
  for (const auto& [name, drain] : earlier_peer_drains) {
    if (!stops_nodes && drain.state != PeerDrain::State::requested &&
        find_latest_peer_drain(cluster_, name).state == PeerDrain::State::confirmed) {
      answering_names.insert(name);
    }
  }
  if (random_.draw_chance(0.5)) co_await sleep_for(random_.draw_duration(1ms, 10s));

  bool is_erased = false;
  co_await run_on_hosts([&] {
    const std::span lost_names = std::span(disk_loss_.get_lost_disk_names()).subspan(earlier_loss_count);
    for (const std::string& name : names) {
      if (!disk_loss_.can_erase_drained_disk(cluster_.get_host(name))) return;
      if (std::ranges::count(lost_names, name) > 0) replaced_names.insert(name);
    }
    // Earlier versions store only requested drains. The loss of any other drained disk was then its erasure.
    const bool has_earlier_version = scenario_.released_node_probability > 0;
    std::erase_if(names, [&](const std::string& name) {
      return has_earlier_version && std::ranges::count(lost_names, name) > 0 &&
             find_latest_peer_drain(cluster_, name).state != PeerDrain::State::requested;
    });
    if (names.empty() || !check_no_roles(names)) return;
    for (const std::string& name : replaced_names) answering_names.erase(name);
    for (const VolumeId id : deleted_ids) {
      if (!check_deletion_hosts(id, names, answering_names, lost_names.size())) return;
    }
    mark_lost_deletions(names);
    log_message(LogLevel::info, "ERASURE of {}", fmt::join(names, " "));
    for (const std::string& name : names) {
      SimulatedHost& host = cluster_.get_host(name);
      report_.increment_counter(host.is_running() ? "drains.erased_running_nodes" : "drains.erased_stopped_nodes");
      disk_loss_.erase_drained_disk(host);
      draining_names_.erase(name);
    }
    report_.increment_counter(uses_api ? "drains.erasures_by_api" : "drains.erasures_by_command");
    if (!has_earlier_version) erased_names_ = names;
    is_erased = true;
  });
  co_return is_erased;
}

Task<> DrainOperator::run_on_hosts(std::function<void()> step) {
  const auto pending_step = std::make_shared<std::function<void()>>(std::move(step));
  random_.schedule({}, [weak_step = std::weak_ptr(pending_step)] {
    if (const auto locked_step = weak_step.lock()) (*locked_step)();
  });
  co_await sleep_for(1ms);
}

void DrainOperator::start_stopped_hosts() {
  for (const std::string& name : std::exchange(stopped_names_, {})) {
    if (!cluster_.get_host(name).is_running()) cluster_.get_host(name).start();
  }
}

bool DrainOperator::check_no_roles(const std::set<std::string>& node_names) {
  for (const auto& [id, history] : oracle_.get_volumes()) {
    const Configuration& latest = history.get_latest();
    for (const Member* member : {&latest.owner, &latest.mirror, &latest.witness}) {
      if (latest.is_deleted || !node_names.contains(member->name)) continue;
      const std::optional<NodeMetadata> metadata = find_metadata(cluster_.get_host(member->name));
      if (!metadata || metadata->id != member->id) continue;  // An earlier disk.
      if (latest.generation == 0 || is_orphan(oracle_, latest)) {
        // Neither has tenants' data. A drain cannot see an unregistered claim on unresponsive nodes, and does not wait
        // for an orphan in an unknown state.
        report_.increment_counter("drains.remaining_claims_and_orphans");
      } else if (has_returned_as_last_holder(history, member->id)) {
        report_.increment_counter("drains.returns_of_a_last_holder");
      } else {
        report_.record_violation("drained node has a role: {} in {}", member->name, format_configuration(latest));
      }
      return false;
    }
  }
  return true;
}

void DrainOperator::mark_lost_deletions(const std::set<std::string>& erased_names) {
  for (auto& [id, history] : oracle_.get_volumes()) {
    const auto is_unreadable_holder = [&](const SimulatedHost& host) {
      const auto record = oracle_.find_durable_record(host, id);
      return record && record->configuration.is_deleted && erased_names.contains(host.get_name()) &&
             stopped_names_.contains(host.get_name()) && !host.is_running();
    };
    const std::size_t lost_count = std::ranges::count_if(cluster_.hosts, is_unreadable_holder);
    history.has_lost_deletion |= lost_count > 0 && lost_count == oracle_.count_deletion_records(id);
  }
}

bool DrainOperator::check_deletion_hosts(VolumeId id, const std::set<std::string>& node_names,
                                         const std::set<std::string>& answering_names, std::size_t lost_disk_count) {
  bool has_erased_record = false;
  bool has_listed_record = false;
  std::set<std::string> other_hosts;
  for (const NodeEntry& entry : cluster_.network.get_inventory()) {
    const auto record = oracle_.find_durable_record(cluster_.get_host(entry.name), id);
    if (!record || !record->configuration.is_deleted) continue;
    has_erased_record |= node_names.contains(entry.name);
    has_listed_record |= answering_names.contains(entry.name);
    if (!node_names.contains(entry.name)) other_hosts.insert(entry.host);
  }
  if (!has_erased_record) return true;
  // No drain can copy a record whose holders are all unresponsive or lost. The name index must then suffice.
  if (!has_listed_record) {
    if (other_hosts.empty()) report_.increment_counter("drains.erased_last_deletion_records");
    return true;
  }
  report_.increment_counter("drains.erased_deletion_records");
  if (other_hosts.size() + lost_disk_count >= kMinDeletionHostCount) return true;
  report_.record_violation("drained node has a needed deletion record: {} other hosts store {}", other_hosts.size(),
                           format_configuration(oracle_.get_volumes().at(id).get_latest()));
  return false;
}

void check_names(SimulatedCluster& cluster, Oracle& oracle, Report& report) {
  const std::unique_ptr<SimulatedCaller> caller = cluster.create_caller("op");
  Transport& transport = caller->get_transport();
  const FleetView view = caller->run_task(scan_fleet(transport, {.includes_archived = true}));
  std::map<std::string, VolumeId> live_ids_by_name;
  for (const auto& [id, history] : oracle.get_volumes()) {
    const Configuration& latest = history.get_latest();
    if (latest.is_deleted && view.volumes.contains(id) && is_live(view.volumes.at(id)))
      report.record_violation("deleted volume returns: {}", format_configuration(latest));
    if (has_parent(latest.properties)) continue;
    VolumeId& live_id = live_ids_by_name[latest.properties.name];
    if (history.is_live()) live_id = id;
  }
  for (const auto& [name, id] : live_ids_by_name) {
    const Result<LocatedVolume> located = caller->run_task(find_unique_volume(transport, name));
    if (located ? located->id != id : id || located.error().code != ErrorCode::not_found)
      report.record_violation("wrong lookup: {}: {}", name, located ? "another volume" : located.error().message);
    const Result<NameEntries> entries = caller->run_task(query_current_index(transport, {.names = {name}}));
    if (id && !(entries && entries->contains(id)))
      report.record_violation("name lost: {}: {}", name, entries ? "no entry" : entries.error().message);
  }
}

}  // namespace fhv::simulation
