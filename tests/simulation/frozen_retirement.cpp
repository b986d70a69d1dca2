#include "simulation/frozen_retirement.h"

#include <fmt/ranges.h>

#include "base/try.h"
#include "ownership/shards.h"

namespace fhv::simulation {
namespace {

constexpr Duration kAvailabilityTimeout = 60s;

using Link = std::pair<std::string, std::string>;

// Returns the links in both directions between `side` and every other node and the operator.
std::vector<Link> block_links_gradually(SimulatedCluster& cluster, const std::vector<std::string>& side) {
  std::vector<std::string> others{"op"};
  for (const SimulatedHost& host : cluster.hosts) {
    if (std::ranges::count(side, host.get_name()) == 0) others.push_back(host.get_name());
  }
  std::vector<Link> links;
  const Duration max_interval = cluster.simulator.draw_duration(1ms, 3s);
  while (!others.empty()) {
    std::swap(others.back(), others[cluster.simulator.draw_below(others.size())]);
    for (const std::string& name : side) {
      for (const Link& link : {Link{name, others.back()}, Link{others.back(), name}}) {
        cluster.network.block_link(link.first, link.second);
        links.push_back(link);
      }
    }
    others.pop_back();
    cluster.simulator.run_for(cluster.simulator.draw_duration(max_interval / 10, max_interval));
  }
  return links;
}

void start_load(SimulatedCluster& cluster, const Scenario& scenario, Workload& workload) {
  for (std::size_t index = 0; index < scenario.client_count; ++index) workload.restart_client(index);
  cluster.simulator.run_for(scenario.think_time);
}

}  // namespace

Result<Retirement> run_retirement(SimulatedCluster& cluster, const std::vector<std::string>& names,
                                  bool makes_assertions) {
  const std::unique_ptr<SimulatedCaller> caller = cluster.create_caller("op");
  const RetirementAssertions assertions{.are_nodes_powered_off = makes_assertions,
                                        .is_inventory_current = makes_assertions,
                                        .are_volumes_undeleted = makes_assertions};
  FHV_TRY_VALUE(return, retirement,
                      caller->run_task(prepare_retirement(caller->get_transport(), names, false, assertions)));
  FHV_TRY(return, caller->run_task(commit_retirement(caller->get_transport(), retirement)));
  return retirement;
}

bool has_recorder_for_any_volume(const std::vector<NodeEntry>& inventory) {
  std::map<std::string, std::set<std::string>> hosts_by_rack;
  std::set<std::string> hosts;
  for (const NodeEntry& entry : inventory) {
    hosts_by_rack[entry.rack].insert(get_host_name(entry));
    hosts.insert(get_host_name(entry));
  }
  return std::ranges::all_of(hosts_by_rack, [&](const auto& rack) {
    return hosts.size() >= 3 + (hosts_by_rack.size() >= 3 ? rack.second.size() : 1);
  });
}

void check_frozen_retirement(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report,
                             Workload& workload) {
  Simulator& random = cluster.simulator;
  const Configuration latest = random.draw_element(oracle.get_volumes()).second.get_latest();
  const std::vector pair{random.draw_chance(0.7) ? latest.owner.name : latest.mirror.name, latest.witness.name};
  log_message(LogLevel::info, "PHASE retirement of the running {} and {}", pair.front(), pair.back());
  start_load(cluster, scenario, workload);

  const bool is_frozen = random.draw_chance(0.5);
  const bool freezes_first = is_frozen && random.draw_chance(0.5);
  const auto freeze_pair = [&] {
    for (const std::string& name : pair) cluster.get_host(name).get_process().freeze(random.draw_chance(0.5));
  };
  if (freezes_first) freeze_pair();
  const std::vector<Link> links = block_links_gradually(cluster, pair);
  if (is_frozen && !freezes_first) freeze_pair();

  // The assertion is false: the pair does run, so the recorders alone must prevent a fork.
  oracle.exempt_volumes_of_pair(pair);
  const Result<Retirement> retirement = run_retirement(cluster, pair, /*makes_assertions=*/true);
  if (!retirement) return report.record_violation("retire fails: {}", retirement.error().message);
  std::set<VolumeId> lost_volumes;
  for (const AffectedVolume& volume : retirement->volumes) {
    if (!volume.surviving_copies.empty() && !volume.may_lose_backfill) continue;
    for (const auto& [id, history] : oracle.get_volumes()) {
      if (get_display_name(history.get_latest().properties) != volume.name) continue;
      // No disk is rolled back here, so only a backfill can leave the survivor incomplete.
      const auto scanned = history.configurations.find(volume.generation);
      if (volume.surviving_copies.empty() || scanned == history.configurations.end() ||
          !scanned->second.backfill_sources.empty())
        lost_volumes.insert(id);
    }
  }
  report.increment_counter(lost_volumes.contains(latest.volume) ? "frozen_retirements.pair_had_served"
                                                                : "frozen_retirements.survivor_serves");
  random.run_for(random.draw_duration(100ms, 10s));
  if (is_frozen) {
    for (const std::string& name : pair) cluster.get_host(name).get_process().resume();
  }
  // New clients find whichever side answers first.
  random.run_for(4 * scenario.think_time + 5s);
  workload.check_availability(kAvailabilityTimeout, lost_volumes);
  random.run_for(4 * scenario.think_time);
  for (const auto& [from, to] : links) cluster.network.unblock_link(from, to);
  random.run_for(2 * scenario.think_time);
  workload.stop_clients();
  workload.check_availability(kAvailabilityTimeout, lost_volumes);
}

void check_plain_retirement(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report,
                            Workload& workload) {
  Simulator& random = cluster.simulator;
  const Configuration latest = random.draw_element(oracle.get_volumes()).second.get_latest();
  std::vector names{random.draw_chance(0.5) ? latest.owner.name : latest.mirror.name, latest.witness.name};
  for (const SimulatedHost& host : cluster.hosts) {
    const std::string& name = host.get_name();
    if (!has_copy_on(latest, name) && name != latest.witness.name && random.draw_chance(0.4)) names.push_back(name);
  }
  log_message(LogLevel::info, "PHASE plain retirement of the running {}", fmt::join(names, ", "));
  start_load(cluster, scenario, workload);
  const std::vector<Link> links = block_links_gradually(cluster, names);
  random.run_for(random.draw_duration(100ms, 10s));

  const Result<Retirement> retirement = run_retirement(cluster, names, /*makes_assertions=*/false);
  random.run_for(8 * scenario.think_time + 10s);
  for (const auto& [from, to] : links) cluster.network.unblock_link(from, to);
  random.run_for(2 * scenario.think_time);
  workload.stop_clients();
  // After a ban, too few hosts may remain.
  if (retirement || retirement.error().code == ErrorCode::unknown) return;
  report.increment_counter("plain_retirements.refused");
  workload.check_availability(kAvailabilityTimeout);
}

}  // namespace fhv::simulation
