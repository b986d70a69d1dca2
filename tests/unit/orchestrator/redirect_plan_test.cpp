#include "planner_fixture.h"

namespace fhv {
namespace {

// Nodes n0 to n9 are drained. Each of the others sends ten volumes of 100 MiB and receives ten, at 100 MB/s.
class RedirectTest : public PlannerTest {
 protected:
  RedirectTest() {
    for (std::size_t index = 0; index < 200; ++index) {
      const Configuration volume = fleet.add_volume(index % 10, 10 + index % 20, 10 + (index + 1) % 20, 100 * kMiB);
      const std::string destination_name = fmt::format("n{}", 10 + (index + 2) % 20);
      moves.push_back(&add_move(fleet, volume, destination_name));
      moves.back()->plan.id = MoveId{index + 1};
      input.own_moves.insert(MoveId{index + 1});
      input.draining_nodes.insert(volume.owner.name);
      input.receive_rates[destination_name] = 100e6;
    }
  }

  Plan make_redirect_plan() {
    return make_plan(fleet, [&](Planner& planner) {
      plan_drain(planner, tracked);
      plan_redirects(planner, budget);
    });
  }

  // Replaces all moves to node `node_index` with one of `byte_count` bytes.
  void replace_moves(std::size_t node_index, std::uint64_t byte_count) {
    for (FakeFleet::FakeNode& node : fleet.nodes) {
      std::erase_if(node.records, [&](const auto& entry) {
        return entry.first.value <= 200 && 10 + (entry.first.value + 1) % 20 == node_index;
      });
    }
    const Configuration volume = fleet.add_volume(0, 28, 29, byte_count);
    const MoveId id{1000 + node_index};
    add_move(fleet, volume, fleet.nodes[node_index].entry.name).plan.id = id;
    input.own_moves.insert(id);
  }

  // Returns the destinations of the aborted moves.
  std::multiset<std::string> list_aborts() {
    const Plan plan = make_redirect_plan();
    std::multiset<std::string> names;
    for (const PlannedAction& action : plan.actions) {
      const MovePlan& old_plan = view.volumes.at(action.volume).move->plan;
      EXPECT_EQ(action.preceding_abort.value().move, old_plan.id);
      EXPECT_NE(std::get<SeedRequest>(action.request).plan.destination_name, old_plan.destination_name);
      names.insert(old_plan.destination_name);
    }
    return names;
  }

