// The drain of a node that could not store its own intent.

#include "fleet/name_index_builder.h"
#include "orchestrator/drain_control.h"
#include "orchestrator/draining_peers.h"
#include "simulated_fleet.h"

namespace fhv {
namespace {

// Each of eight nodes has its own rack. The drained node is n7.
class StoredDrain : public SimulatedFleet {
 protected:
  void SetUp() override {
    start_cluster(8, 8, 0);
    stop_nodes({"n7"});
    ASSERT_TRUE(drain_rack("r7"));
  }

  void stop_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster->get_host(name).crash(false);
  }

  void start_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster->get_host(name).start();
    cluster->simulator.run_for(5s);
  }

  Status drain_rack(const std::string& rack) {
    return caller->run_task(drain_nodes(get_transport(), get_rack(rack), {}, {}));
  }

  void cancel_stored_drains(std::set<std::string> names) {
    ASSERT_TRUE(caller->run_task(remove_draining_peers(get_transport(), scan().nodes, std::move(names))));
  }

  bool is_node_schedulable() { return is_schedulable(*scan().nodes.find_node("n7")); }
};

TEST_F(StoredDrain, ReturnedNodeIsUnschedulableUntilTheCancellation) {
  start_nodes({"n7"});
  ASSERT_TRUE(scan().nodes.get_status("n7"));
  EXPECT_FALSE(is_node_schedulable());
  ASSERT_TRUE(caller->run_task(cancel_existing_drain(get_transport(), get_rack("r7"), "r7")));
  EXPECT_TRUE(is_node_schedulable());
}

TEST_F(StoredDrain, NewDisksOfTwoRacksGainNoRoleFromCreationsFailoversOrRepairs) {
  start_cluster(6, 6, 12);
  const auto orchestrator = start_orchestrator("orchestrator");
  for (const char* rack : {"r0", "r1"}) {
    stop_nodes({get_rack(rack).front().name});
    ASSERT_TRUE(drain_rack(rack));
  }
  for (const char* name : {"n0", "n1"}) cluster->get_host(name).replace_disk({});
  start_nodes({"n0", "n1"});
  specs.push_back(make_spec("later"));
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.back(), "test")));
  stop_nodes({"n2"});
  EXPECT_EQ(caller->run_task(access_volumes(true)), specs.size());
  cluster->simulator.run_for(120s);
  expect_drained("r0");
  expect_drained("r1");
}

TEST_F(StoredDrain, RequestThatNamesTheNodeEndsTheDrainOnlyOfANewDisk) {
  for (const bool is_disk_new : {false, true}) {
    if (is_disk_new) cluster->get_host("n7").replace_disk({});
    start_nodes({"n7"});
    EXPECT_FALSE(is_node_schedulable());
    ASSERT_TRUE(caller->run_task(enable_requested_nodes(get_transport(), {"n7"})));
    EXPECT_EQ(is_node_schedulable(), is_disk_new);
    stop_nodes({"n7"});
  }
}

TEST_F(StoredDrain, ReturnedNodeBecomesNoRegistrar) {
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("v0"), "test")));
  start_nodes({"n7"});
  for (const char* rack : {"r0", "r1", "r2", "r3"}) ASSERT_TRUE(drain_rack(rack));
  const NameRoster roster = caller->run_task(fetch_roster(get_transport(), scan().nodes));
  EXPECT_GE(roster.registrars.size(), 3);
  EXPECT_EQ(std::ranges::count(roster.registrars, "n7", &Member::name), 0);
}

TEST_F(StoredDrain, ReturnedNodeGetsNoRecordOfADeletedVolume) {
  for (int index = 0; index < 8; ++index) {
    const std::string name = fmt::format("v{}", index);
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec(name), "test")));
    ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), name, "test")));
  }
  start_nodes({"n7"});
  for (const char* rack : {"r0", "r1", "r2", "r3"}) ASSERT_TRUE(drain_rack(rack));
  const FleetView view = caller->run_task(scan_fleet(get_transport(), {.includes_archived = true}));
  ASSERT_EQ(view.volumes.size(), 8);
  for (const auto& [id, volume] : view.volumes)
    EXPECT_EQ(find_record(volume, view.nodes.get_status("n7")->node.id), nullptr);
}

