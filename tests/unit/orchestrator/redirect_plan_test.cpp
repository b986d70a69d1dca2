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
      input.link_rates[destination_name] = {.transfer = 100e6, .is_measured = true};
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

TEST_F(RedirectTest, RelievesHostWithTenantTrafficOrSlowLinkButNotOneWithBusySenders) {
  input.link_rates["n10"].transfer = 60e6;
  EXPECT_TRUE(list_aborts().empty());
  input.link_rates["n10"].foreground = 40e6;
  EXPECT_EQ(list_aborts(), (std::multiset<std::string>{"n10", "n10", "n10"}));
  input.link_rates["n10"] = {.transfer = 10e6, .is_measured = true};
  EXPECT_EQ(list_aborts().count("n10"), 9);
}

TEST_F(RedirectTest, SendsNoMoveToASlowHostThatItHasRelieved) {
  LinkRateMeter meter;
  NodeStatus status{.incoming_move_count = 1};
  for (int second = 1; second <= 6; ++second) {
    if (second <= 4) status.bulk_bytes_received += 2'000'000;
    meter.add_sample(status, Instant() + second * 1s);
  }
  input.link_rates["n11"] = meter.get_rates();
  input.link_rates["n10"] = {.transfer = 40e6, .is_measured = true};
  for (MoveStatus* move : moves) {
    if (move->plan.destination_name == "n11") move->copied_bytes = kGiB;
  }
  const Plan plan = make_redirect_plan();
  EXPECT_FALSE(plan.actions.empty());
  EXPECT_EQ(std::ranges::count(plan.actions, "n11", &PlannedAction::node_name), 0);
}

TEST_F(RedirectTest, RelievesASlowHostAfterTheOthersHaveFinished) {
  for (auto& [name, rates] : input.link_rates) rates = {.peak_transfer = 100e6};
  input.link_rates["n10"] = {.transfer = 2e6, .is_measured = true};
  for (MoveStatus* move : moves) move->copied_bytes = kGiB;
  (*std::ranges::find(moves, "n10", [](const MoveStatus* move) { return move->plan.destination_name; }))->copied_bytes =
      kMiB;
  EXPECT_EQ(list_aborts(), std::multiset<std::string>{"n10"});
}

TEST_F(RedirectTest, GivesMostlyCopiedMovesOfTheLastHostToIdleOnesAfterItsBudgetIsUsed) {
  for (auto& [name, rates] : input.link_rates) rates = {.peak_transfer = 4e6};
  input.link_rates["n10"] = {.transfer = 2e6, .is_measured = true};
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

TEST_F(RedirectTest, KeepsTheOnlyMoveOfASlowHostIfTheHostHasSeveralNodes) {
  replace_moves(10, 900 * kMiB);
  input.link_rates["n10"].transfer = 25e6;
  EXPECT_EQ(list_aborts().count("n10"), 1);
  fleet.nodes[10].entry.address = "10.0.0.1:1";
  fleet.nodes[9].entry.address = "10.0.0.1:2";
  budget = {};
  EXPECT_TRUE(list_aborts().empty());
}

TEST_F(RedirectTest, RedirectsMoveThatWaitsForABackfill) {
  input.link_rates["n10"].transfer = 10e6;
  for (std::size_t index = 18; index < 200; index += 20) {
    fleet.nodes[10 + index % 20].records.at(VolumeId{index + 1}).is_complete = false;
    fleet.nodes[10 + index % 20].records.at(VolumeId{index + 1}).allocated_bytes = 100 * kMiB;
  }
  EXPECT_EQ(list_aborts().count("n10"), 9);
}

TEST_F(RedirectTest, LeavesAdoptedMovesAndLimitedDrainsAlone) {
  input.link_rates["n10"].transfer = 10e6;
  fleet.nodes[0].status.intent.drain_rate_limit = kMiB;
  EXPECT_TRUE(list_aborts().empty());
  fleet.nodes[0].status.intent.drain_rate_limit = 0;
  input.own_moves.clear();
  EXPECT_TRUE(list_aborts().empty());
}

TEST_F(RedirectTest, SkipsMoveWhoseSourceIsNoLongerAMember) {
  input.link_rates["n10"].transfer = 10e6;
  for (MoveStatus* move : moves) move->plan.source = NodeId{1000};
  const Plan plan = make_plan(fleet, [&](Planner& planner) { plan_redirects(planner, budget); });
  EXPECT_TRUE(plan.actions.empty());
}

TEST_F(RedirectTest, DiscardsAtMostATwentiethOfTheBytes) {
  for (MoveStatus* move : moves) move->copied_bytes = 50 * kMiB;
  input.link_rates["n10"].transfer = 1e6;
  std::size_t abort_count = 0;
  for (int pass = 0; pass < 100; ++pass) abort_count += list_aborts().size();
  EXPECT_EQ(abort_count, 20);
}

TEST(LinkRateMeter, SkipsTheStartOfTransfersAndForgetsAnEarlierBoot) {
  LinkRateMeter meter;
  NodeStatus status{.node = {.id = NodeId{1}}, .incoming_move_count = 1};
  Instant time;
  const auto add_second = [&](std::uint64_t bulk_bytes) {
    status.bulk_bytes_received += bulk_bytes;
    status.foreground_bytes_received += 10;
    meter.add_sample(status, time += 1s);
  };
  for (const std::uint64_t bulk_bytes : {0, 5, 90}) add_second(bulk_bytes);
  EXPECT_FALSE(meter.get_rates().is_measured);
  add_second(110);
  EXPECT_TRUE(meter.get_rates().is_measured);
  EXPECT_DOUBLE_EQ(meter.get_rates().transfer, 100);
  EXPECT_DOUBLE_EQ(meter.get_rates().foreground, 10);
  status = {.node = {.id = NodeId{1}, .boot = BootId{2}}};
  add_second(1);
  EXPECT_FALSE(meter.get_rates().is_measured);
  EXPECT_EQ(meter.get_rates().transfer, 0);
}

}  // namespace
}  // namespace fhv
