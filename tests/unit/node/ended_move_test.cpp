// A move that has ended never resumes, and no move commits on a cordoned destination.

#include "volume_fixture.h"

namespace fhv {
namespace {

class EndedMove : public VolumeFixture {
 protected:
  void abort_move_to_stopped_node() {
    start_slow_move();
    stop_node("n3");
    ASSERT_TRUE(send_verb({.verb = "abort", .node_name = "n0"}));
  }

  void expect_no_copy_on_destination() {
    run_for(2min);
    EXPECT_FALSE(has_copy_on(get_configuration(), "n3"));
    EXPECT_EQ(scan().nodes.get_status("n3")->incoming_move_count, 0);
    EXPECT_FALSE(get_view().move);
    EXPECT_TRUE(has_expected_data());
  }

  void expect_delayed_rollback() {
    run_for(50s);
    EXPECT_EQ(get_view().state, VolumeState::detached);
    run_for(70s);
    EXPECT_EQ(get_view().state, VolumeState::attached);
  }

  void fail_over_from_owner() {
    stop_node("n0");
    ASSERT_TRUE(write_data());
  }
};

TEST_F(EndedMove, AbortSurvivesAFailover) {
  abort_move_to_stopped_node();
  fail_over_from_owner();
  start_node("n3");
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, AbortThatTheMirrorDoesNotStoreSurvivesAFailover) {
  filter.is_rejected = [](const ReceivedCall& call) {
    return call.server_name == "n1" && call.method == std::to_underlying(Method::exchange);
  };
  abort_move_to_stopped_node();
  filter.is_rejected = nullptr;
  fail_over_from_owner();
  start_node("n3");
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, AbortOutlastsTheListOfEndedMoves) {
  abort_move_to_stopped_node();
  for (std::size_t index = 0; index < kHistoryLimit; ++index) {
    move_copy("n0", "n4");
    move_copy("n4", "n0");
  }
  start_node("n3");
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, AbortOutlastsManyLaterAborts) {
  abort_move_to_stopped_node();
  for (std::size_t index = 0; index < kHistoryLimit + 8; ++index) {
    ASSERT_TRUE(send_verb({.verb = "seed", .node_name = "n4"}));
    ASSERT_TRUE(send_verb({.verb = "abort", .node_name = "n0"}));
  }
  start_node("n3");
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, NewOwnerAbortsAMoveWhoseDestinationIsStopped) {
  start_slow_move();
  stop_node("n3");
  fail_over_from_owner();
  EXPECT_TRUE(send_verb({.verb = "abort", .node_name = "n1", .move_id = "slow"}));
  start_node("n3");
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, IdOfAnUnfinishedMoveIsRefusedByEveryLaterOwner) {
  const RawVerb repeated_seed{.verb = "seed", .node_name = "n4", .move_id = "slow"};
  start_slow_move();
  stop_node("n3");
  stop_node("n0");
  start_node("n0");
  ASSERT_EQ(get_error_code(send_verb(repeated_seed)), ErrorCode::wrong_state);
  fail_over_from_owner();
  ASSERT_EQ(get_error_code(send_verb(repeated_seed)), ErrorCode::wrong_state);
  move_copy("n1", "n5");
  ASSERT_EQ(get_error_code(send_verb(repeated_seed)), ErrorCode::wrong_state);
  EXPECT_TRUE(send_verb({.verb = "seed", .node_name = "n4", .move_id = "other"}));
}

TEST_F(EndedMove, DestinationThatWasDrainedWhileDisconnectedGainsNoCopy) {
  start_slow_move();
  filter.is_rejected = [](const ReceivedCall& call) { return call.client_name == "n3" && call.server_name == "n0"; };
  stop_node("n0");
  start_node("n0");
  run_for(30s);
  set_node_intent("n3", {.is_cordoned = true, .is_draining = true});
  filter.is_rejected = nullptr;
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, CordonOfTheDestinationRollsAnOfflineMoveBack) {
  start_slow_move(true);
  set_node_intent("n3", {.is_cordoned = true});
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, MaintenanceOfTheDestinationPostponesTheHandoff) {
  start_slow_move();
  set_node_intent("n3", {.is_in_maintenance = true});
  run_for(2min);
  EXPECT_EQ(get_configuration().generation, 1);
  set_node_intent("n3", {.is_in_maintenance = false});
  run_for(10s);
  EXPECT_EQ(format_members(), "n0 n3 n2");
}

TEST_F(EndedMove, OwnerRollsBackAnOfflineMoveToADeadNode) {
  start_slow_move(true);
  stop_node("n3");
  expect_delayed_rollback();
  start_node("n3");
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, OwnerRollsBackAnOfflineMoveToANodeThatItCannotCall) {
  filter.is_rejected = [](const ReceivedCall& call) { return call.client_name == "n0" && call.server_name == "n3"; };
  start_slow_move(true);
  expect_delayed_rollback();
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, OwnerRollsBackAnOfflineMoveWhoseCallsFailDuringTheCopy) {
  start_slow_move(true);
  filter.is_rejected = [](const ReceivedCall& call) { return call.client_name == "n0" && call.server_name == "n3"; };
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, OwnerRollsBackAnOfflineMoveToAFullDisk) {
  start_slow_move(true);
  cluster->get_host("n3").get_store().set_full(true);
  expect_delayed_rollback();
  expect_no_copy_on_destination();
}

TEST_F(EndedMove, OfflineMoveOutlastsAPause) {
  set_node_intent("n1", {.is_drain_paused = true});
  start_slow_move(true);
  run_for(5min);
  EXPECT_EQ(get_view().state, VolumeState::detached);
  set_node_intent("n1", {.is_drain_paused = false});
  run_for(1min);
  EXPECT_EQ(format_members(), "n0 n3 n2");
}

}  // namespace
}  // namespace fhv
