// Drains, repairs and rebalances end, or say why they cannot, whatever happens to their nodes.

#include "fleet/maintenance.h"
#include "orchestrator/drain_control.h"
#include "orchestrator/draining_peers.h"
#include "orchestrator/planners.h"
#include "orchestrator/summary.h"
#include "simulated_fleet.h"
#include "support/fake_fleet.h"

namespace fhv {
namespace {

class StalledOperation : public SimulatedFleet {
 protected:
  // Creates volumes with the owner n0 and the mirror n1.
  void add_pinned_volumes(std::size_t volume_count) {
    for (std::size_t index = 0; index < volume_count; ++index) {
      VolumeSpec& spec = specs.emplace_back(make_spec(fmt::format("v{}", index)));
      spec.owner_name = "n0";
      spec.mirror_name = "n1";
    }
    for (const Status& status : caller->run_task(create_volumes(get_transport(), specs, "test"))) ASSERT_TRUE(status);
    ASSERT_EQ(caller->run_task(access_volumes(true)), volume_count);
  }

  Future<Status> start_operation(Task<Status> task) {
    const Future<Status> result;
    caller->spawn([](Task<Status> started, Future<Status> future) -> Task<> { future.set_value(co_await started); }(
                                                                      std::move(task), result));
    return result;
  }

  // Returns the error message, or an empty string.
  std::string wait_for_result(const Future<Status>& result, Duration timeout) {
    if (!cluster->simulator.run_until([&] { return result.is_ready(); }, timeout)) return "timeout";
    return result.get_value() ? "" : result.get_value().error().message;
  }
};

TEST_F(StalledOperation, CancellationEndsADrainWhoseIntentWasNeverConfirmed) {
  start_cluster(6, 6, 0);
  add_pinned_volumes(1);
  cluster->get_host("n0").get_store().set_stalled(true);
  const Future<Status> drain = start_operation(drain_nodes(get_transport(), get_rack("r0"), kKiB, {}));
  cluster->simulator.run_for(6600ms);
  cluster->get_host("n0").get_store().set_stalled(false);
  cluster->simulator.run_for(5s);
  ASSERT_FALSE(drain.is_ready());
  EXPECT_TRUE(caller->run_task(cancel_drain(get_transport(), get_rack("r0"))));
  EXPECT_EQ(wait_for_result(drain, 5s), "the drain of node 'n0' was cancelled");
  EXPECT_FALSE(scan().nodes.get_status("n0")->intent.is_draining);
}

TEST_F(StalledOperation, ChangeOfADrainThatReachesSomeNodesIsNoRefusal) {
  start_cluster(8, 4, 0);
  caller->run_task(set_intent(get_transport(), get_rack("r0"), {.is_cordoned = true, .is_draining = true}));
  cluster->get_host("n4").crash(false);
  EXPECT_EQ(caller->run_task(change_drain_settings(get_transport(), get_rack("r0"), "r0", true, {})).error().code,
            ErrorCode::unknown);
  EXPECT_TRUE(scan().nodes.get_status("n0")->intent.is_drain_paused);
  EXPECT_EQ(caller->run_task(cancel_existing_drain(get_transport(), get_rack("r0"), "r0")).error().code,
            ErrorCode::unknown);
  EXPECT_FALSE(scan().nodes.get_status("n0")->intent.is_draining);
}

TEST_F(StalledOperation, OrchestratorFinishesTheDrainThatPeersStoreAndForgetsItForAnEnabledDisk) {
  start_cluster(6, 6, 0);
  add_pinned_volumes(1);
  cluster->get_host("n0").crash(false);
  const NodeTable nodes = scan().nodes;
  caller->spawn(add_draining_peers(get_transport(), nodes, {"n0"}));
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(20s);
  expect_drained("r0");
  cluster->get_host("n0").replace_disk({});
  cluster->get_host("n0").start();
  cluster->simulator.run_for(5s);
  ASSERT_TRUE(caller->run_task(enable_new_disks(get_transport(), {"n0"})));
  cluster->get_host("n0").crash(false);
  EXPECT_TRUE(list_draining_peers(scan().nodes).empty());
}

TEST_F(StalledOperation, NodeThatRestartsRepeatedlyDelaysNoOtherRepairForLong) {
  start_cluster(7, 7, 0);
  caller->run_task(set_intent(get_transport(), get_rack("r6"), {.is_cordoned = true}));
  add_pinned_volumes(1);
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(20s);
  cluster->get_host("n0").crash(false);
  for (int restart_count = 0; restart_count < 25; ++restart_count) {
    cluster->get_host("n6").crash(false);
    cluster->simulator.run_for(1500ms);
    cluster->get_host("n6").start();
    cluster->simulator.run_for(2500ms);
  }
  expect_drained("r0");
}

TEST_F(StalledOperation, DrainReplansAMoveWhoseDestinationHasFilledUp) {
  data_size = 8 * kMiB;
  start_cluster(7, 7, 0);
  for (SimulatedHost& host : cluster->hosts) {
    host.crash(false);
    host.store_options.capacity_bytes = 36 * kMiB;
  }
  cluster->start_hosts();
  add_pinned_volumes(1);
  const Future<Status> drain = start_operation(drain_nodes(get_transport(), get_rack("r0"), kKiB, {}));
  cluster->simulator.run_for(1s);
  const std::string destination_name = scan().volumes.begin()->second.move.value().plan.destination_name;
  const std::vector<VolumeSpec> drained_specs = std::exchange(specs, {});
  for (int index = 0; index < 4; ++index) {
    VolumeSpec& spec = specs.emplace_back(make_spec(fmt::format("filler{}", index)));
    spec.owner_name = destination_name;
    spec.mirror_name = destination_name == "n6" ? "n5" : "n6";
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  }
  ASSERT_EQ(caller->run_task(access_volumes(true)), specs.size());
  specs.push_back(drained_specs.front());
  ASSERT_TRUE(caller->run_task(change_drain_settings(get_transport(), get_rack("r0"), "r0", false, 0)));
  ASSERT_EQ(wait_for_result(drain, 60s), "");
  expect_drained("r0");
}

class SlowDrain : public StalledOperation {
 protected:
  // Starts a drain whose one move is idle for minutes between its chunks. The witness is not its destination.
  void start_slow_drain(const std::string& rack) {
    data_size = 8 * kMiB;
    start_cluster(7, 7, 0);
    add_pinned_volumes(1);
    witness = select_nodes(get_transport(), "", {get_volume().configuration.witness.name}).value();
    caller->run_task(set_intent(get_transport(), witness, {.is_cordoned = true}));
    drain = start_operation(drain_nodes(get_transport(), get_rack(rack), 256, {}));
    cluster->simulator.run_for(2s);
    plan = get_volume().move.value().plan;
    caller->run_task(set_intent(get_transport(), witness, {.is_cordoned = false}));
  }

