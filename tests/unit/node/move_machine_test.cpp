#include "node/moves/move_machine.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

using Stream = SubscriptionContext::Stream;
using Verdict = SubscriptionEffects::Verdict;

SubscribeRequest make_request(std::uint64_t move, MovePhase phase) {
  return {.destination = {.id = NodeId{move}}, .move = {.plan = {.id = MoveId{move}}, .phase = phase}};
}

MoveMachine make_ready_machine() {
  MoveMachine machine;
  std::ignore = machine.handle_subscription(make_request(1, MovePhase::seeding), {});
  std::ignore = machine.handle_subscription(make_request(1, MovePhase::ready), {.stream = Stream::running});
  return machine;
}

TEST(MoveMachine, IsReadyOnlyOnAnUnbrokenStream) {
  for (const Stream stream : {Stream::none, Stream::running, Stream::broken, Stream::rejected}) {
    MoveMachine machine = make_ready_machine();
    const SubscriptionEffects effects =
        machine.handle_subscription(make_request(1, MovePhase::ready), {.stream = stream});
    EXPECT_EQ(machine.is_ready(), stream == Stream::running);
    EXPECT_EQ(effects.stream_action, stream == Stream::running ? StreamAction::keep : StreamAction::restart);
    EXPECT_FALSE(effects.starts_watch);
  }
}

TEST(MoveMachine, ReplacesOnlyAnAbandonedMove) {
  struct TestCase {
    const char* name;
    SubscriptionContext context;
    bool expects_replacement;
  };
  const TestCase test_cases[] = {
      {"recent contact", {.time = Instant{} + 60s, .stream = Stream::broken}, false},
      {"no contact", {.time = Instant{} + 61s, .stream = Stream::broken}, true},
      {"rejected stream", {.stream = Stream::rejected}, true},
      {"running operation", {.stream = Stream::rejected, .is_operation_running = true}, false},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    MoveMachine machine = make_ready_machine();
    const SubscriptionEffects effects =
        machine.handle_subscription(make_request(2, MovePhase::ready), test_case.context);
    EXPECT_EQ(effects.verdict, test_case.expects_replacement ? Verdict::accepted : Verdict::other_move);
    EXPECT_EQ(effects.aborted_move == MoveId{1}, test_case.expects_replacement);
    EXPECT_EQ(machine.has_move(MoveId{2}), test_case.expects_replacement);
    EXPECT_EQ(machine.is_ready(), !test_case.expects_replacement);
  }
}

TEST(MoveMachine, ReturnOfADisplacedNodeSuspendsOnlyAPlannersSeedingMove) {
  const SubscriptionContext context{.stream = Stream::running};
  SubscribeRequest returning = make_request(2, MovePhase::seeding);
  returning.move.plan.is_repair = true;
  returning.move.plan.initiator = returning.move.plan.destination_name = "n2";
  SubscribeRequest other_repair = returning;
  other_repair.move.plan.initiator = "repair";
  for (const bool is_planned : {false, true}) {
    SubscribeRequest first = make_request(1, MovePhase::seeding);
    first.move.plan.keeps_seed = is_planned;
    MoveMachine machine;
    std::ignore = machine.handle_subscription(first, {});
    EXPECT_EQ(machine.handle_subscription(other_repair, context).verdict, Verdict::other_move);
    const SubscriptionEffects effects = machine.handle_subscription(returning, context);
    EXPECT_EQ(effects.verdict, is_planned ? Verdict::accepted : Verdict::other_move);
    EXPECT_FALSE(effects.aborted_move);
    EXPECT_EQ(machine.handle_subscription(first, context).verdict,
              is_planned ? Verdict::wrong_state : Verdict::accepted);
  }
}

TEST(MoveMachine, SubscriptionDoesNotChangeAHandoff) {
  MoveMachine machine = make_ready_machine();
  machine.begin_handoff();
  const SubscriptionEffects effects = machine.handle_subscription(make_request(1, MovePhase::seeding),
                                                                  {.stream = Stream::broken, .is_plan_valid = false});
  EXPECT_EQ(effects.verdict, Verdict::unchanged);
  EXPECT_EQ(effects.stream_action, StreamAction::keep);
  EXPECT_EQ(machine.get_move()->status.phase, MovePhase::handing_off);
}

TEST(MoveMachine, CountsAClientWaitFromTheHandoff) {
  MoveMachine machine = make_ready_machine();
  machine.record_waiting_client(Instant{} + 1s);
  machine.begin_handoff();
  EXPECT_FALSE(machine.get_client_wait_start());
  machine.record_waiting_client(Instant{} + 2s);
  machine.record_waiting_client(Instant{} + 3s);
  EXPECT_EQ(machine.get_client_wait_start(), Instant{} + 2s);
}

TEST(MoveMachine, RefusesAMoveDuringTheDetachOfAnother) {
  MoveMachine machine;
  const SubscriptionEffects effects = machine.handle_subscription(make_request(2, MovePhase::queued),
                                                                  {.is_detached = true, .detaching_move = MoveId{1}});
  EXPECT_FALSE(effects.aborted_move);
  EXPECT_EQ(effects.verdict, Verdict::wrong_state);
  EXPECT_EQ(machine.get_move(), nullptr);
}

}  // namespace
}  // namespace fhv
