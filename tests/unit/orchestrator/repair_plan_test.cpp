#include "planner_fixture.h"

namespace fhv {
namespace {

TEST_F(PlannerTest, CommitsReadyMoveOnlyIfPlannerStartedIt) {
  FakeFleet fleet(4, 4);
  MoveStatus& move = add_move(fleet, fleet.add_volume(0, 1, 2), "n3");
  move.phase = MovePhase::ready;
  move.idle_ms = 60'000;
  EXPECT_EQ(list_descriptions(make_repair_plan(fleet)), Descriptions{"commit move 0000000000000001 to n3"});
  move.plan.hands_off_when_ready = false;
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
}

TEST_F(PlannerTest, RepairReplacesWitnessAfterGraceUnlessInMaintenance) {
  FakeFleet fleet(4, 4);
  fleet.add_volume(0, 1, 2);
  set_unresponsive(fleet, 2, 59s);
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
  set_unresponsive(fleet, 2, 60s);
  EXPECT_EQ(list_descriptions(make_repair_plan(fleet)), Descriptions{"move the witness from n2 to n3"});
  // A new orchestrator learns of the maintenance only from another volume.
  Configuration rotated = fleet.add_volume(0, 1, 2);
  rotated.displacement = {rotated.witness.id, Role::owner, true};
  fleet.store_records(rotated);
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
}

TEST_F(PlannerTest, RepairGivesRoleOfErasedDiskToItsReplacementAtOnce) {
  FakeFleet fleet(3, 3);
  fleet.add_volume(0, 1, 2);
  fleet.nodes[2].status.node.id = NodeId{99};
  fleet.nodes[2].records.clear();
  EXPECT_EQ(list_descriptions(make_repair_plan(fleet)), Descriptions{"move the witness from n2 to n2"});
}

TEST_F(PlannerTest, RepairWaitsAndLimitsTransfersWhenRackIsUnresponsive) {
  FakeFleet fleet = make_large_fleet();
  set_unresponsive(fleet, 0, 10s);
  const NodeStatus& status = fleet.nodes[0].status;
  EXPECT_EQ(make_repair_plan(fleet).actions.size(), status.owner_count + status.mirror_count);
  for (std::size_t index = 0; index < 100; index += 10) set_unresponsive(fleet, index, 120s);
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
  for (std::size_t index = 0; index < 100; index += 10) set_unresponsive(fleet, index, 180s);
  std::map<std::string, int> backfill_counts;
  for (const PlannedAction& action : make_repair_plan(fleet).actions) {
    if (std::holds_alternative<ReportUnresponsiveRequest>(action.request))
      ++backfill_counts[view.volumes.at(action.volume).configuration.witness.name];
  }
  EXPECT_GT(backfill_counts.size(), 80);
  for (const auto& [name, count] : backfill_counts) EXPECT_LE(count, 2) << name;
}

TEST_F(PlannerTest, RepairMovesMirrorThatLacksSpaceOrSharesRack) {
  FakeFleet fleet(4, 3);
  const Configuration configuration = fleet.add_volume(0, 3, 1, kGiB);
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
  const Descriptions expected = list_descriptions(make_repair_plan(fleet, {configuration.volume}));
  ASSERT_EQ(expected.size(), 1);
  EXPECT_TRUE(expected[0].starts_with("move the mirror from n3")) << expected[0];
  fleet.nodes[3].status.free_bytes = 0;
  EXPECT_EQ(list_descriptions(make_repair_plan(fleet)), expected);
}

TEST_F(PlannerTest, RepairSeparatesWitnessAndInformsOutdatedNode) {
  FakeFleet fleet(4, 3);
  const Configuration first = fleet.add_volume(0, 1, 3);
  EXPECT_EQ(list_descriptions(make_repair_plan(fleet)), Descriptions{"move the witness from n3 to n2"});
  fleet.store_records(fleet.make_successor(first, 0, 1, 2));
  EXPECT_EQ(list_descriptions(make_repair_plan(fleet)), Descriptions{"inform n3 of generation 2"});
}

}  // namespace
}  // namespace fhv
