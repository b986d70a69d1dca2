#include "orchestrator/planners.h"

#include <gtest/gtest.h>

#include <random>

#include "orchestrator/sender_balance.h"
#include "support/fake_fleet.h"

namespace fhv {
namespace {

class PlannerTest : public testing::Test {
 protected:
  template <typename PlanFunction>
  Plan make_plan(FakeFleet& fleet, PlanFunction plan_function) {
    view = fleet.scan();
    Planner planner(input);
    plan_function(planner);
    return std::move(planner).finish();
  }
  Plan make_drain_plan(FakeFleet& fleet) {
    return make_plan(fleet, [&](Planner& planner) { plan_drain(planner, tracked); });
  }
  Plan make_repair_plan(FakeFleet& fleet, const std::set<VolumeId>& overdue = {}) {
    return make_plan(fleet, [&](Planner& planner) { plan_repair(planner, {}, overdue); });
  }
  void set_silent(FakeFleet& fleet, std::size_t index, Duration silence) {
    fleet.nodes[index].is_silent = true;
    input.silences[fleet.nodes[index].entry.name] = silence;
  }

  FleetView view;
  PlanInput input{view};
  std::set<VolumeId> tracked;
};

std::vector<std::string> list_descriptions(const Plan& plan) {
  std::vector<std::string> descriptions;
  descriptions.reserve(plan.actions.size());
  for (const PlannedAction& action : plan.actions) descriptions.push_back(action.description);
  return descriptions;
}

using Descriptions = std::vector<std::string>;

// Adds a drain's move from the owner, as the owner reports it.
MoveStatus& add_move(FakeFleet& fleet, const Configuration& configuration, const std::string& destination_name) {
  const MovePlan plan{.id = MoveId{1},
                      .source = configuration.owner.id,
                      .source_name = configuration.owner.name,
                      .destination_name = destination_name,
                      .hands_off_when_ready = true,
                      .initiator = "drain"};
  return fleet.get_record(configuration.owner.id.value - 1, configuration)
      .move.emplace(MoveStatus{plan, MovePhase::seeding});
}

// 100 nodes in 10 racks, with 4,000 volumes of log-normal size.
FakeFleet make_large_fleet() {
  FakeFleet fleet(100, 10);
  std::mt19937_64 random(1);
  std::lognormal_distribution<double> size_distribution(18, 1);
  for (int count = 0; count < 4000;) {
    const std::size_t owner = random() % 100, mirror = random() % 100, witness = random() % 100;
    if (std::set({owner % 10, mirror % 10, witness % 10}).size() < 3) continue;
    fleet.add_volume(owner, mirror, witness,
                     std::min(static_cast<std::uint64_t>(size_distribution(random)), 800 * kMiB));
    ++count;
  }
  return fleet;
}

TEST_F(PlannerTest, DrainStartsEverythingAtOnceAndBalancesBothEndsOfTheLinks) {
  FakeFleet fleet = make_large_fleet();
  std::size_t role_count = 0;
  for (std::size_t index = 0; index < 100; index += 10) {
    input.draining_nodes.insert(fleet.nodes[index].entry.name);
    role_count += fleet.nodes[index].records.size();
  }
  const Plan plan = make_drain_plan(fleet);
  ASSERT_EQ(plan.actions.size(), role_count);
  std::map<std::string, double> received_bytes;
  std::map<std::string, double> sent_bytes;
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
    sent_bytes[move.source_name] += bytes * move.source_share_permille.value() / 1000;
    sent_bytes[staying_name] += bytes * (1000 - move.source_share_permille.value()) / 1000;
  }
  for (const auto& [name, bytes] : received_bytes) EXPECT_LT(bytes, 1.03 * total_bytes / 90) << name;
  for (const auto& [name, bytes] : sent_bytes) EXPECT_LT(bytes, 1.3 * total_bytes / 90) << name;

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

TEST_F(PlannerTest, F30AbortsMoveToDeadDestinationButNeverSlowMove) {
  FakeFleet fleet(5, 5);
  add_move(fleet, fleet.add_volume(0, 1, 2), "n3").idle_ms = 24 * 3'600'000;
  input.draining_nodes = {"n0"};
  EXPECT_TRUE(make_drain_plan(fleet).actions.empty());
  set_silent(fleet, 3, 1s);
  EXPECT_TRUE(make_drain_plan(fleet).actions.empty());
  set_silent(fleet, 3, 10s);
  EXPECT_EQ(list_descriptions(make_drain_plan(fleet)),
            Descriptions{"abort move 0000000000000001 to n3, which is unreachable"});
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
      input.receive_rates[destination_name] = {.transfer = 100e6, .is_measured = true};
    }
  }

