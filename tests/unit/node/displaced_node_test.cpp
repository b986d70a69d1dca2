// A displaced node takes its role back, or else its displacement ends.

#include "fleet/maintenance.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

class DisplacedNode : public VolumeFixture {
 protected:
  // Returns false unless the command succeeds within five minutes.
  bool run_maintenance(const std::string& name, bool is_enabled) {
    bool has_succeeded = false;
    const auto command = cluster->create_caller("command");
    command->spawn([](Task<Status> task, bool& result) -> Task<> {
      result = (co_await task).has_value();
    }(set_maintenance(command->get_transport(), get_entries(name), is_enabled), has_succeeded));
    cluster->simulator.run_until([&] { return has_succeeded; }, 5min);
    return has_succeeded;
  }

  void restart_without_free_space(const std::string& name) {
    SimulatedHost& host = cluster->get_host(name);
    stop_node(name);
    host.store_options.capacity_bytes = host.get_image().get_copy(volume_id).state.allocated_bytes + kKiB;
    start_node(name);
  }

  // Leaves n0 without its copy, and displaced by a record whose owner n1 has given its role away and is stopped.
  void replace_owner_while_node_is_slow() {
    set_node_intent("n2", {.is_cordoned = true});
    set_node_intent("n0", {.slow_cause = SlowCause::disk});
    run_for(1min);
    ASSERT_EQ(cluster->get_host("n0").get_image().get_copy(volume_id).state.get_last_sequence(), 0);
    move_copy("n1", get_configuration().mirror.name == "n4" ? "n5" : "n4");
    stop_node("n1");
    ASSERT_LT(get_stored_generation("n0"), get_configuration().generation);
  }

  void expect_current_record_after_recovery() {
    set_node_intent("n0", {.slow_cause = SlowCause::none});
    run_for(1min);
    EXPECT_EQ(get_stored_generation("n0"), get_configuration().generation);
    expect_redundant_data();
  }

  Generation get_stored_generation(const std::string& name) {
    return caller->call_node(name, LocateRequest{.volume = volume_id}).value().configuration.generation;
  }
};

