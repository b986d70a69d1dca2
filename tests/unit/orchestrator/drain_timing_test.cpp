// What a drain and a rebalance cost in time and bytes, on a virtual clock.

#include "fleet/move.h"
#include "simulated_fleet.h"

namespace fhv {
namespace {

class DrainTiming : public SimulatedFleet {
 protected:
  void start_operation(std::function<Task<Status>(Transport&)> operation) {
    command = cluster->create_caller("command");
    result = {};
    start_time = cluster->simulator.get_time();
    command->spawn([](Task<Status> task, Future<Status> future) -> Task<> { future.set_value(co_await task); }(
                                                                    operation(command->get_transport()), result));
  }
  void start_drain(std::uint64_t rate_limit) {
    start_operation([&](Transport& transport) { return drain_nodes(transport, get_rack("r0"), rate_limit, {}); });
  }
  Duration wait_for_operation() {
    EXPECT_TRUE(cluster->simulator.run_until([&] { return result.is_ready(); }, 600s));
    return cluster->simulator.get_time() - start_time;
  }
  void TearDown() override { command.reset(); }

  std::uint64_t count_sent_bytes() {
    std::uint64_t byte_count = 0;
    for (const NodeView& node : scan().nodes) byte_count += node.status->transfer_bytes_sent;
    return byte_count;
  }
  std::uint64_t count_rack_bytes() {
    std::uint64_t copy_count = 0;
    for (const NodeView& node : scan().nodes)
      copy_count += node.entry.rack == "r0" ? node.status->owner_count + node.status->mirror_count : 0;
    return copy_count * data_size;
  }
  void drain_and_uncordon_rack() {
    ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), get_rack("r0"), {}, {})));
    caller->run_task(set_intent(get_transport(), get_rack("r0"), make_drain_cancellation()));
  }

  std::unique_ptr<SimulatedCaller> command;
  Future<Status> result;
  Instant start_time;
};

TEST_F(DrainTiming, DrainScansOnceBeforeItsFirstSeedAndEndsSoonAfterItsLastHandoff) {
  start_cluster(8, 4, 100);
  int scan_count = 0, scan_count_at_seed = 0;
  Instant handoff_time;
  cluster->network.set_call_observer([&](const ReceivedCall& call) {
    const bool is_scan = call.method == std::to_underlying(Method::scan) && call.server_name == "n1";
    if (is_scan && decode<ScanRequest>(call.body)->volumes.empty()) ++scan_count;
    if (call.method == std::to_underlying(Method::seed) && scan_count_at_seed == 0) scan_count_at_seed = scan_count;
    if (call.method == std::to_underlying(Method::verb)) handoff_time = cluster->simulator.get_time();
    return ReplyObserver();
  });
  start_drain(kMiB);
  wait_for_operation();
  cluster->network.set_call_observer({});
  EXPECT_EQ(scan_count_at_seed, 1);
  EXPECT_LT(cluster->simulator.get_time() - handoff_time, 50ms);
}

TEST_F(DrainTiming, MoveThatMissedTheReplacementOfItsSourceDoesNotResumeAfterTheDrain) {
  data_size = 2 * kMiB;
  start_cluster(8, 8, 1);
  const Configuration first = scan().volumes.begin()->second.configuration;
  const std::vector<NodeEntry> source = {scan().nodes.find_node(first.owner.name)->entry};
  caller->run_task(
      set_intent(get_transport(), {scan().nodes.find_node(first.witness.name)->entry}, {.is_cordoned = true}));
  start_operation([&](Transport& transport) { return drain_nodes(transport, source, 64 * kKiB, {}); });
  cluster->simulator.run_for(2s);
  const std::string destination = scan().volumes.begin()->second.move.value().plan.destination_name;
  ASSERT_NE(destination, first.witness.name);
  for (const SimulatedHost& host : cluster->hosts) cluster->network.block_link(destination, host.get_name());
  cluster->simulator.run_for(1s);
  cluster->get_host(first.owner.name).crash(false);
  wait_for_operation();
  ASSERT_TRUE(result.get_value()) << result.get_value().error().message;

  const Generation generation = scan().volumes.begin()->second.configuration.generation;
  for (const SimulatedHost& host : cluster->hosts) cluster->network.unblock_link(destination, host.get_name());
  for (int index = 0; index < 1000; ++index) {
    ASSERT_FALSE(scan().volumes.begin()->second.move) << "scan " << index;
    cluster->simulator.run_for(10ms);
  }
  const FleetView view = scan();
  EXPECT_EQ(view.volumes.begin()->second.configuration.generation, generation);
  EXPECT_EQ(view.nodes.find_node(destination)->status->incoming_move_count, 0);
  expect_redundant_data();
}