  // Returns the destinations of the aborted moves.
  std::multiset<std::string> list_aborts() {
    const Plan plan = make_plan(fleet, [&](Planner& planner) {
      plan_drain(planner, tracked);
      plan_redirects(planner, budget);
    });
    std::multiset<std::string> names;
    for (const PlannedAction& action : plan.actions) {
      EXPECT_EQ(std::get<VerbRequest>(action.request).verb, Verb::abort);
      names.insert(view.volumes.at(action.volume).move->plan.destination_name);
    }
    return names;
  }

  FakeFleet fleet{30, 30};
  std::vector<MoveStatus*> moves;
  RedirectBudget budget;
};

TEST_F(RedirectTest, RelievesHostWithTenantTrafficOrSlowLinkButNotOneWithBusySenders) {
  input.receive_rates["n10"].transfer = 60e6;
  EXPECT_TRUE(list_aborts().empty());
  input.receive_rates["n10"].foreground = 40e6;
  EXPECT_EQ(list_aborts(), (std::multiset<std::string>{"n10", "n10", "n10"}));
  input.receive_rates["n10"] = {.transfer = 10e6, .is_measured = true};
  EXPECT_EQ(list_aborts().count("n10"), 9);
}

TEST_F(RedirectTest, LeavesAdoptedMovesAndLimitedDrainsAlone) {
  input.receive_rates["n10"].transfer = 10e6;
  fleet.nodes[0].status.intent.drain_rate_limit = kMiB;
  EXPECT_TRUE(list_aborts().empty());
  fleet.nodes[0].status.intent.drain_rate_limit = 0;
  input.own_moves.clear();
  EXPECT_TRUE(list_aborts().empty());
}

TEST_F(RedirectTest, SkipsMoveWhoseSourceIsNoLongerAMember) {
  input.receive_rates["n10"].transfer = 10e6;
  for (MoveStatus* move : moves) move->plan.source = NodeId{1000};
  const Plan plan = make_plan(fleet, [&](Planner& planner) { plan_redirects(planner, budget); });
  EXPECT_TRUE(plan.actions.empty());
}

TEST_F(RedirectTest, F30DiscardsAtMostATwentiethOfTheBytes) {
  for (MoveStatus* move : moves) move->copied_bytes = 50 * kMiB;
  input.receive_rates["n10"].transfer = 1e6;
  std::size_t abort_count = 0;
  for (int pass = 0; pass < 100; ++pass) abort_count += list_aborts().size();
  EXPECT_EQ(abort_count, 20);
}

