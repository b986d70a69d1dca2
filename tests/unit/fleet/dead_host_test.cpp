// Dead and retired nodes hold up nothing that does not depend on them.

#include "fleet/erasure.h"
#include "fleet/move.h"
#include "orchestrator/volume_requests.h"
#include "stale_inventory_fixture.h"

namespace fhv {
namespace {

class DeadHost : public StaleInventoryFixture {
 protected:
  Status check_removal(const Member& node) {
    const FleetView view = caller->run_task(scan_fleet(get_transport(), {.proves_absence = true}));
    return caller->run_task(prepare_erasure(get_transport(), view, {.node_names = {node.name}, .is_removal = true}));
  }

  std::vector<Member> stop_host_with_three_nodes() {
    std::vector<Member> dead_nodes = list_other_nodes();
    dead_nodes.resize(3);
    std::vector<NodeEntry> entries = cluster->network.get_inventory();
    for (NodeEntry& entry : entries) {
      if (std::ranges::count(dead_nodes, entry.name, &Member::name) > 0) entry.host = "dead";
    }
    for (const NodeEntry& entry : entries) cluster->network.set_inventory(entry.name, entries);
    stop_nodes(dead_nodes);
    return dead_nodes;
  }

  void restart_after_missed_generations() {
    stop_node(configuration.owner);
    ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
    ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.size_bytes = 2 * kGiB}, "test")));

    stop_nodes(list_members());
    for (const Member& member : list_members()) start_node(member);
  }

  void expect_restart_after_missed_generations() {
    restart_after_missed_generations();
    EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
  }
};

TEST_F(DeadHost, RetiredWitnessThatRunsIsReplaced) {
  stop_node(list_other_nodes().front());
  retire_members({configuration.witness});
  start_node(configuration.witness);
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(20s);
  expect_redundant_data();
}

TEST_F(DeadHost, RetiredNodesCanBeRemoved) {
  const std::vector<Member> others = list_other_nodes();
  stop_node(others[0]);
  retire_members({configuration.witness});
  EXPECT_TRUE(check_removal(configuration.witness));
  retire_members({others[0], others[1], others[2]});
  EXPECT_TRUE(check_removal(others[0]));
}

TEST_F(DeadHost, HostWithSeveralNodesDoesNotDelayARestartOfAllMembers) {
  stop_host_with_three_nodes();
  expect_restart_after_missed_generations();
}

TEST_F(DeadHost, RemovedHostInTheInventoryOfAPeerDoesNotDelayARestartOfAllMembers) {
  const std::vector<Member> removed_nodes = stop_host_with_three_nodes();
  for (const Member& member : list_members()) omit_from_inventory(member.name, removed_nodes);
  expect_restart_after_missed_generations();
}

TEST_F(DeadHost, ConfirmedCopiesRestartAfterMissedGenerationsWithoutTwoHosts) {
  stop_nodes({list_other_nodes().at(0), list_other_nodes().at(1)});
  expect_restart_after_missed_generations();
}

using DeadHostWithoutKeepers = WithoutKeepers<DeadHost>;

TEST_F(DeadHostWithoutKeepers, RestartAfterMissedGenerationsWaitsWhileTwoHostsMayHaveALaterOne) {
  const std::vector<Member> dead_nodes{list_other_nodes().at(0), list_other_nodes().at(1)};
  stop_nodes(dead_nodes);
  restart_after_missed_generations();
  cluster->simulator.run_for(1min);
  EXPECT_EQ(caller->run_task(access_volumes(false)), 0);
  start_node(dead_nodes.front());
  cluster->simulator.run_for(1min);
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(DeadHost, ResidualRecordReservesOnlyARegisteredName) {
  const auto move_volume_away = [&] {
    const MoveRequest request{.volume_name = "v0", .destination_name = list_other_nodes().front().name};
    configuration = caller->run_task(move_volume(get_transport(), request)).value().configuration;
    cluster->simulator.run_for(6min);
    configuration = caller->run_task(find_volume(get_transport(), "v0")).value().get_configuration();
  };
  move_volume_away();
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  stop_nodes(list_members());
  ASSERT_TRUE(create_first_volume());

  cluster->start_hosts();
  configuration = caller->run_task(find_volume(get_transport(), "v0")).value().get_configuration();
  move_volume_away();
  stop_nodes(list_members());
  EXPECT_FALSE(create_first_volume());
}

TEST_F(DeadHost, PlainDeletionFreesTheNameOfAnErasedVolume) {
  stop_nodes(list_members());
  for (const Member& member : list_members()) restart_with_disk(member, {});
  ASSERT_FALSE(create_first_volume());
  EXPECT_TRUE(caller->run_task(delete_user_volume(get_transport(), "v0", DeletionMode::plain, "test")));
  EXPECT_TRUE(caller->run_task(create_volume(get_transport(), {{"v0", VolumeKind::file}}, "test")));
}

TEST_F(DeadHost, DiskGetsTheNameOfAnErasedVolumeAfterItsDeletionAndAReset) {
  stop_nodes(list_members());
  for (const Member& member : list_members()) restart_with_disk(member, {});
  ASSERT_FALSE(create_first_volume());
  EXPECT_TRUE(caller->run_task(delete_user_volume(get_transport(), "v0", DeletionMode::plain, "test")));
  ASSERT_FALSE(create_first_volume());  // A TCP client of the erased disk could reconnect.
  EXPECT_TRUE(caller->run_task(reset_disk_clients(get_transport(), "v0")));
  EXPECT_TRUE(create_first_volume());
}

TEST_F(DeadHost, KeyVolumeCanBeDeletedOnlyOnceItIsLost) {
  const VolumeSpec spec{{"tenant_keys.acme", VolumeKind::bucket}};
  const std::string& name = spec.properties.name;
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  configuration = caller->run_task(find_volume(get_transport(), name)).value().get_configuration();
  ASSERT_FALSE(caller->run_task(delete_user_volume(get_transport(), name, DeletionMode::forced, "test")));

  retire_members({configuration.owner, configuration.mirror}, {.are_nodes_powered_off = true});

  EXPECT_TRUE(caller->run_task(delete_user_volume(get_transport(), name, DeletionMode::forced, "test")));
  EXPECT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
}

}  // namespace
}  // namespace fhv