  FakeFleet fleet{30, 30};
  std::vector<MoveStatus*> moves;
  RedirectBudget budget;
};

TEST_F(RedirectTest, RelievesAHostByItsMeasuredRate) {
  input.receive_rates["n10"] = 85e6;
  EXPECT_TRUE(list_aborts().empty());
  input.receive_rates["n10"] = 60e6;
  EXPECT_EQ(list_aborts(), (std::multiset<std::string>{"n10", "n10", "n10"}));
  input.receive_rates["n10"] = 10e6;
  EXPECT_EQ(list_aborts().count("n10"), 9);
}

TEST_F(RedirectTest, TakesQueuedMovesFirstAndWithoutABudget) {
  input.receive_rates["n10"] = 40e6;
  for (std::size_t index = 0; index < moves.size(); ++index) {
    moves[index]->phase = index < 40 ? MovePhase::seeding : MovePhase::queued;
    moves[index]->copied_bytes = index < 40 ? 10 * kMiB : 0;
  }
  budget = {.limit_bytes = 0x1p40, .discarded_bytes = 0x1p50};
  const Plan plan = make_redirect_plan();
  EXPECT_EQ(plan.actions.size(), 5);
  for (const PlannedAction& action : plan.actions)
    EXPECT_EQ(view.volumes.at(action.volume).move->phase, MovePhase::queued);
  EXPECT_EQ(budget.discarded_bytes, 0x1p50);
}

TEST_F(RedirectTest, ChargesTheBudgetForQueuedMovesThatWaitBehindNoOther) {
  input.receive_rates["n10"] = 10e6;
  for (MoveStatus* move : moves) move->phase = MovePhase::queued;
  EXPECT_FALSE(list_aborts().empty());
  budget.discarded_bytes = 0x1p50;
  EXPECT_TRUE(list_aborts().empty());
}

TEST_F(RedirectTest, EstimatesTheEndOfTheLatestHost) {
  input.own_moves.clear();
  input.receive_rates["n10"] = 10e6;
  std::optional<double> seconds;
  make_plan(fleet, [&](Planner& planner) {
    plan_drain(planner, tracked);
    seconds = estimate_remaining_seconds(planner);
  });
  EXPECT_NEAR(seconds.value(), 105, 1);
}

TEST_F(RedirectTest, EstimateOmitsReturns) {
  input.own_moves.clear();
  input.receive_rates["n10"] = 10e6;
  for (MoveStatus* move : moves) move->plan.is_repair = move->plan.destination_name == "n10";
  std::optional<double> seconds;
  make_plan(fleet, [&](Planner& planner) {
    plan_drain(planner, tracked);
    seconds = estimate_remaining_seconds(planner);
  });
  EXPECT_NEAR(seconds.value(), 10.5, 1);
}

TEST_F(RedirectTest, SendsNoMoveToASlowHostThatItHasRelieved) {
  input.receive_rates["n11"] = 2e6;
  input.receive_rates["n10"] = 40e6;
  for (MoveStatus* move : moves) {
    if (move->plan.destination_name == "n11") move->copied_bytes = kGiB;
  }
  const Plan plan = make_redirect_plan();
  EXPECT_FALSE(plan.actions.empty());
  EXPECT_EQ(std::ranges::count(plan.actions, "n11", &PlannedAction::node_name), 0);
}

TEST_F(RedirectTest, RelievesASlowHostAfterTheOthersHaveFinished) {
  input.receive_rates["n10"] = 2e6;
  for (MoveStatus* move : moves) move->copied_bytes = kGiB;
  (*std::ranges::find(moves, "n10", [](const MoveStatus* move) { return move->plan.destination_name; }))->copied_bytes =
      kMiB;
  EXPECT_EQ(list_aborts(), std::multiset<std::string>{"n10"});
}

TEST_F(RedirectTest, GivesMostlyCopiedMovesOfTheLastHostToIdleOnesAfterItsBudgetIsUsed) {
  for (auto& [name, rate] : input.receive_rates) rate = 4e6;
  input.receive_rates["n10"] = 2e6;
  for (MoveStatus* move : moves) move->copied_bytes = move->plan.destination_name == "n10" ? 70 * kMiB : kGiB;
  budget = {.limit_bytes = 1000 * kMiB, .discarded_bytes = 1000 * kMiB};
  EXPECT_GE(list_aborts().count("n10"), 4);
  for (int pass = 0; pass < 10; ++pass) list_aborts();
  EXPECT_TRUE(list_aborts().empty());
}

TEST_F(RedirectTest, MovesLargeVolumeOffHostWithLargeBackfillToHostWithSmallMoves) {
  for (std::size_t node_index = 10; node_index < 14; ++node_index) replace_moves(node_index, 900 * kMiB);
  const Configuration backfilled_volume = fleet.add_volume(1, 10, 11, 900 * kMiB);
  add_move(fleet, backfilled_volume, "n11");
  fleet.get_record(1, backfilled_volume).move->copied_bytes = 900 * kMiB;
  fleet.get_record(10, backfilled_volume).is_complete = false;
  fleet.get_record(10, backfilled_volume).allocated_bytes = 0;
  const Plan plan = make_redirect_plan();
  ASSERT_EQ(plan.actions.size(), 1);
  EXPECT_EQ(plan.actions[0].preceding_abort.value().move, MoveId{1010});
  EXPECT_GE(plan.actions[0].node_name, "n14");
}

TEST_F(RedirectTest, KeepsAStartedMoveWhoseSourcesWouldSendNoFasterToAnotherHost) {
  replace_moves(10, 900 * kMiB);
  fleet.nodes[0].records.rbegin()->second.move->copied_bytes = 100 * kMiB;
  input.receive_rates["n10"] = 25e6;
  EXPECT_EQ(list_aborts().count("n10"), 1);
  budget = {};
  // The leaving copy's host has much else to send, and the staying copy's is slow.
  input.receive_rates["n28"] = 1e6;
  EXPECT_EQ(list_aborts().count("n10"), 0);
}

TEST_F(RedirectTest, RedirectsMoveThatWaitsForABackfill) {
  input.receive_rates["n10"] = 10e6;
  for (std::size_t index = 18; index < 200; index += 20) {
    fleet.nodes[10 + index % 20].records.at(VolumeId{index + 1}).is_complete = false;
    fleet.nodes[10 + index % 20].records.at(VolumeId{index + 1}).allocated_bytes = 100 * kMiB;
  }
  EXPECT_EQ(list_aborts().count("n10"), 9);
}

TEST_F(RedirectTest, LeavesAdoptedMovesAndLimitedDrainsAlone) {
  input.receive_rates["n10"] = 10e6;
  fleet.nodes[0].status.intent.drain_rate_limit = kMiB;
  EXPECT_TRUE(list_aborts().empty());
  fleet.nodes[0].status.intent.drain_rate_limit = 0;
  input.own_moves.clear();
  EXPECT_TRUE(list_aborts().empty());
}

TEST_F(RedirectTest, SkipsMoveWhoseSourceIsNoLongerAMember) {
  input.receive_rates["n10"] = 10e6;
  for (MoveStatus* move : moves) move->plan.source = NodeId{1000};
  const Plan plan = make_plan(fleet, [&](Planner& planner) { plan_redirects(planner, budget); });
  EXPECT_TRUE(plan.actions.empty());
}

TEST_F(RedirectTest, DiscardsAtMostATwentiethOfTheBytes) {
  for (MoveStatus* move : moves) move->copied_bytes = 50 * kMiB;
  input.receive_rates["n10"] = 1e6;
  std::size_t abort_count = 0;
  for (int pass = 0; pass < 100; ++pass) abort_count += list_aborts().size();
  EXPECT_EQ(abort_count, 20);
}

class ReceiveRateMeterTest : public testing::Test {
 protected:
  // Nodes n2 and n3 share host h, and each has a move of 1 GiB.
  ReceiveRateMeterTest() {
    for (const std::size_t index : {2, 3}) {
      fleet.nodes[index].entry.host = "h";
      moves.push_back(&add_move(fleet, fleet.add_volume(0, 1, 4, kGiB), fleet.nodes[index].entry.name));
    }
  }

