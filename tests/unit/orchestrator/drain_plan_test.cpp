#include "orchestrator/drain_estimate.h"
#include "ownership/shards.h"
#include "planner_fixture.h"

namespace fhv {
namespace {

TEST_F(PlannerTest, DrainStartsEverythingAtOnceAndBalancesTheDestinations) {
  FakeFleet fleet = make_large_fleet();
  std::size_t role_count = 0;
  for (std::size_t index = 0; index < 100; index += 10) {
    input.draining_nodes.insert(fleet.nodes[index].entry.name);
    role_count += fleet.nodes[index].records.size();
  }
  const Plan plan = make_drain_plan(fleet);
  ASSERT_EQ(plan.actions.size(), role_count);
  std::map<std::string, double> received_bytes;
  double total_bytes = 0;
  std::uint64_t previous_size = UINT64_MAX;
  const auto get_rack = [&](const std::string& name) { return view.nodes.find_node(name)->entry.rack; };
  for (const PlannedAction& action : plan.actions) {
    const auto* seed = std::get_if<SeedRequest>(&action.request);
    if (seed == nullptr) continue;
    const MovePlan& move = seed->plan;
    const VolumeView& volume = view.volumes.at(action.volume);
    const Configuration& old = volume.configuration;
    const std::string& staying_name = move.source == old.owner.id ? old.mirror.name : old.owner.name;
    const std::string& witness_name = move.new_witness_name.empty() ? old.witness.name : move.new_witness_name;
    EXPECT_EQ(
        std::set<std::string>({"r0", get_rack(staying_name), get_rack(move.destination_name), get_rack(witness_name)})
            .size(),
        4);
    EXPECT_LE(get_planned_bytes(volume), std::exchange(previous_size, get_planned_bytes(volume)));
    const auto bytes = static_cast<double>(volume.allocated_bytes);
    total_bytes += bytes;
    received_bytes[move.destination_name] += bytes;
  }
  for (const auto& [name, bytes] : received_bytes) EXPECT_LT(bytes, 1.02 * total_bytes / 90) << name;

  // A second planner, whose scan differs by live writes.
  for (FakeFleet::FakeNode& node : fleet.nodes) node.status.allocated_bytes += node.status.node.id.value * 4096;
  EXPECT_EQ(list_descriptions(make_drain_plan(fleet)), list_descriptions(plan));
}

TEST_F(PlannerTest, DrainReplacesWitnessInTheHandoffToIt) {
  FakeFleet fleet(4, 4);
  fleet.add_volume(0, 1, 2);
  fleet.nodes[3].status.free_bytes = 0;
  input.draining_nodes = {"n0"};
  EXPECT_EQ(list_descriptions(make_drain_plan(fleet)),
            Descriptions{"move the owner from n0 to n2 and the witness to n3"});
}

TEST_F(PlannerTest, DrainKeepsWitnessInMaintenanceThatSharesTheDestinationsRack) {
  FakeFleet fleet(7, 4);
  fleet.add_volume(0, 1, 2);
  fleet.nodes[2].status.intent.is_in_maintenance = true;
  fleet.nodes[3].status.free_bytes = 0;
  input.draining_nodes = {"n0", "n4"};
  input.maintenance_nodes = {"n2"};
  EXPECT_EQ(list_descriptions(make_drain_plan(fleet)), Descriptions{"move the owner from n0 to n6"});
}

TEST_F(PlannerTest, DrainNamesCauseOfEachBlockedVolume) {
  FakeFleet fleet(3, 3);
  fleet.add_volume(0, 1, 2);
  fleet.add_volume(1, 2, 0);
  fleet.get_record(0, fleet.add_volume(0, 1, 2)).state = LocalState::detached;
  input.draining_nodes = {"n0"};
  const Plan plan = make_drain_plan(fleet);
  EXPECT_TRUE(plan.actions.empty());
  std::map<std::uint64_t, std::string> causes;
  for (const PendingVolume& pending : plan.pending) causes[pending.volume.value] = pending.cause;
  EXPECT_TRUE(causes[1].contains("three reachable, uncordoned nodes")) << causes[1];
  EXPECT_TRUE(causes[2].contains("witness")) << causes[2];
  EXPECT_TRUE(causes[3].contains("detached")) << causes[3];
}

TEST_F(PlannerTest, DrainWaitsForNewWitnessAndCompleteCopies) {
  FakeFleet fleet(4, 4);
  const Configuration first = fleet.add_volume(1, 2, 0);
  input.draining_nodes = {"n0"};
  ASSERT_EQ(make_drain_plan(fleet).pending.size(), 1);
  const Configuration second = fleet.make_successor(first, 1, 2, 3);
  fleet.nodes[0].records.clear();
  fleet.store_records(second);
  fleet.nodes[3].records.clear();
  EXPECT_EQ(list_descriptions(make_drain_plan(fleet)), Descriptions{"inform n3 of generation 2"});
  fleet.store_records(second);
  fleet.get_record(2, second).is_complete = false;
  EXPECT_EQ(make_drain_plan(fleet).pending.size(), 1);
  fleet.store_records(second);
  EXPECT_TRUE(make_drain_plan(fleet).pending.empty());
}

TEST_F(PlannerTest, DrainInformsOwnerWhoseDiskPredatesTheVolume) {
  FakeFleet fleet(4, 4);
  fleet.add_volume(0, 1, 2);
  fleet.nodes[0].records.clear();
  for (const char* name : {"n0", "n1", "n2"}) {
    input.draining_nodes = {name};
    EXPECT_EQ(list_descriptions(make_drain_plan(fleet)), Descriptions{"inform n0 of generation 1"}) << name;
  }
}

TEST_F(PlannerTest, AbortsMoveToDeadDestinationButNeverSlowMove) {
  FakeFleet fleet(5, 5);
  add_move(fleet, fleet.add_volume(0, 1, 2), "n3").idle_ms = 24 * 3'600'000;
  input.draining_nodes = {"n0"};
  EXPECT_TRUE(make_drain_plan(fleet).actions.empty());
  set_unresponsive(fleet, 3, 1s);
  EXPECT_TRUE(make_drain_plan(fleet).actions.empty());
  set_unresponsive(fleet, 3, 10s);
  EXPECT_EQ(list_descriptions(make_drain_plan(fleet)),
            Descriptions{"abort move 0000000000000001 to n3, which is unreachable"});
}

TEST_F(PlannerTest, DrainAvoidsTheHostOfAnUnrelatedBackfill) {
  FakeFleet fleet(6, 6);
  const Configuration repaired = fleet.add_volume(4, 1, 5, kGiB);
  fleet.get_record(1, repaired).is_complete = false;
  fleet.get_record(1, repaired).allocated_bytes = 0;
  for (int count = 0; count < 12; ++count) fleet.add_volume(0, 2, 3, kMiB);
  input.draining_nodes = {"n0"};
  const Plan plan = make_drain_plan(fleet);
  ASSERT_EQ(plan.actions.size(), 12);
  for (const PlannedAction& action : plan.actions) EXPECT_NE(action.node_name, "n1");
}

TEST_F(PlannerTest, AbortsMoveIntoTheRackOfANewMirrorOnceTheDisplacedNodeIsOverdue) {
  FakeFleet fleet(8, 4);
  Configuration failed_over = fleet.make_successor(fleet.add_volume(0, 1, 2, kGiB), 0, 2, 1);
  failed_over.displacement = Displacement{.node = failed_over.witness.id, .role = Role::mirror};
  fleet.store_records(failed_over, kGiB);
  add_move(fleet, failed_over, "n6");
  const auto supervise_move = [&](Planner& planner) { planner.supervise_move(view.volumes.begin()->second); };
  set_unresponsive(fleet, 1, 1s);
  EXPECT_TRUE(make_plan(fleet, supervise_move).actions.empty());
  set_unresponsive(fleet, 1, 10s);
  EXPECT_EQ(list_descriptions(make_plan(fleet, supervise_move)),
            Descriptions{"abort move 0000000000000001 to n6, which now shares a rack with the other copy"});
}

TEST_F(PlannerTest, DrainMovesOwnerDuringBackfillAndAvoidsTheBackfillsHost) {
  FakeFleet fleet(5, 5);
  const Configuration first = fleet.add_volume(0, 1, 2, kGiB);
  fleet.get_record(1, first).is_complete = false;
  fleet.get_record(1, first).allocated_bytes = 0;
  for (int count = 0; count < 4; ++count) fleet.add_volume(0, 2, 3, kMiB);
  input.draining_nodes = {"n0"};
  const Plan plan = make_drain_plan(fleet);
  ASSERT_EQ(plan.actions.size(), 5);
  for (const PlannedAction& action : plan.actions) {
    EXPECT_NE(action.node_name, "n1");
    EXPECT_FALSE(std::get<SeedRequest>(action.request).plan.is_repair);
  }
}

TEST_F(PlannerTest, DrainGivesTheSmallestMoveToTheHostWithHeavyTenantTraffic) {
  for (std::size_t busy_index = 3; busy_index < 8; ++busy_index) {
    FakeFleet fleet(8, 8);
    for (std::uint64_t size = 10; size < 15; ++size) fleet.add_volume(0, 1, 2, size * kGiB);
    fleet.nodes[2].status.free_bytes = 0;
    fleet.nodes[busy_index].status.recent_foreground_rate = kMiB;
    input.draining_nodes = {"n0"};
    EXPECT_EQ(make_drain_plan(fleet).actions.at(4).node_name, fleet.nodes[busy_index].entry.name);
  }
}

TEST_F(PlannerTest, DrainGivesEachHostAnEqualPartWhateverItsNodeCount) {
  FakeFleet fleet(8, 8);
  for (std::size_t index = 3; index < 8; ++index)
    fleet.nodes[index].entry.address = fmt::format("10.0.0.{}:{}", index / 7, index);
  for (int count = 0; count < 20; ++count) fleet.add_volume(0, 1, 2, kGiB);
  fleet.nodes[2].status.free_bytes = 0;
  input.draining_nodes = {"n0"};
  std::map<std::string, int> move_counts;
  for (const PlannedAction& action : make_drain_plan(fleet).actions) ++move_counts[action.node_name];
  EXPECT_EQ(move_counts["n7"], 10);
}

TEST_F(PlannerTest, DrainBalancesTheLinksAndDisksOfThreeHosts) {
  FakeFleet fleet(16, 4);
  for (std::size_t index = 0; index < 16; ++index) fleet.nodes[index].entry.host = fmt::format("h{}", index % 4);
  std::mt19937_64 random(1);
  std::lognormal_distribution<double> size_distribution(14, 1.5);
  for (std::size_t index = 0; index < 800; ++index) {
    const std::size_t rack = 1 + index % 3;
    fleet.add_volume(index % 4 * 4, rack + random() % 4 * 4, 1 + rack % 3,
                     static_cast<std::uint64_t>(size_distribution(random)));
  }
  input.draining_nodes = {"n0", "n4", "n8", "n12"};
  std::map<std::string, double> node_bytes, host_bytes;
  double total_bytes = 0;
  for (const PlannedAction& action : make_drain_plan(fleet).actions) {
    const auto byte_count = static_cast<double>(view.volumes.at(action.volume).allocated_bytes);
    node_bytes[action.node_name] += byte_count;
    host_bytes[view.nodes.find_node(action.node_name)->entry.host] += byte_count;
    total_bytes += byte_count;
  }
  for (const auto& [name, byte_count] : host_bytes) EXPECT_LT(byte_count, 1.005 * total_bytes / 3) << name;
  for (const auto& [name, byte_count] : node_bytes) EXPECT_LT(byte_count, 1.02 * total_bytes / 12) << name;
}

TEST_F(PlannerTest, DrainPrefersTheNodeThatRetainsASeed) {
  for (std::size_t retaining_index = 3; retaining_index < 8; ++retaining_index) {
    FakeFleet fleet(8, 8);
    const Configuration volume = fleet.add_volume(0, 1, 2, kGiB);
    FakeFleet::FakeNode& node = fleet.nodes[retaining_index];
    node.records[volume.volume] = {
        .configuration = volume, .node = node.status.node, .has_data = true, .allocated_bytes = kGiB / 2};
    input.draining_nodes = {"n0"};
    EXPECT_EQ(make_drain_plan(fleet).actions.at(0).node_name, node.entry.name);
  }
}

TEST_F(PlannerTest, DrainKeepsACopiedPartThroughABriefOrAnnouncedOutageOfItsDestination) {
  FakeFleet fleet(5, 5);
  add_move(fleet, fleet.add_volume(0, 1, 2, 100 * kMiB), "n3").copied_bytes = 50 * kMiB;
  input.draining_nodes = {"n0"};
  const auto is_aborted_after = [&](Duration unresponsive_duration) {
    set_unresponsive(fleet, 3, unresponsive_duration);
    return !make_drain_plan(fleet).actions.empty();
  };
  EXPECT_FALSE(is_aborted_after(4s));
  EXPECT_TRUE(is_aborted_after(6s));
  input.crashed_nodes = {"n3"};
  EXPECT_FALSE(is_aborted_after(9s));
  EXPECT_TRUE(is_aborted_after(11s));
  input.maintenance_nodes = {"n3"};
  EXPECT_FALSE(is_aborted_after(14min));
  EXPECT_TRUE(is_aborted_after(16min));
}

TEST_F(PlannerTest, DrainReplacesNoWitnessAndAbortsNoMoveDuringAMassOutage) {
  FakeFleet fleet(8, 8);
  add_move(fleet, fleet.add_volume(0, 1, 2), "n3");
  add_move(fleet, fleet.add_volume(0, 1, 3), "n4");
  input.draining_nodes = {"n0"};
  for (const auto& [duration, expected_count] : {std::pair(input.grace - 1s, 0), {input.grace, 2}}) {
    set_unresponsive(fleet, 2, duration);
    set_unresponsive(fleet, 4, duration);
    EXPECT_EQ(make_drain_plan(fleet).actions.size(), expected_count);
  }
}

TEST_F(PlannerTest, DrainWaitsForAStrandedShardClaimOnlyWhileItsRootCanAdoptIt) {
  FakeFleet fleet(6, 6);
  const Configuration root = fleet.add_volume(3, 4, 5);
  Configuration claim = fleet.add_volume(0, 1, 2);
  claim.generation = 0;
  claim.properties = root.properties;
  claim.properties.parent = ShardParent{root.volume, root.generation, 1};
  fleet.store_records(claim);
  fleet.get_record(1, claim).state = LocalState::catching_up;
  for (const std::size_t index : {0UL, 2UL}) {
    fleet.nodes[index].records.clear();
    fleet.nodes[index].status.node.id.value += 100;  // The disk was erased.
  }
  input.draining_nodes = {"n0"};
  const Plan plan = make_drain_plan(fleet);
  ASSERT_EQ(plan.pending.size(), 1);
  EXPECT_TRUE(plan.pending[0].cause.ends_with("its state is unknown without n0, n2")) << plan.pending[0].cause;

  fleet.store_records(fleet.make_successor(root, 3, 4, 5));
  EXPECT_TRUE(make_drain_plan(fleet).pending.empty());
  EXPECT_TRUE(tracked.empty());
}

TEST_F(PlannerTest, EstimateNamesTheBusiestReceiverSenderOrRateLimit) {
  FakeFleet fleet(9, 9);
  for (std::size_t index = 0; index < 12; ++index) fleet.add_volume(0, 1 + index % 8, 1 + (index + 1) % 8, 85 * kMiB);
  input.draining_nodes = {"n0"};
  Plan plan = make_drain_plan(fleet);
  PlanEstimate estimate = estimate_plan(view, plan, 100 * kMiB, 0);
  EXPECT_EQ(estimate.move_count, 12);
  EXPECT_NEAR(estimate.seconds, 2, 0.01);
  EXPECT_TRUE(estimate.bottleneck.contains("receives 170")) << estimate.bottleneck;
  EXPECT_NEAR(estimate_plan(view, plan, 100 * kMiB, 85 * kMiB).seconds, 12, 0.01);
  // Only n0 and n1 hold these.
  for (std::size_t index = 0; index < 40; ++index) fleet.add_volume(0, 1, 2, 85 * kMiB);
  plan = make_drain_plan(fleet);
  estimate = estimate_plan(view, plan, 100 * kMiB, 0);
  EXPECT_NEAR(estimate.seconds, 21, 0.1);
  EXPECT_TRUE(estimate.bottleneck.contains("sends")) << estimate.bottleneck;
}

TEST_F(PlannerTest, DrainReplacesAWitnessThatEndedInTheRackOfACopy) {
  FakeFleet fleet(8, 4);
  const VolumeId id = fleet.add_volume(1, 2, 5).volume;
  input.draining_nodes = {"n0", "n4"};
  EXPECT_TRUE(make_drain_plan(fleet).actions.empty());

  tracked = {id};
  const Plan plan = make_drain_plan(fleet);
  ASSERT_EQ(plan.actions.size(), 1);
  EXPECT_EQ(view.nodes.find_node(std::get<VerbRequest>(plan.actions[0].request).node_name)->entry.rack, "r3");
  EXPECT_EQ(plan.pending.size(), 1);

  input.attempts[id].count = 3;
  EXPECT_TRUE(make_drain_plan(fleet).pending.empty());
}

}  // namespace
}  // namespace fhv