  VolumeView get_volume() { return scan().volumes.begin()->second; }

  void drop_large_packets(const std::string& name) {
    for (const char* peer : {"n0", "n1", "n2", "n3", "n4", "n5", "n6", "operator"}) {
      cluster->network.limit_message_size(peer, name, 1500);
      cluster->network.limit_message_size(name, peer, 1500);
    }
  }

  void finish_drain(const std::string& rack) {
    ASSERT_TRUE(caller->run_task(change_drain_settings(get_transport(), get_rack(rack), rack, false, 0)));
    ASSERT_EQ(wait_for_result(drain, 10min), "");
  }

  std::vector<NodeEntry> witness;
  Future<Status> drain;
  MovePlan plan;
};

TEST_F(SlowDrain, ReplansAMoveWhoseDestinationDropsLargePackets) {
  start_slow_drain("r0");
  drop_large_packets(plan.destination_name);
  finish_drain("r0");
  EXPECT_FALSE(has_copy_on(get_volume().configuration, plan.destination_name));
  expect_drained("r0");
}

TEST_F(SlowDrain, KeepsAnIdleMoveOnASlowLink) {
  start_slow_drain("r0");
  cluster->network.set_link_rate(plan.destination_name, 48 * kKiB);
  cluster->simulator.run_for(3min);
  EXPECT_EQ(get_volume().move.value().plan.id, plan.id);
}

TEST_F(SlowDrain, KeepsAnIdleMoveIfOnlyTheCommandDropsLargePackets) {
  start_slow_drain("r0");
  drop_large_packets("operator");
  cluster->simulator.run_for(3min);
  EXPECT_EQ(get_volume().move.value().plan.id, plan.id);
}

TEST_F(SlowDrain, PauseDoesNotDelayRedundancyAfterAMaintenanceOfTheSource) {
  start_slow_drain("r1");
  ASSERT_TRUE(caller->run_task(change_drain_settings(get_transport(), get_rack("r1"), "r1", true, {})));
  cluster->simulator.run_for(5s);
  ASSERT_TRUE(caller->run_task(set_maintenance(get_transport(), get_rack("r1"), true)));
  cluster->simulator.run_for(30s);
  EXPECT_EQ(get_volume().complete_copies.size(), 2);
  EXPECT_FALSE(has_copy_on(get_volume().configuration, "n1"));
  expect_redundant_data();
}

TEST_F(SlowDrain, MoveWaitsForADestinationThatStopsAsSoonAsItsMaintenanceHasBegun) {
  start_slow_drain("r0");
  cluster->simulator.run_for(5s);
  const std::vector<NodeEntry> destination = select_nodes(get_transport(), "", {plan.destination_name}).value();
  ASSERT_TRUE(caller->run_task(set_maintenance(get_transport(), destination, true)));
  cluster->get_host(plan.destination_name).crash(false);
  cluster->simulator.run_for(5min);
  const std::optional<MoveStatus> move = get_volume().move;
  EXPECT_TRUE(move && move->plan.id == plan.id);
}

TEST_F(SlowDrain, DrainOfTheWitnessNamesThePauseOfAnotherDrain) {
  start_slow_drain("r0");
  ASSERT_TRUE(caller->run_task(change_drain_settings(get_transport(), get_rack("r0"), "r0", true, {})));
  const FleetView view = scan();
  const PlanInput input{view, {witness.front().name}};
  Planner planner(input);
  std::set<VolumeId> tracked;
  plan_drain(planner, tracked);
  EXPECT_EQ(std::move(planner).finish().pending.at(0).cause, "the drain of n0 is paused");
}

TEST_F(StalledOperation, RebalanceEndsAfterTheOwnerOfIdleVolumesHasDied) {
  start_cluster(6, 6, 0);
  add_pinned_volumes(4);
  cluster->simulator.run_for(20s);
  const Future<Status> rebalance = start_operation(rebalance_fleet(get_transport(), 64 * kKiB, {}));
  cluster->simulator.run_for(1s);
  cluster->get_host("n0").crash(false);
  EXPECT_NE(wait_for_result(rebalance, 55s), "timeout");
  EXPECT_EQ(caller->run_task(access_volumes(false)), specs.size());
}

TEST_F(StalledOperation, RebalanceIsCancelledAfterTheOwnerOfIdleVolumesHasDied) {
  start_cluster(6, 6, 0);
  add_pinned_volumes(4);
  cluster->simulator.run_for(20s);
  std::ignore = start_operation(rebalance_fleet(get_transport(), kKiB, {}));
  cluster->simulator.run_for(1s);
  caller->cancel_tasks();
  cluster->get_host("n0").crash(false);
  EXPECT_TRUE(caller->run_task(cancel_rebalance(get_transport())));
  for (const auto& [id, volume] : scan().volumes) EXPECT_FALSE(volume.move);
}

TEST_F(StalledOperation, RebalanceFailsIfBothCopiesOfItsVolumesHaveDied) {
  start_cluster(6, 6, 0);
  add_pinned_volumes(4);
  const Future<Status> rebalance = start_operation(rebalance_fleet(get_transport(), kKiB, {}));
  cluster->simulator.run_for(1s);
  for (const char* name : {"n0", "n1"}) cluster->get_host(name).crash(false);
  const std::string message = wait_for_result(rebalance, 90s);
  EXPECT_TRUE(message.contains("its state is unknown without n0, n1")) << message;
}

TEST_F(StalledOperation, DrainSendsNoMoreSeedsThanADestinationAccepts) {
  data_size = 128 * kKiB;
  start_cluster(4, 4, 0);
  add_pinned_volumes(600);
  std::size_t seed_count = 0;
  cluster->network.set_call_observer([&](const ReceivedCall& call) {
    seed_count += call.method == std::to_underlying(Method::seed) ? 1 : 0;
    return ReplyObserver();
  });
  EXPECT_TRUE(caller->run_task(drain_nodes(get_transport(), get_rack("r0"), 2 * kMiB, {})));
  cluster->network.set_call_observer({});
  EXPECT_EQ(seed_count, specs.size());
}

TEST(FleetSummary, HandoffIsNoRiskAndHidesNone) {
  FakeFleet fleet(4, 4);
  const Configuration configuration = fleet.add_volume(0, 1, 2);
  fleet.get_record(0, configuration).state = LocalState::moving;
  fleet.get_record(2, configuration).state = LocalState::recovering;
  const auto count_risks = [&] { return summarize_fleet(fleet.scan()).volumes_at_risk.size(); };
  EXPECT_EQ(count_risks(), 0);
  fleet.get_record(1, configuration).is_complete = false;
  EXPECT_EQ(count_risks(), 1);
  fleet.get_record(1, configuration).is_complete = true;
  fleet.nodes[2].is_unresponsive = true;
  EXPECT_EQ(count_risks(), 1);
}

}  // namespace
}  // namespace fhv