TEST_F(DisplacedNode, RegainsItsRoleAfterAnotherMoveIsAborted) {
  ASSERT_TRUE(send_verb({.verb = "seed", .node_name = "n3"}));
  stop_node("n1");
  ASSERT_TRUE(write_data());
  start_node("n1");
  run_for(3s);
  ASSERT_TRUE(send_verb({.verb = "abort", .node_name = "n0"}));
  run_for(10s);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(DisplacedNode, RegainsItsRoleWithoutFreeSpace) {
  ASSERT_TRUE(run_maintenance("n0", true));
  restart_without_free_space("n0");
  EXPECT_TRUE(run_maintenance("n0", false));
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(DisplacedNode, IsReplacedIfTheChangesDoNotFit) {
  ASSERT_TRUE(run_maintenance("n0", true));
  restart_without_free_space("n0");
  data_size *= 4;
  ASSERT_TRUE(write_data());
  EXPECT_TRUE(run_maintenance("n0", false));
  EXPECT_EQ(format_members(), "n1 n2 n0");
  EXPECT_FALSE(get_view().move);
  expect_redundant_data();
}

TEST_F(DisplacedNode, RegainsItsRoleAlthoughTheReturnOfAnEarlierDisplacementHasFailed) {
  ASSERT_TRUE(run_maintenance("n0", true));
  MemoryStore& store = cluster->get_host("n0").get_store();
  store.set_full(true);
  data_size *= 4;
  ASSERT_TRUE(write_data());
  // The failover of n2 makes n0 a copy before it can end its displacement.
  filter.is_rejected = [](const ReceivedCall& call) {
    return call.method == std::to_underlying(Method::verb) &&
           decode<VerbRequest>(call.body).value().verb == Verb::end_displacement;
  };
  set_node_intent("n0", {.is_in_maintenance = false});
  run_for(1min);
  ASSERT_EQ(format_members(), "n1 n2 n0");
  store.set_full(false);
  run_for(30min);
  set_node_intent("n2", {.is_cordoned = true});
  stop_node("n2");
  ASSERT_TRUE(write_data());
  run_for(2min);
  ASSERT_EQ(format_members(), "n1 n0 n2");
  filter.is_rejected = nullptr;
  start_node("n2");
  run_for(1min);
  ASSERT_FALSE(get_configuration().displacement);
  ASSERT_TRUE(run_maintenance("n0", true));
  EXPECT_TRUE(run_maintenance("n0", false));
  EXPECT_EQ(get_configuration().mirror.name, "n0");
}

TEST_F(DisplacedNode, EndOfMaintenanceWaitsForANodeThatASpareReplaced) {
  set_node_intent("n2", {.is_cordoned = true});
  ASSERT_TRUE(run_maintenance("n0", true));
  ASSERT_TRUE(write_data());
  cluster->network.set_link_rate("n0", kDataSize);
  EXPECT_TRUE(run_maintenance("n0", false));
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(DisplacedNode, StopsWaitingForAFormerOwnerThatIsDown) {
  ASSERT_NO_FATAL_FAILURE(replace_owner_while_node_is_slow());
  expect_current_record_after_recovery();
}

TEST_F(DisplacedNode, StopsWaitingForAFormerOwnerWithANewDisk) {
  ASSERT_NO_FATAL_FAILURE(replace_owner_while_node_is_slow());
  cluster->get_host("n1").replace_disk({});
  start_node("n1");
  expect_current_record_after_recovery();
}

TEST_F(DisplacedNode, DrainOfANodeThatASpareReplacedStartsTheBackfill) {
  set_node_intent("n2", {.is_cordoned = true});
  ASSERT_TRUE(run_maintenance("n0", true));
  filter.is_rejected = [](const ReceivedCall& call) { return call.client_name == "n0"; };
  set_node_intent("n0", {.is_draining = true});
  const auto orchestrator = start_orchestrator("orchestrator");
  run_for(30s);
  expect_redundant_data();
}

TEST_F(DisplacedNode, DisplacementOfACordonedNodeEndsWithTheBackfill) {
  set_node_intent("n0", {.is_cordoned = true});
  stop_node("n0");
  data_size = 4 * kKiB;  // A write of all data would leave nothing to backfill.
  ASSERT_TRUE(write_data());
  data_size = kDataSize;
  ASSERT_TRUE(has_expected_data());
  cluster->network.set_link_rate("n2", kDataSize / 40);
  start_node("n0");
  run_for(30s);
  EXPECT_TRUE(get_configuration().displacement);
  run_for(1min);
  EXPECT_FALSE(get_configuration().displacement);
  expect_redundant_data();
}

TEST_F(DisplacedNode, EndOfTheMaintenanceOfACordonedNodeStartsTheBackfill) {
  set_node_intent("n0", {.is_cordoned = true});
  ASSERT_TRUE(run_maintenance("n0", true));
  run_for(30s);
  ASSERT_TRUE(get_configuration().displacement);
  ASSERT_TRUE(run_maintenance("n0", false));
  run_for(15s);
  EXPECT_TRUE(is_redundant(get_view()));
  expect_redundant_data();
}

TEST_F(DisplacedNode, RegainsItsRoleAlthoughAnEarlierOneNeverReturned) {
  set_node_intent("n2", {.is_cordoned = true});
  stop_node("n0");
  ASSERT_TRUE(write_data());
  run_for(2min);
  const std::string expected_members = format_members();
  stop_node("n1");
  ASSERT_TRUE(write_data());
  start_node("n1");
  run_for(10s);
  EXPECT_EQ(format_members(), expected_members);
}

TEST_F(DisplacedNode, DisplacementOutlastsTheBackfillAndTheWitnessRoleDuringAMove) {
  start_slow_move();
  stop_node("n0");
  ASSERT_TRUE(has_expected_data());
  run_for(3s);
  const VolumeView view = get_view();
  ASSERT_TRUE(view.move && view.complete_copies.size() == 2);
  const VerbRequest request{.target = get_owner_target(view.configuration),
                            .verb = Verb::replace_witness,
                            .node_name = "n4",
                            .allows_return = true};
  ASSERT_TRUE(caller->call_node("n1", request));
  EXPECT_TRUE(get_configuration().displacement);
}

// n0 and n5 share a host.
class DisplacedNodeOnSharedHost : public DisplacedNode {
 protected:
  void SetUp() override { start_volume({.node_count = 6, .rack_count = 5, .machine_count = 5}); }
};

TEST_F(DisplacedNodeOnSharedHost, IsReplacedIfTheOwnerIsOnItsHost) {
  set_node_intent("n2", {.is_cordoned = true});
  ASSERT_TRUE(run_maintenance("n0", true));
  move_copy("n1", "n5");
  EXPECT_TRUE(run_maintenance("n0", false));
  run_for(10s);
  EXPECT_FALSE(get_configuration().displacement);
  expect_redundant_data();
}

}  // namespace
}  // namespace fhv