  // Returns the rate of h, or 0 if it has none.
  double add_second(std::uint64_t first_bytes, std::uint64_t second_bytes) {
    fleet.nodes[2].status.bulk_bytes_received += first_bytes;
    fleet.nodes[3].status.bulk_bytes_received += second_bytes;
    meter.add_sample(fleet.scan(), {VolumeId{1}, VolumeId{2}}, time += 1s);
    return meter.get_rates()["h"];
  }

  FakeFleet fleet{5, 5};
  std::vector<MoveStatus*> moves;
  ReceiveRateMeter meter;
  Instant time;
};

TEST_F(ReceiveRateMeterTest, SkipsTheStartOfTransfersAndTheIntervalOfARestart) {
  EXPECT_EQ(add_second(7000, 0), 0);
  EXPECT_EQ(add_second(5, 0), 0);
  EXPECT_DOUBLE_EQ(add_second(60, 40), 100);
  EXPECT_DOUBLE_EQ(add_second(0, 100), 100);
  fleet.nodes[2].status.node.boot = BootId{2};
  fleet.nodes[2].status.bulk_bytes_received = 0;
  EXPECT_DOUBLE_EQ(add_second(1, 1), 100);
  EXPECT_LT(add_second(1, 1), 70);
}

TEST_F(ReceiveRateMeterTest, KeepsTheRateOfAHostThatHasFinished) {
  for (int second = 0; second < 3; ++second) add_second(60, 40);
  for (MoveStatus* move : moves) move->copied_bytes = 2 * kGiB;
  EXPECT_DOUBLE_EQ(add_second(10, 0), 100);
  EXPECT_DOUBLE_EQ(add_second(0, 0), 100);
}

TEST_F(ReceiveRateMeterTest, KeepsTheRateOfAHostWhileASourceIsUnresponsive) {
  for (int second = 0; second < 3; ++second) add_second(60, 40);
  fleet.nodes[1].is_unresponsive = true;
  EXPECT_DOUBLE_EQ(add_second(1, 1), 100);
}

TEST_F(ReceiveRateMeterTest, DoesNotMeasureAHostWithFewBytesLeft) {
  for (MoveStatus* move : moves) move->copied_bytes = round_planned_bytes(kGiB) - 64 * kKiB;
  for (int second = 0; second < 5; ++second) EXPECT_EQ(add_second(1, 1), 0);
}

TEST_F(ReceiveRateMeterTest, ComparesASlowHostWithOneThatFinishedBeforeItWasMeasured) {
  fleet.nodes[3].entry.host = "fast";
  add_second(0, 0);
  moves[1]->copied_bytes = 2 * kGiB;
  add_second(10, 5000);
  EXPECT_DOUBLE_EQ(add_second(10, 0), 10);
  EXPECT_DOUBLE_EQ(meter.get_rates()["fast"], 5000);
}

TEST(LinkRateMeter, ForgetsAnEarlierBoot) {
  LinkRateMeter meter;
  NodeStatus status{.node = {.id = NodeId{1}}};
  Instant time;
  for (const std::uint64_t byte_count : {1000, 110, 90}) {
    status.transfer_bytes_received += byte_count;
    meter.add_sample(status, time += 1s);
  }
  EXPECT_DOUBLE_EQ(meter.get_peak_rate(), 110);
  meter.add_sample({.node = {.id = NodeId{1}, .boot = BootId{2}}}, time + 1s);
  EXPECT_EQ(meter.get_peak_rate(), 0);
}

}  // namespace
}  // namespace fhv
