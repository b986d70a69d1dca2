#include "simulation/simulation.h"

#include "base/metrics.h"
#include "fleet/volumes.h"
#include "simulation/backed_up_bucket.h"
#include "simulation/backed_up_tree.h"
#include "simulation/call_checker.h"
#include "simulation/convergence.h"
#include "simulation/drains.h"
#include "simulation/fault_injector.h"
#include "simulation/name_faults.h"
#include "simulation/released_nodes.h"
#include "simulation/restored_bucket.h"
#include "simulation/restored_disk.h"
#include "simulation/sharded_bucket.h"
#include "simulation/sharded_tree.h"
#include "simulation/sharding.h"
#include "simulation/shared_tree.h"
#include "simulation/space_faults.h"

namespace fhv::simulation {
namespace {

constexpr std::uint64_t kDrainSeedStep = 7;  // Coprime to the steps that select shards and snapshots.
constexpr std::uint64_t kModelledSeedStep = 17;

struct ModelledFleet {
  std::uint64_t seed_remainder = 0;
  ModelledKind kind = ModelledKind::none;
  const char* counter_prefix = nullptr;
};
constexpr auto kModelledFleets =
    std::to_array<ModelledFleet>({{3, ModelledKind::sharded_tree, "trees"},
                                  {5, ModelledKind::restored_disk, "restores"},
                                  {7, ModelledKind::shared_tree, "sessions"},
                                  {9, ModelledKind::restored_bucket, "bucket_snapshots"},
                                  {11, ModelledKind::backed_up_bucket, BackedUpBucket::kCounterPrefix},
                                  {13, ModelledKind::backed_up_tree, BackedUpTree::kCounterPrefix}});

std::unique_ptr<ModelledVolume> create_modelled_volume(SimulatedCluster& cluster, const Scenario& scenario,
                                                       Oracle& oracle, Report& report) {
  switch (scenario.modelled_kind) {
    case ModelledKind::sharded_tree:
      return std::make_unique<ShardedTree>(cluster, scenario, oracle, report);
    case ModelledKind::restored_disk:
      return std::make_unique<RestoredDisk>(cluster, scenario, report);
    case ModelledKind::shared_tree:
      return std::make_unique<SharedTree>(cluster, scenario, report);
    case ModelledKind::restored_bucket:
      return std::make_unique<RestoredBucket>(cluster, scenario, report);
    case ModelledKind::backed_up_bucket:
      return std::make_unique<BackedUpBucket>(cluster, scenario, report);
    case ModelledKind::backed_up_tree:
      return std::make_unique<BackedUpTree>(cluster, scenario, report);
    case ModelledKind::none:
      break;
  }
  return nullptr;
}

void create_initial_volumes(SimulatedCluster& cluster, const Scenario& scenario, const ModelledVolume* modelled,
                            Report& report) {
  std::vector<VolumeSpec> specs;
  specs.reserve(scenario.volumes.size());
  for (const VolumeProperties& properties : scenario.volumes) specs.push_back({properties});
  if (modelled != nullptr) specs.push_back({modelled->get_properties()});
  const std::unique_ptr<SimulatedCaller> caller = cluster.create_caller("op");
  for (const Status& status : caller->run_task(create_volumes(caller->get_transport(), specs, "operator"))) {
    if (!status) report.record_violation("create fails without faults: {}", status.error().message);
  }
}

// No simulated fault changes data without failing a checksum, so the nodes' own comparisons must find nothing.
std::int64_t count_detected_differences() {
  std::int64_t count = 0;
  for (const char* name :
       {"fhv_transfer_checksum_failures_total", "fhv_transfer_differences_total", "fhv_scrub_differences_total"})
    count += get_metric(MetricType::counter, name, "");
  return count;
}

void run_scenario(const Scenario& scenario, Report& report) {
  const std::int64_t difference_count = count_detected_differences();
  SimulatedCluster cluster(scenario.cluster);
  cluster.simulator.set_wall_clock_skew(scenario.wall_clock_skew);
  ReleasedNodes released_nodes(cluster, scenario, report);
  Oracle oracle(cluster, report);
  const CallChecker call_checker(cluster, oracle, report);
  Workload workload(cluster, scenario, oracle, report);
  Operators operators(cluster, scenario, oracle, report);
  FaultInjector injector(cluster, scenario, oracle, report, workload, operators);
  DrainOperator drains(cluster, scenario, oracle, report, injector.get_disk_loss());
  const std::unique_ptr<ModelledVolume> modelled = create_modelled_volume(cluster, scenario, oracle, report);
  cluster.start_hosts();
  create_initial_volumes(cluster, scenario, modelled.get(), report);

  if (report.violation.empty()) {
    for (std::size_t index = 0; index < scenario.client_count; ++index) workload.restart_client(index);
    for (std::size_t index = 0; index < scenario.operator_count; ++index) operators.restart_operator(index);
    if (modelled) modelled->start_clients();
    injector.start();
    if (scenario.erases_drained_nodes) drains.start_drains();
    cluster.simulator.run_until([&] { return !report.violation.empty(); }, scenario.fault_phase_duration);
  }
  if (report.violation.empty()) {
    injector.stop();
    operators.stop_operators();
    if (scenario.erases_drained_nodes) drains.stop_drains();
    cluster.simulator.run_for(scenario.think_time);
    workload.stop_clients();
    check_convergence(cluster, scenario, oracle, report, workload, injector.get_disk_loss(), modelled.get());
  }
  workload.check_histories();
  if (count_detected_differences() != difference_count) report.record_violation("a node found that two copies differ");
  injector.get_move_tracker().count_outcomes();
  report.increment_counter("runs");
  if (scenario.snapshot_interval > 0s) report.increment_counter("snapshots.runs");
  report.increment_counter("steps", cluster.simulator.get_step_count());
  report.trace_hash = cluster.simulator.get_trace_hash();
  for (SimulatedHost& host : cluster.hosts) {
    if (host.is_running()) host.crash(false);
  }
}

// Adds the outcome to `report`, with the counters that start with `prefix`.
void run_further_fleet(const Scenario& scenario, const std::string& prefix, Report& report) {
  log_message(LogLevel::info, "PHASE further fleet, with {}", prefix);
  Report further_report;
  run_scenario(scenario, further_report);
  report.violation = further_report.violation;
  report.trace_hash ^= further_report.trace_hash;
  std::erase_if(further_report.counters, [&](const auto& counter) { return !counter.first.starts_with(prefix + '.'); });
  report.counters.merge(further_report.counters);
  report.increment_counter(prefix + ".runs");
}

}  // namespace

Report run_simulation(std::uint64_t seed) {
  Scenario scenario = draw_scenario(seed);
  add_sharded_disks(scenario, seed);
  add_sharded_buckets(scenario, seed);
  enable_snapshots(scenario, seed);
  Report report;
  if (seed % 8 == 0) run_name_faults(seed, 14, report);
  if (seed % 32 == 4) run_name_faults(seed, 48, report);  // Creators then query only a sample of the nodes.
  if (seed % 16 == 2) run_space_faults(seed, report);
  if (!report.violation.empty()) return report;
  run_scenario(scenario, report);
  if (report.violation.empty() && seed % kDrainSeedStep == 1) {
    enable_drains(scenario, seed);
    run_further_fleet(scenario, "drains", report);
  }
  for (const ModelledFleet& fleet : kModelledFleets) {
    if (!report.violation.empty() || seed % kModelledSeedStep != fleet.seed_remainder) continue;
    scenario = draw_scenario(seed);
    if (seed / kModelledSeedStep % 4 == 0) enable_drains(scenario, seed);
    enable_modelled_volume(scenario, fleet.kind);
    if (fleet.kind == ModelledKind::restored_bucket || fleet.kind == ModelledKind::backed_up_bucket)
      scale_links_to_large_objects(scenario);
    run_further_fleet(scenario, fleet.counter_prefix, report);
  }
  return report;
}

}  // namespace fhv::simulation
