// The work that one node's fault causes for many volumes.

#include "../orchestrator/simulated_fleet.h"
#include "protocol/client_messages.h"
#include "support/function_filter.h"

namespace fhv {
namespace {

// Every volume has the owner n0, the mirror n1 and the witness n2. A sync takes 10 ms.
class FaultWork : public SimulatedFleet {
 protected:
  static constexpr std::size_t kVolumeCount = 400;

  void SetUp() override {
    cluster = std::make_unique<SimulatedCluster>(
        SimulatedCluster::Options{.node_count = 3, .rack_count = 3, .store = {.sync_latency = 10ms}});
    cluster->start_hosts();
    caller = cluster->create_caller("operator");
    data_size = 4096;
    for (std::size_t index = 0; index < kVolumeCount; ++index)
      specs.push_back({make_spec(fmt::format("v{}", index)).properties, "n0", "n1"});
    for (const Status& status : caller->run_task(create_volumes(get_transport(), specs, "test"))) ASSERT_TRUE(status);
    cluster->simulator.run_for(10s);
    volumes = list_volumes("n1");
  }

  std::vector<VolumeStatus> list_volumes(const std::string& node_name) {
    return caller->call_node(node_name, ScanRequest{.confirms_authority = false}).value().volumes;
  }

  std::size_t count_unchanged(const std::string& node_name) {
    return std::ranges::count_if(list_volumes(node_name), [](const VolumeStatus& status) {
      return status.configuration.generation == 1 && status.state == LocalState::attached;
    });
  }

  void report_owner(const VolumeStatus& volume) {
    const Target mirror{volume.configuration.volume, volume.configuration.mirror.id, 1};
    ASSERT_TRUE(caller->call_node("n1", ReportUnresponsiveRequest{mirror}));
  }

  void wait_for_failover(const VolumeStatus& volume) {
    const LocateRequest request{.volume = volume.configuration.volume, .generation = 2, .wait_ms = 3000};
    ASSERT_EQ(caller->call_node("n1", request).value().configuration.generation, 2);
  }

