// A node that was stopped during its drain gets no role after its return.

#include "orchestrator/draining_peers.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

// The drained node is n3.
class DrainedDestination : public VolumeFixture {
 protected:
  void drain_stopped_node() {
    ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), get_entries("n3"), {}, {})));
    start_node("n3");
    run_for(1min);
  }

  void store_drain(const std::string& holder_name, std::uint64_t version, PeerDrain::State state) {
    set_node_intent(holder_name, {.draining_peers = {{"n3", version, state}}});
  }

  // The owner and n3 miss the drain.
  void store_missed_drain() {
    for (const char* name : {"n1", "n2", "n4", "n5"}) store_drain(name, 1, PeerDrain::State::requested);
  }

  void restart_after_missed_drain(const std::string& restarted_name) {
    store_missed_drain();
    stop_node(restarted_name);
    start_node(restarted_name);
    run_for(1min);
  }

  // A cordoned witness becomes the mirror only if there is no spare.
  void expect_failover_to(const std::string& expected_members) {
    ASSERT_EQ(format_members(), "n0 n1 n2");
    for (const char* name : {"n2", "n4", "n5"}) set_node_intent(name, {.is_cordoned = true});
    stop_node("n1");
    ASSERT_TRUE(write_data());
    EXPECT_EQ(format_members(), expected_members);
  }

  void expect_failover_to_witness() { expect_failover_to("n0 n2 n1"); }

  void drain_while_frozen_with_owner() {
    for (const char* name : {"n0", "n3"}) cluster->get_host(name).get_process().freeze(false);
    ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), get_entries("n3"), {}, {})));
    filter.is_rejected = [](const ReceivedCall& call) { return call.client_name == "operator"; };
    for (const char* name : {"n0", "n3"}) cluster->get_host(name).get_process().resume();
    run_for(1min);
    filter.is_rejected = nullptr;
  }
};

TEST_F(DrainedDestination, OwnerRefusesASeed) {
  stop_node("n3");
  drain_stopped_node();
  EXPECT_FALSE(send_verb({.verb = "seed", .node_name = "n3"}));
  EXPECT_EQ(scan().nodes.get_status("n3")->incoming_move_count, 0);
}

TEST_F(DrainedDestination, OwnerRefusesItAsWitness) {
  stop_node("n3");
  drain_stopped_node();
  const VerbRequest request{
      .target = get_owner_target(get_configuration()), .verb = Verb::replace_witness, .node_name = "n3"};
  EXPECT_EQ(get_error_code(caller->call_node("n0", request)), ErrorCode::wrong_state);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(DrainedDestination, MoveThatTheOwnerHasForgottenDoesNotResume) {
  start_slow_move();
  stop_node("n3");
  stop_node("n0");
  start_node("n0");
  run_for(30s);
  drain_stopped_node();
  EXPECT_FALSE(has_copy_on(get_configuration(), "n3"));
  EXPECT_EQ(scan().nodes.get_status("n3")->incoming_move_count, 0);
}

TEST_F(DrainedDestination, CommandRefusesAMoveIfTheOwnerHasMissedTheDrain) {
  store_missed_drain();
  EXPECT_FALSE(caller->run_task(move_volume(get_transport(), {"v0", "n3"})));
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(DrainedDestination, FailoverSkipsItAfterTheOwnerHasRestarted) {
  restart_after_missed_drain("n0");
  expect_failover_to_witness();
}

TEST_F(DrainedDestination, FailoverSkipsItAfterItHasRestarted) {
  restart_after_missed_drain("n3");
  expect_failover_to_witness();
}

TEST_F(DrainedDestination, FailoverSkipsItIfNeitherHasRestarted) {
  store_missed_drain();
  expect_failover_to_witness();
}

TEST_F(DrainedDestination, FailoverUsesItIfTheOwnerStoresALaterCancellation) {
  store_missed_drain();
  store_drain("n0", 2, PeerDrain::State::cancelled);
  expect_failover_to("n0 n3 n2");
}

TEST_F(DrainedDestination, FailoverUsesItIfItStoresALaterCancellation) {
  store_missed_drain();
  store_drain("n3", 2, PeerDrain::State::cancelled);
  expect_failover_to("n0 n3 n2");
}

TEST_F(DrainedDestination, PlannedFailoverIsRefusedIfItIsTheOnlySpare) {
  store_missed_drain();
  for (const char* name : {"n2", "n4", "n5"}) set_node_intent(name, {.is_cordoned = true});
  const VerbRequest request{
      .target = get_owner_target(get_configuration()), .verb = Verb::failover, .is_planned = true};
  EXPECT_EQ(get_error_code(caller->call_node("n0", request)), ErrorCode::wrong_state);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(DrainedDestination, MoveEndsIfItsOwnerHasMissedTheDrain) {
  start_slow_move();
  drain_while_frozen_with_owner();
  EXPECT_EQ(format_members(), "n0 n1 n2");
  EXPECT_EQ(scan().nodes.get_status("n3")->incoming_move_count, 0);
}

TEST_F(DrainedDestination, MoveKeepsItsWitnessIfTheOwnerHasMissedTheDrainOfTheNewOne) {
  const Configuration configuration = get_configuration();
  const MovePlan plan{.id = MoveId{1},
                      .source = configuration.mirror.id,
                      .source_name = configuration.mirror.name,
                      .destination_name = "n4",
                      .new_witness_name = "n3",
                      .hands_off_when_ready = true,
                      .rate_limit = kDataSize / 16};
  const Target target{volume_id, get_node("n4").id, configuration.generation};
  ASSERT_TRUE(caller->call_node("n4", SeedRequest{target, plan, configuration.owner}));
  store_missed_drain();
  run_for(1min);
  EXPECT_EQ(format_members(), "n0 n4 n2");
}

TEST_F(DrainedDestination, OwnerThatHasMissedTheDrainRefusesItAsWitness) {
  store_missed_drain();
  const VerbRequest request{
      .target = get_owner_target(get_configuration()), .verb = Verb::replace_witness, .node_name = "n3"};
  EXPECT_EQ(get_error_code(caller->call_node("n0", request)), ErrorCode::wrong_state);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(DrainedDestination, DrainWithoutNodeIdsEndsOnlyWithANewDisk) {
  restart_after_missed_drain("n3");
  EXPECT_FALSE(is_schedulable(*scan().nodes.find_node("n3")));
  stop_node("n3");
  cluster->get_host("n3").replace_disk({});
  start_node("n3");
  const auto orchestrator = start_orchestrator("orchestrator");
  run_for(1min);
  EXPECT_TRUE(scan().nodes.find_node("n3")->awaits_rebalance);
  ASSERT_TRUE(caller->run_task(enable_new_disks(get_transport(), {"n3"})));
  EXPECT_TRUE(is_schedulable(*scan().nodes.find_node("n3")));
}

TEST_F(DrainedDestination, OwnerThatHasMissedTheCancellationAcceptsAMove) {
  store_drain("n0", 1, PeerDrain::State::requested);
  store_drain("n3", 2, PeerDrain::State::cancelled);
  move_copy("n1", "n3");
  EXPECT_EQ(format_members(), "n0 n3 n2");
}

}  // namespace
}  // namespace fhv