TEST(ReceiveRateMeter, SkipsTheStartOfTransfersAndForgetsAnEarlierBoot) {
  ReceiveRateMeter meter;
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
  set_silent(fleet, 2, 59s);
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
  set_silent(fleet, 2, 60s);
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

TEST_F(PlannerTest, F29RepairWaitsAndLimitsTransfersWhenRackIsSilent) {
  FakeFleet fleet = make_large_fleet();
  set_silent(fleet, 0, 10s);
  const NodeStatus& status = fleet.nodes[0].status;
  EXPECT_EQ(make_repair_plan(fleet).actions.size(), status.owner_count + status.mirror_count);
  for (std::size_t index = 0; index < 100; index += 10) set_silent(fleet, index, 120s);
  EXPECT_TRUE(make_repair_plan(fleet).actions.empty());
  for (std::size_t index = 0; index < 100; index += 10) set_silent(fleet, index, 180s);
  std::map<std::string, int> backfill_counts;
  for (const PlannedAction& action : make_repair_plan(fleet).actions) {
    if (std::holds_alternative<ReportSilentRequest>(action.request))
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

TEST_F(PlannerTest, RebalanceFillsNewNodesInRoundsAndThenEnds) {
  FakeFleet fleet(6, 3);
  for (std::size_t index = 0; index < 60; ++index) fleet.add_volume(index % 3, (index + 1) % 3, (index + 2) % 3, kGiB);
  const auto get_index = [](const std::string& name) { return std::stoul(name.substr(1)); };
  std::map<std::string, int> changes;
  MoveLog moves;
  for (int round = 0;; ++round) {
    const Plan plan = make_plan(fleet, [&](Planner& planner) { plan_rebalance(planner, RebalanceGoal::fill, moves); });
    if (plan.actions.empty()) break;
    ASSERT_LT(round, 3);
    for (const PlannedAction& action : plan.actions) {
      const MovePlan& move = moves.emplace(action.volume, std::get<SeedRequest>(action.request).plan)->second;
      const Configuration& old = view.volumes.at(action.volume).configuration;
      const std::size_t staying_index = get_index(move.source == old.owner.id ? old.mirror.name : old.owner.name);
      const std::size_t destination_index = get_index(move.destination_name);
      ASSERT_NE(staying_index % 3, destination_index % 3);
      for (FakeFleet::FakeNode& node : fleet.nodes) node.records.erase(action.volume);
      fleet.store_records(
          fleet.make_successor(old, staying_index, destination_index, 3 - staying_index % 3 - destination_index % 3),
          kGiB);
      --changes[move.source_name];
      ++changes[move.destination_name];
    }
  }
  ASSERT_EQ(changes.size(), 6);
  for (const auto& [name, change] : changes) EXPECT_NEAR(change, name < "n3" ? -20 : 20, 1) << name;
}

// Returns, for each rack, the bytes of its busiest surviving holder over the mean of that holder's rack.
std::vector<double> list_share_ratios(const FleetView& view) {
  std::array<std::array<double, 100>, 10> shares{};
  for (const auto& [id, volume] : view.volumes) {
    const std::size_t owner = volume.configuration.owner.id.value - 1;
    const std::size_t mirror = volume.configuration.mirror.id.value - 1;
    shares[owner % 10][mirror] += static_cast<double>(volume.allocated_bytes);
    shares[mirror % 10][owner] += static_cast<double>(volume.allocated_bytes);
  }
  std::vector<double> ratios;
  for (const auto& node_bytes : shares) {
    std::array<double, 10> rack_bytes{};
    for (std::size_t node = 0; node < 100; ++node) rack_bytes[node % 10] += node_bytes[node];
    double& ratio = ratios.emplace_back();
    for (std::size_t node = 0; node < 100; ++node)
      ratio = std::max(ratio, 10 * node_bytes[node] / (rack_bytes[node % 10] + 1));
  }
  return ratios;
}

TEST_F(PlannerTest, SpreadEvensTheSendersOfEveryRackAndKeepsEachCopyInItsRack) {
  FakeFleet fleet = make_large_fleet();
  for (const double ratio : list_share_ratios(fleet.scan())) EXPECT_GT(ratio, 1.8);
  MoveLog moves;
  for (int round = 0;; ++round) {
    const Plan plan =
        make_plan(fleet, [&](Planner& planner) { plan_rebalance(planner, RebalanceGoal::spread, moves); });
    if (plan.actions.empty()) break;
    ASSERT_LT(round, 5);
    for (const PlannedAction& action : plan.actions) {
      const MovePlan& move = moves.emplace(action.volume, std::get<SeedRequest>(action.request).plan)->second;
      const VolumeView& volume = view.volumes.at(action.volume);
      const Configuration& old = volume.configuration;
      const std::size_t destination_index = std::stoul(move.destination_name.substr(1));
      ASSERT_EQ((move.source.value - 1) % 10, destination_index % 10);
      for (FakeFleet::FakeNode& node : fleet.nodes) node.records.erase(action.volume);
      const Member& staying = get_other_copy(old, find_role(old, move.source));
      fleet.store_records(fleet.make_successor(old, staying.id.value - 1, destination_index, old.witness.id.value - 1),
                          volume.allocated_bytes);
    }
  }
  for (const double ratio : list_share_ratios(view)) EXPECT_LT(ratio, 1.5);
  EXPECT_LT(moves.size(), 2 * view.volumes.size() / 4);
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

TEST(BalanceSenders, GivesSharedSourceToTheBusiestOtherCopy) {
  const Host source, busy, idle;
  std::vector<Transfer> transfers = {{&source, &busy, 1000}, {&source, &busy, 1000}, {&source, &idle, 500}};
  balance_senders(transfers);
  EXPECT_NEAR(transfers[0].source_share_permille + transfers[1].source_share_permille, 1000, 2);
  EXPECT_EQ(transfers[2].source_share_permille, 0);
}

}  // namespace
}  // namespace fhv