// The parameter is true if the volumes fail over at once, as those with I/O do.
class DrainOutages : public DrainTiming, public testing::WithParamInterface<bool> {
 protected:
  // A frozen node keeps its counters, and looks to the others like one that has lost power.
  void freeze_node(const std::string& name, Duration duration) {
    const FleetView view = scan();
    cluster->get_host(name).get_process().freeze(false);
    for (const auto& [id, volume] : view.volumes) {
      const Configuration& configuration = volume.configuration;
      if (!GetParam() || !has_copy_on(configuration, name)) continue;
      const Member& survivor = configuration.owner.name == name ? configuration.mirror : configuration.owner;
      caller->spawn([](Transport& transport, std::string node_name, Target target) -> Task<> {
        co_await transport.call(node_name, ReportUnresponsiveRequest{target});
      }(get_transport(), survivor.name, {id, survivor.id, configuration.generation}));
    }
    cluster->simulator.run_for(duration);
    cluster->get_host(name).get_process().resume();
  }
};

TEST_P(DrainOutages, CostAtMostTheirDurationAndCopyNoVolumeAgain) {
  constexpr Duration kOutageDuration = 5500ms;
  const auto start_slow_cluster = [&] {
    data_size = 2 * kMiB;
    start_cluster(15, 5, 100);
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), 200 * kKiB);
  };
  start_slow_cluster();
  start_drain(0);
  const Duration undisturbed_duration = wait_for_operation();
  command.reset();

  start_slow_cluster();
  const std::uint64_t rack_bytes = count_rack_bytes();
  auto orchestrator = start_orchestrator("orchestrator");
  start_drain(0);
  // n5 is in the rack.
  for (const char* name : {"n1", "n7", "n13", "n5"}) {
    cluster->simulator.run_for(4s);
    ASSERT_FALSE(result.is_ready());
    freeze_node(name, kOutageDuration);
  }
  const Duration duration = wait_for_operation();
  ASSERT_TRUE(result.get_value()) << result.get_value().error().message;
  const double sent_ratio = static_cast<double>(count_sent_bytes()) / static_cast<double>(rack_bytes);
  fmt::print("{} ms instead of {} ms, {:.3f} bytes per byte\n", duration / 1ms, undisturbed_duration / 1ms, sent_ratio);
  EXPECT_LT(duration, undisturbed_duration + 4 * kOutageDuration);
  EXPECT_LT(sent_ratio, 1.1);
  for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), kGiB);
  expect_drained("r0");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutFailovers, DrainOutages, testing::Bool());

TEST_F(DrainTiming, DrainOfManySmallVolumesKeepsItsRateLimit) {
  constexpr std::uint64_t kRateLimit = kMiB;
  // With 200 volumes, most moves are queued at first.
  for (const auto& [volume_count, size] : {std::pair(60UL, kMiB), {200, 256 * kKiB}}) {
    command.reset();
    data_size = size;
    start_cluster(4, 4, volume_count);
    const auto expected_ms = static_cast<double>(1000 * count_rack_bytes()) / kRateLimit;
    start_drain(kRateLimit);
    const auto duration_ms = static_cast<double>(wait_for_operation() / 1ms);
    ASSERT_TRUE(result.get_value());
    EXPECT_GT(duration_ms, 0.9 * expected_ms) << volume_count << " volumes";
    EXPECT_LT(duration_ms, 2 * expected_ms) << volume_count << " volumes";
  }
}

