// A verb that conflicts with another one is refused, and has no effect (R5).

#include "volume_fixture.h"

namespace fhv {
namespace {

using ConflictingVerbs = VolumeFixture;

TEST_F(ConflictingVerbs, AttachIsRefusedDuringAnOfflineMove) {
  start_slow_move(true);
  EXPECT_EQ(get_error_code(send_verb({.verb = "attach", .node_name = "n0"})), ErrorCode::busy);
  EXPECT_EQ(get_view().state, VolumeState::detached);
}

TEST_F(ConflictingVerbs, AttachIsRefusedDuringTheOfflineMoveOfADetachedVolume) {
  ASSERT_TRUE(send_verb({.verb = "detach", .node_name = "n0"}));
  start_slow_move(true);
  EXPECT_EQ(get_error_code(send_verb({.verb = "attach", .node_name = "n0"})), ErrorCode::busy);
}

TEST_F(ConflictingVerbs, OnlyAnAbortEndsAnOfflineMoveThatARestartedOwnerAwaits) {
  start_slow_move(true);
  stop_node("n3");
  stop_node("n0");
  start_node("n0");
  const Generation generation = get_configuration().generation;
  EXPECT_FALSE(send_verb({.verb = "seed", .node_name = "n4"}));
  run_for(1s);
  ASSERT_EQ(get_configuration().generation, generation);
  EXPECT_FALSE(send_verb({.verb = "attach", .node_name = "n0"}));
  EXPECT_FALSE(send_verb({.verb = "handoff", .node_name = "n0", .destination_name = "n1"}));
  EXPECT_EQ(get_view().state, VolumeState::detached);
  EXPECT_TRUE(send_verb({.verb = "abort", .node_name = "n0"}));
  EXPECT_EQ(get_view().state, VolumeState::attached);
}

TEST_F(ConflictingVerbs, SeedThatReplacesAnAbandonedOfflineMoveSucceeds) {
  start_slow_move(true);
  stop_node("n3");
  run_for(2min);
  EXPECT_TRUE(send_verb({.verb = "seed", .node_name = "n4"}));
  run_for(5s);
  EXPECT_EQ(get_view().state, VolumeState::attached);
  EXPECT_TRUE(send_verb({.verb = "handoff", .node_name = "n0"}));
}

TEST_F(ConflictingVerbs, RepeatedHandoffDoesNotSwapTheRoles) {
  ASSERT_TRUE(send_verb({.verb = "seed", .node_name = "n3", .source_name = "n1", .move_id = "first"}));
  run_for(1s);
  const RawVerb handoff{.verb = "handoff", .node_name = "n0", .destination_name = "n3", .move_id = "first"};
  ASSERT_TRUE(send_verb(handoff));
  EXPECT_EQ(get_error_code(send_verb(handoff)), ErrorCode::wrong_state);
  EXPECT_EQ(format_members(), "n0 n3 n2");
}

TEST_F(ConflictingVerbs, OneOfTwoContradictoryFailoversSucceeds) {
  const auto send_failovers = [](Transport& transport, Configuration current) -> Task<int> {
    std::vector<Task<Result<VolumeStatus>>> calls;
    for (const Member& copy : {current.owner, current.mirror}) {
      const VerbRequest request{.target = {current.volume, copy.id, current.generation}, .verb = Verb::failover};
      calls.push_back(transport.call(copy.name, request));
    }
    int success_count = 0;
    for (Task<Result<VolumeStatus>>& call : calls) success_count += co_await call ? 1 : 0;
    co_return success_count;
  };
  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(caller->run_task(send_failovers(get_transport(), get_configuration())), 1) << "round " << round;
    run_for(10s);
  }
}

}  // namespace
}  // namespace fhv