  FunctionFilter filter;
  std::size_t witness_call_count = 0;
  std::vector<VolumeStatus> volumes;  // In the order in which a verdict visits them.
};

TEST_F(FaultWork, VolumesWithWaitingClientsFailOverFirst) {
  cluster->get_host("n0").crash(false);
  // The first is reported before the verdict, and the second while it is queued.
  for (const std::size_t index : {kVolumeCount - 1, kVolumeCount - 2}) {
    report_owner(volumes[index]);
    wait_for_failover(volumes[index]);
  }
  EXPECT_GT(count_unchanged("n1"), kVolumeCount / 2);
  cluster->simulator.run_for(3s);
  for (const VolumeStatus& status : list_volumes("n1")) EXPECT_EQ(status.configuration.owner.name, "n1");
}

TEST_F(FaultWork, QueuedVolumesKeepTheirGenerationIfTheOwnerReturns) {
  cluster->get_host("n0").get_process().freeze(false);
  report_owner(volumes.back());
  wait_for_failover(volumes.back());
  cluster->get_host("n0").get_process().resume();
  cluster->simulator.run_for(1min);
  EXPECT_GT(count_unchanged("n1"), kVolumeCount / 2);
}

TEST_F(FaultWork, RestartedWitnessDetachesFewVolumesAtOnce) {
  cluster->get_host("n2").crash(false);
  cluster->get_host("n2").start();
  for (int step = 0; step < 500; ++step) {
    cluster->simulator.run_for(5ms);
    ASSERT_LE(std::ranges::count(list_volumes("n0"), LocalState::moving, &VolumeStatus::state), 64);
  }
  for (const VolumeStatus& status : list_volumes("n0"))
    EXPECT_EQ(status.configuration.witness, cluster->get_host("n2").get_member());
}

TEST_F(FaultWork, RestartedOwnerResumesAnAwaitedVolumeFirst) {
  cluster->network.set_cpu_costs("n0", {.message = 2ms});
  cluster->get_host("n0").crash(false);
  cluster->get_host("n0").start();
  cluster->simulator.run_for(50ms);
  const Instant start_time = cluster->simulator.get_time();
  const LocateRequest request{.volume = volumes.back().configuration.volume, .generation = 2, .wait_ms = 30'000};
  EXPECT_EQ(caller->call_node("n0", request, {.timeout = 1min}).value().state, LocalState::attached);
  EXPECT_LT(cluster->simulator.get_time() - start_time, 1s);
  cluster->simulator.run_for(30s);
  EXPECT_EQ(std::ranges::count(list_volumes("n0"), LocalState::attached, &VolumeStatus::state), kVolumeCount);
}

TEST_F(FaultWork, UnreachableWitnessIsPolledOnceForAllVolumes) {
  filter.is_rejected = [this](const ReceivedCall& call) {
    witness_call_count += call.client_name == "n0" && call.server_name == "n2" ? 1 : 0;
    return call.server_name == "n2";
  };
  cluster->network.set_call_filter(&filter);
  ASSERT_EQ(caller->run_task(access_volumes(true)), kVolumeCount);
  cluster->simulator.run_for(2min);
  witness_call_count = 0;
  cluster->simulator.run_for(5min);
  EXPECT_LT(witness_call_count, kVolumeCount);
}

// The volumes have their mirrors on n0, and their owners on separate nodes of another rack, which is frozen.
class SilentRack : public SimulatedFleet {
 protected:
  void SetUp() override {
    start_cluster(9, 3, 0);
    for (const NodeEntry& owner : get_rack("r1"))
      specs.push_back({make_spec(fmt::format("v{}", specs.size())).properties, owner.name, "n0"});
    for (const Status& status : caller->run_task(create_volumes(get_transport(), specs, "test"))) ASSERT_TRUE(status);
    cluster->simulator.run_for(10s);
    for (const NodeEntry& node : get_rack("r1")) cluster->get_host(node.name).get_process().freeze(false);
    ASSERT_EQ(report_owner("v0", 3s), 2);
    cluster->simulator.run_for(6s);
  }

  Configuration get_configuration(const std::string& name) {
    return caller->call_node("n0", LocateRequest{.name = name}).value().configuration;
  }

  // Returns the generation after `duration`.
  Generation report_owner(const std::string& name, Duration duration) {
    const Configuration current = get_configuration(name);
    EXPECT_TRUE(caller->call_node("n0", ReportUnresponsiveRequest{{current.volume, current.mirror.id, 1}}));
    cluster->simulator.run_for(duration);
    return get_configuration(name).generation;
  }
};

TEST_F(SilentRack, IdleVolumeFailsOverOnlyIfTheOutageLasts) {
  EXPECT_EQ(get_configuration("v1").generation, 1);
  cluster->simulator.run_for(10s);
  EXPECT_EQ(get_configuration("v1").owner.name, "n0");
}

TEST_F(SilentRack, LaterRequestNeedsNoFullVerdict) { EXPECT_EQ(report_owner("v1", 400ms), 2); }

TEST_F(SilentRack, VerdictEndsWithTheOutage) {
  for (const NodeEntry& node : get_rack("r1")) cluster->get_host(node.name).get_process().resume();
  cluster->simulator.run_for(10s);
  cluster->get_host(specs[1].owner_name).get_process().freeze(false);
  EXPECT_EQ(report_owner("v1", 1s), 1);
}

// No client uses the volumes, and most pairs of nodes share none.
class LargeFleetRackCheck : public SimulatedFleet {
 protected:
  void SetUp() override {
    data_size = 4096;
    start_cluster(100, 5, 300);
    cluster->simulator.run_for(10s);
  }

  std::vector<Configuration> list_volumes_with_copy_on(const std::vector<NodeEntry>& nodes) {
    std::vector<Configuration> configurations;
    for (const auto& [id, volume] : scan().volumes) {
      const auto is_copy_node = [&](const NodeEntry& node) { return has_copy_on(volume.configuration, node.name); };
      if (std::ranges::any_of(nodes, is_copy_node)) configurations.push_back(volume.configuration);
    }
    return configurations;
  }

  // Freezes `nodes`, and reports one of their volumes to its other copy.
  void fail_nodes(const std::vector<NodeEntry>& nodes) {
    const Configuration reported = list_volumes_with_copy_on(nodes).front();
    const bool is_owner_lost = std::ranges::count(nodes, reported.owner.name, &NodeEntry::name) > 0;
    const Member& survivor = is_owner_lost ? reported.mirror : reported.owner;
    for (const NodeEntry& node : nodes) cluster->get_host(node.name).get_process().freeze(false);
    ASSERT_TRUE(caller->call_node(survivor.name, ReportUnresponsiveRequest{{reported.volume, survivor.id, 1}}));
    cluster->simulator.run_for(28s);
  }
};

TEST_F(LargeFleetRackCheck, OneVerdictLeadsToTheFailoverOfAllIdleVolumes) {
  fail_nodes(get_rack("r1"));
  cluster->simulator.run_for(10s);
  EXPECT_EQ(list_volumes_with_copy_on(get_rack("r1")).size(), 0);
}

TEST_F(LargeFleetRackCheck, SuspicionSpreadsOnlyThroughThePeersOfASilentNode) {
  const std::vector<NodeEntry> nodes{get_rack("r1").front()};
  const std::size_t peer_count = list_volumes_with_copy_on(nodes).size();
  std::size_t request_count = 0;
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    request_count += call.method == std::to_underlying(Method::check_rack) ? 1 : 0;
    return {};
  });
  fail_nodes(nodes);
  cluster->network.set_call_observer({});
  EXPECT_GT(request_count, 0);
  EXPECT_LE(request_count, peer_count * node_options.max_keeper_count);
}

}  // namespace
}  // namespace fhv