TEST_F(StoredDrain, OutlastsTheDrainAndErasureOfEveryOtherNode) {
  for (int index = 0; index < 7; ++index) {
    const std::string name = fmt::format("n{}", index);
    ASSERT_TRUE(drain_rack(fmt::format("r{}", index)));
    stop_nodes({name});
    cluster->get_host(name).replace_disk({});
    start_nodes({name});
  }
  start_nodes({"n7"});
  EXPECT_EQ(list_draining_peers(scan().nodes), std::set<std::string>{"n7"});
}

TEST_F(StoredDrain, StaysVisibleDuringAnOutageOfThreeNodesAndEndsWithoutThem) {
  stop_nodes({"n0", "n1", "n2"});
  start_nodes({"n7"});
  EXPECT_FALSE(is_node_schedulable());
  cancel_stored_drains({"n7"});
  start_nodes({"n0", "n1", "n2"});
  EXPECT_TRUE(is_node_schedulable());
}

TEST_F(StoredDrain, CancellationOverridesHoldersThatAreAllUnresponsive) {
  const std::vector<std::string> holder_names{"n0", "n1", "n2", "n3", "n4", "n5", "n6"};
  stop_nodes(holder_names);
  start_nodes({"n7"});
  cancel_stored_drains({"n7"});
  start_nodes(holder_names);
  EXPECT_TRUE(is_node_schedulable());
}

TEST_F(StoredDrain, CancellationOutlastsOneHundredLaterOnes) {
  stop_nodes({"n0"});
  start_nodes({"n7"});
  cancel_stored_drains({"n7"});
  std::set<std::string> names;
  while (names.size() < 100) names.insert(fmt::format("other{}", names.size()));
  cancel_stored_drains(names);
  start_nodes({"n0"});
  EXPECT_TRUE(is_node_schedulable());
}

TEST_F(StoredDrain, PauseReachesAReturnedNode) {
  start_nodes({"n7"});
  ASSERT_TRUE(caller->run_task(change_drain_settings(get_transport(), get_rack("r7"), "r7", true, kMiB)));
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10s);
  const NodeIntent intent = scan().nodes.get_status("n7")->intent;
  EXPECT_TRUE(intent.is_draining && intent.is_drain_paused);
  EXPECT_EQ(intent.drain_rate_limit, kMiB);
}

TEST_F(StoredDrain, OrchestratorRelaysItToANodeThatOnlyPeersReach) {
  start_nodes({"n7"});
  cluster->network.block_link("orchestrator", "n7");
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(20s);
  EXPECT_TRUE(scan().nodes.get_status("n7")->intent.is_draining);
  ASSERT_TRUE(caller->run_task(cancel_existing_drain(get_transport(), get_rack("r7"), "r7")));
  cluster->simulator.run_for(60s);
  EXPECT_TRUE(is_node_schedulable());
}

// The delays cover the phases of the orchestrator's probes and passes.
TEST_F(StoredDrain, OrchestratorKeepsTheMovesToANewDiskThatItHasNotProbedYet) {
  for (Duration delay = 0ms; delay < 4s; delay += 100ms) {
    SCOPED_TRACE(delay / 1ms);
    start_cluster(5, 5, 9);
    const auto orchestrator = start_orchestrator("orchestrator");
    stop_nodes({"n3"});
    ASSERT_TRUE(drain_rack("r3"));
    cluster->simulator.run_for(delay);
    cluster->get_host("n3").replace_disk({});
    cluster->get_host("n3").start();
    cluster->simulator.run_for(10ms);
    ASSERT_TRUE(caller->run_task(enable_new_disks(get_transport(), {"n3"})));
    EXPECT_TRUE(caller->run_task(rebalance_fleet(get_transport(), kDataSize, {})));
    EXPECT_GT(count_roles(get_rack("r3")), 0);
  }
}

}  // namespace
}  // namespace fhv
