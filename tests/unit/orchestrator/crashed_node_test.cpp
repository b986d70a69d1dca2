// How long a drain waits for a node outside the drained rack whose process has crashed.

#include "simulated_fleet.h"

namespace fhv {
namespace {

class CrashedNode : public SimulatedFleet {
 protected:
  void start_fleet(std::uint64_t link_rate) {
    data_size = kMiB;
    start_cluster(15, 5, 100);
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), link_rate);
  }

  // Calls `inject_fault` after `delay`. Returns the duration of the drain.
  Duration run_drain(Duration delay, const std::function<void()>& inject_fault) {
    const auto command = cluster->create_caller("command");
    const Future<Status> result;
    const Instant start_time = cluster->simulator.get_time();
    command->spawn([](Task<Status> task, Future<Status> future) -> Task<> {
      future.set_value(co_await task);
    }(drain_nodes(command->get_transport(), get_rack("r0"), 0, {}), result));
    cluster->simulator.run_for(delay);
    EXPECT_FALSE(result.is_ready());
    inject_fault();
    EXPECT_TRUE(cluster->simulator.run_until([&] { return result.is_ready(); }, 600s));
    EXPECT_TRUE(result.is_ready() && result.get_value());
    return cluster->simulator.get_time() - start_time;
  }

  // Runs a drain in which `node_names` crash after `delay`, and restart 5 s later.
  int count_aborts_during_restart(Duration delay, const std::vector<std::string>& node_names) {
    int abort_count = 0;
    run_drain(delay, [&] {
      for (const std::string& name : node_names) EXPECT_GT(scan().nodes.get_status(name)->incoming_move_count, 0);
      cluster->network.set_call_observer([&](const ReceivedCall& call) {
        if (call.method == std::to_underlying(Method::verb) && decode<VerbRequest>(call.body)->verb == Verb::abort)
          ++abort_count;
        return ReplyObserver();
      });
      for (const std::string& name : node_names) cluster->get_host(name).crash(false);
      cluster->simulator.run_for(5s);
      for (const std::string& name : node_names) cluster->get_host(name).start();
      cluster->network.set_call_observer({});
    });
    return abort_count;
  }
};

TEST_F(CrashedNode, DelaysAShortDrainByMuchLessThanABriefOutage) {
  start_fleet(4 * kMiB);
  const Duration undisturbed_duration = run_drain(0s, [] {});
  start_fleet(4 * kMiB);
  const Duration duration = run_drain(undisturbed_duration / 3, [&] { cluster->get_host("n1").crash(false); });
  fmt::print("{} ms instead of {} ms\n", duration / 1ms, undisturbed_duration / 1ms);
  EXPECT_LT(duration / 1ms, (undisturbed_duration + kBriefOutageDuration / 2) / 1ms);
  EXPECT_EQ(count_roles(get_rack("r0")), 0);
}

TEST_F(CrashedNode, KeepsItsMovesThroughARestartInALongDrain) {
  start_fleet(100 * kKiB);
  EXPECT_EQ(count_aborts_during_restart(20s, {"n1"}), 0);
}

// The data of any one of these nodes would not justify the wait.
TEST_F(CrashedNode, KeepsItsMovesThroughARestartOfSeveralNodes) {
  start_fleet(400 * kKiB);
  EXPECT_EQ(count_aborts_during_restart(4s, {"n1", "n6", "n11"}), 0);
}

// The failover makes the witness the mirror, and the destination is on the witness's host.
TEST_F(CrashedNode, OwnerForgetsAMoveThatItsFailoverMadeImpossible) {
  cluster = std::make_unique<SimulatedCluster>(SimulatedCluster::Options{.node_count = 8, .machine_count = 4});
  cluster->start_hosts();
  caller = cluster->create_caller("operator");
  specs = {make_spec("v0")};
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.front(), "test")));
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  const Configuration configuration = scan().volumes.begin()->second.configuration;
  const std::string name = fmt::format("n{}", (std::stoi(configuration.witness.name.substr(1)) + 4) % 8);
  const MovePlan plan{.id = MoveId{1},
                      .source = configuration.owner.id,
                      .source_name = configuration.owner.name,
                      .destination_name = name};
  const Target destination{configuration.volume, cluster->get_host(name).get_member()->id, configuration.generation};
  ASSERT_TRUE(caller->call_node(name, SeedRequest{destination, plan, configuration.owner}));

  cluster->get_host(configuration.mirror.name).crash(false);
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  cluster->simulator.run_for(1s);
  const VolumeView volume = scan().volumes.begin()->second;
  ASSERT_EQ(volume.configuration.mirror.id, configuration.witness.id);
  EXPECT_FALSE(volume.move);
}

}  // namespace
}  // namespace fhv
