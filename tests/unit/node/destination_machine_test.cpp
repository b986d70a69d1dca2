#include "node/moves/destination_machine.h"

#include <gtest/gtest.h>

#include "replication/transfer/engine.h"

namespace fhv {
namespace {

using BacklogAction = DestinationMachine::BacklogAction;
using Step = DestinationMachine::Step;
using StreamState = DestinationMachine::StreamState;

const Address kEnd{.space = Address::Space::end};

CopyState make_copy_with_gap(std::uint64_t after, std::uint64_t through) {
  return {.applied = Sequence{through}, .gaps = {{.after = Sequence{after}, .through = Sequence{through}}}};
}

DestinationMachine make_live_machine(const CopyState& copy, Sequence retained_sequence = {}) {
  DestinationMachine machine;
  machine.begin_move(retained_sequence);
  machine.handle_stream_start(copy);
  return machine;
}

// Begins a sync of `byte_count` bytes that were forwarded to a complete copy.
void begin_sync(DestinationMachine& machine, std::size_t byte_count) {
  ASSERT_FALSE(machine.count_forwarded_bytes(byte_count, {}, {}));
  ASSERT_TRUE(machine.is_sync_due());
  ASSERT_EQ(machine.begin_sync(), byte_count);
}

TEST(DestinationMachine, IsReadyOnlyWithALiveStreamNoGapAndAFinishedComparison) {
  DestinationMachine machine = make_live_machine(make_copy_with_gap(0, 9));
  EXPECT_FALSE(machine.is_ready({}));
  machine.advance_comparison(kEnd);
  EXPECT_TRUE(machine.is_ready({}));
  EXPECT_FALSE(machine.is_ready(make_copy_with_gap(9, 12)));
  machine.drop_stream();
  EXPECT_FALSE(machine.is_ready({}));
}

TEST(DestinationMachine, ForgetsTheComparisonOnlyOfAnEmptiedCopyOrAnEarlierMove) {
  DestinationMachine machine = make_live_machine({});
  machine.advance_comparison(kEnd);
  machine.handle_stream_start(make_copy_with_gap(9, 12));
  EXPECT_TRUE(machine.is_compared());
  machine.handle_stream_start(make_copy_with_gap(0, 12));
  EXPECT_FALSE(machine.is_compared());
  machine.advance_comparison(kEnd);
  machine.begin_move({});
  EXPECT_FALSE(machine.is_compared());
}

TEST(DestinationMachine, SuspendsABusyVolumesStreamOnceAndThenComparesOnlyTheNewData) {
  const CopyState copy = make_copy_with_gap(0, 9);
  TransferJob job{.total_bytes = 64 * kMiB};
  DestinationMachine machine = make_live_machine(copy);
  EXPECT_FALSE(machine.count_forwarded_bytes(kMiB, job, copy));
  EXPECT_TRUE(machine.count_forwarded_bytes(1, job, copy));
  EXPECT_EQ(machine.get_stream_action(), StreamAction::suspend);

  machine.advance_comparison(kEnd);
  machine.request_restart(copy);
  EXPECT_EQ(machine.get_stream_action(), StreamAction::restart);
  EXPECT_FALSE(machine.is_compared());

  job.is_catching_up = true;
  const CopyState later_copy = make_copy_with_gap(9, 20);
  machine.handle_stream_start(later_copy);
  EXPECT_FALSE(machine.count_forwarded_bytes(64 * kMiB, job, later_copy));
  EXPECT_EQ(machine.get_stream_action(), StreamAction::keep);
  EXPECT_EQ(machine.select_compared_data().after, Sequence{9});
}

TEST(DestinationMachine, FollowsTheOldStreamIfTheOwnerHasIgnoredTheSuspension) {
  DestinationMachine machine = make_live_machine({});
  machine.request_restart({});
  EXPECT_FALSE(machine.handle_subscription_reply(StreamAction::suspend, /*has_new_stream=*/false));
  EXPECT_FALSE(machine.handle_subscription_reply(StreamAction::restart, /*has_new_stream=*/true));
  EXPECT_EQ(machine.get_stream_state(), StreamState::restarting);
  EXPECT_TRUE(machine.handle_subscription_reply(StreamAction::restart, /*has_new_stream=*/false));
  EXPECT_EQ(machine.get_stream_state(), StreamState::live);
}

TEST(DestinationMachine, ReadsBackWhateverAReturningNodeReceives) {
  DestinationMachine machine = make_live_machine(make_copy_with_gap(7, 9), Sequence{5});
  EXPECT_EQ(machine.select_compared_data().after, Sequence{5});
  machine.handle_stream_start(make_copy_with_gap(3, 9));
  EXPECT_EQ(machine.select_compared_data().after, Sequence{3});
  // The copy now holds later data, which no comparison has read.
  machine.begin_move(Sequence{9});
  EXPECT_EQ(machine.select_compared_data().after, Sequence{3});
  machine.finish_seed();
  machine.begin_move(Sequence{9});
  EXPECT_EQ(machine.select_compared_data().after, Sequence{9});
}

TEST(DestinationMachine, RestartsADifferingSeedOncePerMove) {
  DestinationMachine machine = make_live_machine({});
  EXPECT_TRUE(machine.handle_difference());
  EXPECT_EQ(machine.get_stream_action(), StreamAction::restart);
  machine.handle_stream_start({});
  EXPECT_FALSE(machine.handle_difference());
  EXPECT_EQ(machine.get_stream_state(), StreamState::live);
  machine.begin_move({});
  EXPECT_TRUE(machine.handle_difference());
}

TEST(DestinationMachine, DelaysWritersThatOutpaceAHealthyDisk) {
  DestinationMachine machine = make_live_machine({});
  begin_sync(machine, 8 * kMiB);
  EXPECT_EQ(machine.handle_backlog(10ms), BacklogAction::acknowledge);
  begin_sync(machine, kMiB);
  EXPECT_EQ(machine.handle_backlog(10ms), BacklogAction::delay_reply);
  machine.end_sync(8 * kMiB);
  EXPECT_EQ(machine.handle_backlog(10ms), BacklogAction::acknowledge);
}

TEST(DestinationMachine, SuspendsTheStreamOfASlowDiskThreeTimes) {
  DestinationMachine machine = make_live_machine({});
  begin_sync(machine, kMiB);
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(machine.handle_backlog(1s), BacklogAction::suspend_stream);
    EXPECT_EQ(machine.handle_backlog(1s), BacklogAction::acknowledge);
    machine.handle_stream_start({});
  }
  EXPECT_EQ(machine.handle_backlog(1s), BacklogAction::delay_reply);
  EXPECT_EQ(machine.get_stream_state(), StreamState::live);
}

TEST(DestinationMachine, ChoosesTheStepAfterASubscription) {
  struct TestCase {
    const char* name;
    MovePlan plan;
    MovePhase reported_phase = MovePhase::ready;
    NodeIntent intent;
    bool can_hand_off = false;
    bool has_return_failed = false;
    Step expected_step;
  };
  const NodeIntent maintenance{.is_in_maintenance = true};
  const TestCase test_cases[] = {
      {.name = "seeding", .reported_phase = MovePhase::seeding, .expected_step = Step::wait},
      {.name = "newly ready",
       .reported_phase = MovePhase::seeding,
       .can_hand_off = true,
       .expected_step = Step::subscribe},
      {.name = "ready for its caller", .can_hand_off = true, .expected_step = Step::wait},
      {.name = "no longer ready", .expected_step = Step::subscribe},
      {.name = "ready", .plan = {.hands_off_when_ready = true}, .can_hand_off = true, .expected_step = Step::hand_off},
      {.name = "cordoned", .intent = {.is_cordoned = true}, .expected_step = Step::abort},
      {.name = "draining", .intent = {.is_draining = true}, .expected_step = Step::abort},
      {.name = "slow", .intent = {.slowness = {.cause = SlowCause::disk}}, .expected_step = Step::abort},
      {.name = "maintenance", .reported_phase = MovePhase::seeding, .intent = maintenance, .expected_step = Step::wait},
      {.name = "maintenance, offline",
       .plan = {.is_offline = true},
       .intent = maintenance,
       .expected_step = Step::abort},
      {.name = "full", .plan = {.is_repair = true}, .has_return_failed = true, .expected_step = Step::abort},
  };
  for (const TestCase& test_case : test_cases) {
    const SubscribeRequest request{.move = {.plan = test_case.plan, .phase = test_case.reported_phase}};
    const StepContext context{test_case.intent, test_case.can_hand_off, test_case.has_return_failed};
    EXPECT_EQ(make_live_machine({}).choose_step(request, context), test_case.expected_step) << test_case.name;
  }
}

TEST(DestinationMachine, QueuesOnlyTheHandoffsThatNothingElseHasPaced) {
  EXPECT_EQ(classify_handoff({}, kGiB, /*is_source_in_service=*/true), WorkClass::balance);
  EXPECT_EQ(classify_handoff({}, kKiB, /*is_source_in_service=*/false), WorkClass::drain);
  EXPECT_EQ(classify_handoff({}, kGiB, /*is_source_in_service=*/false), std::nullopt);
  EXPECT_EQ(classify_handoff({.is_repair = true}, kKiB, /*is_source_in_service=*/true), std::nullopt);
  EXPECT_EQ(classify_handoff({.is_offline = true}, kKiB, /*is_source_in_service=*/true), std::nullopt);
}

}  // namespace
}  // namespace fhv
