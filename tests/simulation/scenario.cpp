#include "simulation/scenario.h"

#include <numeric>

namespace fhv::simulation {
namespace {

constexpr std::array<unsigned, kFaultNames.size()> kFaultWeights{8, 6, 6, 6, 4, 1, 6, 2, 2, 1, 2, 6, 3, 1, 2, 1};
constexpr std::array<unsigned, kOperatorActionCount> kActionWeights{24, 8, 3, 3, 3, 1, 6, 2, 2,
                                                                    1,  1, 1, 1, 1, 4, 1, 3, 1};

template <std::size_t Count>
std::vector<unsigned> draw_weights(Simulator& random, const std::array<unsigned, Count>& base_weights) {
  std::vector<unsigned> weights;
  weights.reserve(Count);
  for (const unsigned weight : base_weights)
    weights.push_back(random.draw_chance(0.45) ? 0 : weight * (1 + random.draw_below(3)));
  return weights;
}

template <typename T>
T draw_choice(Simulator& random, std::initializer_list<T> choices) {
  return random.draw_element(choices);
}

SimulatedCluster::Options draw_cluster(Simulator& random) {
  SimulatedCluster::Options cluster{.seed = random.draw_random(),
                                    .node_count = draw_choice(random, {3U, 4U, 4U, 4U, 5U, 5U, 5U, 6U, 6U, 9U})};
  cluster.rack_count = random.draw_chance(0.6) ? cluster.node_count : 1 + random.draw_below(4);
  // In a third of the runs, some machines have several nodes.
  if (cluster.seed % 3 == 0) cluster.machine_count = std::max<std::size_t>(3, cluster.node_count * 2 / 3);
  cluster.network.min_latency = random.draw_duration(20us, 2ms);
  cluster.network.max_latency = cluster.network.min_latency * draw_choice(random, {2, 4, 20});
  cluster.store = {.sync_latency = random.draw_duration(50us, 30ms),
                   .read_latency = random.draw_duration(20us, 10ms),
                   .merge_latency = random.draw_duration(50us, 100ms),
                   // A low limit splits a small volume into many chunks.
                   .max_examined_entries = draw_choice(random, {2U, 8U, 32U, 4096U}),
                   .index_miss_interval = cluster.seed % 4 == 1 ? 3U : 0U};
  if (cluster.seed % 5 == 0) cluster.node.max_keeper_count = 0;
  cluster.node.backfill_grace = random.draw_duration(100ms, 60s);
  // In half of the runs, the failure of a single host also leaves a mirror incomplete for that long.
  cluster.node.backfill_delay = cluster.node.backfill_grace / (cluster.seed / 60 % 2 == 0 ? 1 : 60);
  if (random.draw_chance(0.5)) cluster.node.tombstone_retention = random.draw_duration(1ms, 2s);
  if (random.draw_chance(0.6)) cluster.node.archive_delay = random.draw_duration(300ms, 10s);
  return cluster;
}

void draw_faults(Simulator& random, Scenario& scenario) {
  scenario.faulty_network = scenario.cluster.network;
  scenario.faulty_network.delay_probability = draw_choice(random, {0.0, 0.0, 0.001, 0.01});
  scenario.faulty_network.reset_probability = draw_choice(random, {0.0, 0.0, 0.0005, 0.005});
  scenario.faulty_network.duplicate_probability = draw_choice(random, {0.0, 0.01, 0.1});
  scenario.faulty_network.max_delay = random.draw_duration(100ms, 20s);
  // In half of the runs. Not a draw of its own, so that the seeds of known failures keep their scenarios.
  scenario.faulty_network.carries_datagrams = scenario.faulty_network.max_delay / 1us % 2 == 0;
  // One run in twenty has few, long faults, which outlast the timeouts.
  const int time_scale = random.draw_chance(0.05) ? 40 : 1;
  scenario.fault_phase_duration = 40s * time_scale;
  scenario.fault_interval = random.draw_duration(500ms, 8s) * time_scale;
  scenario.max_fault_duration = random.draw_duration(200ms, 30s) * time_scale;
  scenario.action_interval = random.draw_duration(50ms, 500ms) * time_scale;
  scenario.think_time = random.draw_duration(300ms, 4s) * time_scale;
  scenario.step_fault_probability = draw_choice(random, {0.03, 0.15, 0.3});
  scenario.sync_fault_probability = draw_choice(random, {0.0, 0.003, 0.02});
  scenario.tail_loss_probability = draw_choice(random, {0.0, 0.5});
  // A bound lets the cluster get far enough for the next fault to matter.
  scenario.max_concurrent_fault_count = draw_choice(random, {1U, 2U, 3U, 3U, 3U, 5U});
  scenario.wall_clock_skew = draw_choice<Duration>(random, {0s, 1s, 1h});
  scenario.fault_weights = draw_weights(random, kFaultWeights);
  scenario.fault_weights[random.draw_below(std::to_underlying(FaultType::stalled_log))] += 4;
  if (scenario.fault_weights[std::to_underlying(FaultType::corruption)] != 0) {
    scenario.cluster.node.scrub_period = time_scale == 1 ? 60s : 300s;
  }
}

void draw_workload(Simulator& random, Scenario& scenario) {
  scenario.operator_count = 1 + random.draw_below(3);
  scenario.action_weights = draw_weights(random, kActionWeights);
  scenario.action_weights[std::to_underlying(OperatorAction::move)] += 24;
  scenario.action_weights[std::to_underlying(OperatorAction::attach)] += 2;
  scenario.runs_reconciler = random.draw_chance(0.4);
  scenario.client_count = 1 + random.draw_below(3);
  scenario.workers_per_client = 1 + random.draw_below(3);
  scenario.cell_count = draw_choice(random, {2U, 8U, 24U});
  scenario.cell_size = random.draw_chance(0.05) ? 32 * kKiB : 64;
  const auto draw_volume = [&](std::string name) {
    const auto kind = draw_choice(random, {VolumeKind::block, VolumeKind::block, VolumeKind::bucket, VolumeKind::file});
    return VolumeProperties{std::move(name), kind, kind == VolumeKind::block ? kMiB : 0};
  };
  for (std::size_t count = 1 + random.draw_below(4); count > 0; --count) {
    scenario.volumes.push_back(draw_volume(fmt::format("v{}", scenario.volumes.size())));
  }
  scenario.temporary_volumes.push_back(draw_volume("temporary"));
}

}  // namespace

Scenario draw_scenario(std::uint64_t seed) {
  Simulator random(seed);
  Scenario scenario{.cluster = draw_cluster(random)};
  draw_faults(random, scenario);
  draw_workload(random, scenario);
  scenario.released_node_probability = draw_choice(random, {0.0, 0.0, 0.0, 0.0, 0.3, 0.8});
  // In half of the runs, a link carries 100 to 10,000 cells a second, with their messages.
  const std::uint64_t cell_rate = draw_choice(random, {0U, 0U, 0U, 100U, 1000U, 10'000U});
  scenario.cluster.network.link_rate = scenario.faulty_network.link_rate = cell_rate * (scenario.cell_size + 2 * kKiB);
  scenario.has_slow_hosts = random.draw_chance(scenario.runs_reconciler ? 0.4 : 0.05);
  scenario.has_skips = random.draw_chance(0.2);
  return scenario;
}

std::size_t draw_weighted_index(Simulator& simulator, const std::vector<unsigned>& weights) {
  std::uint64_t remainder = simulator.draw_below(std::reduce(weights.begin(), weights.end()));
  std::size_t index = 0;
  for (; remainder >= weights[index]; ++index) remainder -= weights[index];
  return index;
}

}  // namespace fhv::simulation