TEST_F(DrainTiming, RebalanceKeepsItsRateLimit) {
  constexpr std::uint64_t kRateLimit = 64 * kKiB;
  data_size = kMiB;
  start_cluster(4, 4, 24);
  drain_and_uncordon_rack();
  start_operation([&](Transport& transport) { return rebalance_fleet(transport, kRateLimit, {}); });
  const Duration duration = wait_for_operation();
  ASSERT_TRUE(result.get_value());
  // Three nodes give up four copies each, over up to three rounds.
  EXPECT_EQ(count_rack_bytes() / kMiB, 12);
  EXPECT_GE(duration / 1s, 4 * kMiB / kRateLimit - 4);
  EXPECT_LE(duration / 1s, 3 * 4 * kMiB / kRateLimit);
}

// As the orchestrator's eviction does in a nearly full fleet.
TEST_F(DrainTiming, RebalanceSucceedsIfAPlacedCopyIsMovedAgain) {
  data_size = kMiB;
  start_cluster(6, 6, 24);
  drain_and_uncordon_rack();
  const auto find_placed_volume = [&]() -> std::optional<Configuration> {
    for (const auto& [id, volume] : scan().volumes) {
      if (has_copy_on(volume.configuration, "n0") && is_redundant(volume)) return volume.configuration;
    }
    return std::nullopt;
  };
  start_operation([&](Transport& transport) { return rebalance_fleet(transport, 64 * kKiB, {}); });
  std::optional<Configuration> placed;
  while (!(placed = find_placed_volume())) cluster->simulator.run_for(1s);
  cluster->simulator.run_for(2s);
  ASSERT_FALSE(result.is_ready());
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {placed->properties.name, placed->witness.name, "n0"})));
  wait_for_operation();
  EXPECT_TRUE(result.get_value()) << result.get_value().error().message;
}

TEST_F(DrainTiming, CancelledRebalanceEndsAndStartsNoFurtherMove) {
  data_size = 4 * kMiB;
  start_cluster(4, 4, 24);
  drain_and_uncordon_rack();
  for (const NodeEntry& node : get_transport().list_nodes())
    ASSERT_TRUE(caller->call_node(node.name, SetIntentRequest{.drain_rate_limit = kKiB}));
  start_operation([&](Transport& transport) { return rebalance_fleet(transport, 0, {}); });
  cluster->simulator.run_for(2s);
  EXPECT_GT(caller->run_task(cancel_rebalance(get_transport())).value(), 0);
  EXPECT_LT(wait_for_operation(), 10s);
  EXPECT_TRUE(result.get_value().error().message.contains("cancelled"));
  for (const auto& [id, volume] : scan().volumes) EXPECT_FALSE(volume.move);
  expect_redundant_data();
}

TEST(PassSchedule, PollsSeldomUntilTheEndIsNearAndBacksOffAfterIt) {
  constexpr Duration kCopyDuration = 30s;
  PassSchedule schedule;
  const Instant start_time;
  Instant time = start_time;
  int pass_count = 0;
  for (; time < start_time + kCopyDuration; ++pass_count)
    time += schedule.choose_interval(time, 10, (start_time + kCopyDuration - time) / 1us);
  EXPECT_LT(time - start_time, kCopyDuration + 6ms);
  EXPECT_LT(pass_count, 80);
  for (pass_count = 0; time < start_time + 2 * kCopyDuration; ++pass_count)
    time += schedule.choose_interval(time, 1, 0);
  EXPECT_LT(pass_count, 60);
}

TEST(PassSchedule, PassWithLittleProgressDoesNotPostponeTheExpectedEnd) {
  PassSchedule schedule;
  const Instant start_time;
  schedule.choose_interval(start_time, 10, 1000 * kMiB);
  const Duration interval = schedule.choose_interval(start_time + 9900ms, 10, 10 * kMiB);
  EXPECT_LT(schedule.choose_interval(start_time + 9900ms + interval, 9, 10 * kMiB - 24), 30ms);
}

}  // namespace
}  // namespace fhv
