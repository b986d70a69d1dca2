#include "orchestrator/drain_admission.h"
#include "orchestrator/summary.h"
#include "planner_fixture.h"

namespace fhv {
namespace {

FakeFleet make_fleet(std::size_t node_count, std::size_t rack_count, std::uint64_t capacity_bytes) {
  FakeFleet fleet(node_count, rack_count);
  for (FakeFleet::FakeNode& node : fleet.nodes) node.status.capacity_bytes = node.status.free_bytes = capacity_bytes;
  return fleet;
}

TEST_F(PlannerTest, DrainCountsMovesThatTheDestinationsStatusPredates) {
  FakeFleet fleet = make_fleet(4, 4, 100 * kGiB);
  fleet.nodes[2].status.free_bytes = 0;
  fleet.nodes[3].status.free_bytes = 60 * kGiB;
  add_move(fleet, fleet.add_volume(0, 1, 2, 40 * kGiB), "n3");
  fleet.add_volume(0, 1, 2, 15 * kGiB);
  input.draining_nodes = {"n0"};
  const Plan plan = make_drain_plan(fleet);
  EXPECT_TRUE(plan.actions.empty());
  EXPECT_TRUE(plan.pending.at(1).cause.contains("space for 15.0 GiB")) << plan.pending.at(1).cause;
}

TEST_F(PlannerTest, AdmissionCountsBothCopiesOfAVolume) {
  FakeFleet fleet = make_fleet(5, 5, 100 * kGiB);
  fleet.add_volume(0, 1, 2, 60 * kGiB);
  fleet.nodes[2].status.free_bytes = fleet.nodes[3].status.free_bytes = 50 * kGiB;
  EXPECT_TRUE(admit_drain(fleet.scan(), {"n0"}, false).status);
  const DrainAdmission admission = admit_drain(fleet.scan(), {"n0", "n1"}, false);
  ASSERT_FALSE(admission.status);
  EXPECT_EQ(admission.status.error().code, ErrorCode::no_space);
  EXPECT_EQ(admission.missing_bytes, 60 * kGiB);
}

TEST_F(PlannerTest, AdmissionRefusesOnlyADrainThatCostsARack) {
  FakeFleet fleet(6, 2);
  fleet.add_volume(0, 1, 2);
  EXPECT_TRUE(admit_drain(fleet.scan(), {"n0"}, false).status);
  EXPECT_EQ(admit_drain(fleet.scan(), {"n0", "n2", "n4"}, false).status.error().code, ErrorCode::wrong_state);
  EXPECT_TRUE(admit_drain(fleet.scan(), {"n0", "n2", "n4"}, true).status);
}

TEST_F(PlannerTest, AdmittedDrainWaitsForAnUnresponsiveRackInsteadOfSharingOne) {
  FakeFleet fleet(8, 4);
  fleet.add_volume(0, 1, 2);
  fleet.nodes[0].status.intent = {.is_draining = true, .keeps_racks_apart = true};
  input.draining_nodes = {"n0", "n4"};
  for (const std::size_t index : {3, 7}) set_unresponsive(fleet, index, 1s);
  const Plan plan = make_drain_plan(fleet);
  EXPECT_TRUE(plan.actions.empty());
  EXPECT_TRUE(plan.pending.at(0).cause.contains("--allow-shared-rack"));
  fleet.nodes[0].status.intent.keeps_racks_apart = false;
  EXPECT_EQ(make_drain_plan(fleet).actions.size(), 1);
}

TEST_F(PlannerTest, DrainPrefersAPartialSeedAndAvoidsAnUnreachablePeer) {
  for (std::size_t index = 3; index < 6; ++index) {
    FakeFleet fleet(6, 6);
    const Configuration configuration = fleet.add_volume(0, 1, 2, kGiB);
    FakeFleet::FakeNode& node = fleet.nodes[index];
    node.records[configuration.volume] = {
        .configuration = configuration, .node = node.status.node, .has_data = true, .allocated_bytes = kGiB / 2};
    input.draining_nodes = {"n0"};
    input.unreachable_peers.clear();
    EXPECT_EQ(make_drain_plan(fleet).actions.at(0).node_name, node.entry.name);
    input.unreachable_peers["n0"] = {node.entry.name};
    EXPECT_NE(make_drain_plan(fleet).actions.at(0).node_name, node.entry.name);
  }
}

TEST_F(PlannerTest, EvictionMovesTheSmallestCopyThatSufficesAndOnlyOnce) {
  FakeFleet fleet = make_fleet(5, 5, 100 * kGiB);
  fleet.add_volume(0, 1, 2, 60 * kGiB);
  const Configuration sufficient = fleet.add_volume(0, 2, 3, 12 * kGiB);
  fleet.add_volume(0, 2, 3, 3 * kGiB);
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
  fleet.add_volume(0, 2, 3, 4 * kGiB);
  fleet.add_volume(0, 2, 3, 4 * kGiB);
  const Plan plan = make_repair_plan(fleet);
  ASSERT_EQ(plan.actions.size(), 1);
  EXPECT_EQ(plan.actions[0].volume, sufficient.volume);
  add_move(fleet, sufficient, "n4");
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
  // After the handoff, n0 still counts the superseded copy.
  fleet.nodes[0].records.erase(sufficient.volume);
  fleet.store_records(fleet.make_successor(sufficient, 4, 2, 3), 12 * kGiB);
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
}

TEST_F(PlannerTest, EvictionYieldsToADrainUnlessTheNodeUsesItsHeadroom) {
  FakeFleet fleet = make_fleet(7, 7, 100 * kGiB);
  for (int index = 0; index < 8; ++index) fleet.add_volume(0, 1 + index % 2, 3, 10 * kGiB);
  fleet.add_volume(5, 6, 3, kGiB);
  fleet.nodes[5].status.intent.is_draining = true;
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
  fleet.nodes[5].status.intent.is_drain_paused = true;
  EXPECT_EQ(make_repair_plan(fleet).actions.size(), 1);
  fleet.nodes[5].status.intent.is_drain_paused = false;
  fleet.add_volume(0, 1, 3, 12 * kGiB);
  EXPECT_EQ(make_repair_plan(fleet).actions.size(), 1);
}

TEST_F(PlannerTest, EvictionLeavesACopyThatWouldFillItsDestinationAlike) {
  FakeFleet fleet = make_fleet(4, 4, 100 * kGiB);
  fleet.add_volume(0, 1, 2, 95 * kGiB);
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
}

TEST_F(PlannerTest, RepairMovesABackfillThatWouldUseTheHeadroom) {
  FakeFleet fleet = make_fleet(4, 4, 100 * kGiB);
  const Configuration configuration = fleet.add_volume(0, 1, 2, 50 * kGiB);
  fleet.get_record(1, configuration).is_complete = false;
  fleet.get_record(1, configuration).allocated_bytes = 0;
  fleet.nodes[1].status.allocated_bytes = 0;
  fleet.nodes[1].status.free_bytes = 60 * kGiB;
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
  fleet.nodes[1].status.free_bytes = 52 * kGiB;
  EXPECT_TRUE(make_repair_plan(fleet).actions.at(0).description.starts_with("move the mirror from n1"));
}

TEST(SummarizeFleet, ListsAHungWitnessBeforeASharedRack) {
  FakeFleet fleet(5, 3);
  fleet.add_volume(0, 1, 3);
  fleet.add_volume(0, 1, 2);
  fleet.nodes[2].status.disk_stall_ms = 7000;
  const FleetView view = fleet.scan();
  const FleetSummary summary = summarize_fleet(view);
  ASSERT_EQ(summary.volumes_at_risk.size(), 2);
  EXPECT_EQ(summary.volumes_at_risk[0].cause, "witness n2 is on a disk that has hung for 7 s");
  EXPECT_EQ(summary.volumes_at_risk[1].cause, "owner n0 and witness n3 share rack r0");
}

}  // namespace
}  // namespace fhv
