#include "orchestrator/drain_estimate.h"
#include "planner_fixture.h"
#include "simulated_fleet.h"

namespace fhv {
namespace {

class SenderBalanceTest : public PlannerTest {
 protected:
  static std::size_t get_index(std::string_view node_name) { return std::stoul(std::string(node_name.substr(1))); }

  // Places volumes of log-normal size at random, which is what growth after their placement amounts to.
  static FakeFleet make_grown_fleet(std::size_t node_count, std::size_t rack_count, std::size_t volume_count,
                                    std::uint64_t max_bytes, double log_mean = 16) {
    FakeFleet fleet(node_count, rack_count);
    std::mt19937_64 random(1);
    std::lognormal_distribution<double> size_distribution(log_mean, 1.5);
    while (volume_count > 0) {
      const std::size_t owner = random() % node_count, mirror = random() % node_count, witness = random() % node_count;
      if (std::set({owner % rack_count, mirror % rack_count, witness % rack_count}).size() < 3) continue;
      fleet.add_volume(owner, mirror, witness,
                       std::min(static_cast<std::uint64_t>(size_distribution(random)), max_bytes));
      --volume_count;
    }
    return fleet;
  }

  Plan make_balance_plan(FakeFleet& fleet, const std::set<VolumeId>& skipped = {}) {
    return make_plan(fleet, [&](Planner& planner) { plan_sender_balance(planner, skipped); });
  }

  // Applies the plans until one is empty, and returns the moved share of the stored bytes.
  double balance_fleet(FakeFleet& fleet) {
    double moved_bytes = 0, stored_bytes = 0;
    for (Plan plan; !(plan = make_balance_plan(fleet)).actions.empty();) {
      std::set<std::string> node_names;
      for (const PlannedAction& action : plan.actions) {
        const MovePlan& move = std::get<SeedRequest>(action.request).plan;
        EXPECT_TRUE(node_names.insert(move.source_name).second && node_names.insert(move.destination_name).second);
        const VolumeView& volume = view.volumes.at(action.volume);
        const Configuration& old = volume.configuration;
        for (const Member& member : {old.owner, old.mirror, old.witness})
          fleet.nodes[get_index(member.name)].records.erase(action.volume);
        const Member& staying = get_other_copy(old, find_role(old, move.source));
        std::string witness_name = move.destination_name == old.witness.name ? move.source_name : old.witness.name;
        if (!move.new_witness_name.empty()) witness_name = move.new_witness_name;
        fleet.store_records(fleet.make_successor(old, get_index(staying.name), get_index(move.destination_name),
                                                 get_index(witness_name)),
                            volume.allocated_bytes);
        moved_bytes += static_cast<double>(volume.allocated_bytes);
      }
    }
    for (const auto& [id, volume] : view.volumes) stored_bytes += 2 * static_cast<double>(volume.allocated_bytes);
    return moved_bytes / stored_bytes;
  }

  // Returns the longest time that the links allow for one rack's drain, over the longest roofline.
  double get_drain_ratio(FakeFleet& fleet, std::size_t rack_count) {
    view = fleet.scan();
    double longest_seconds = 0, longest_roofline = 0;
    for (std::size_t rack = 0; rack < std::min(rack_count, 10UL); ++rack) {
      input.draining_nodes.clear();
      for (std::size_t index = rack; index < fleet.nodes.size(); index += rack_count)
        input.draining_nodes.insert(fleet.nodes[index].entry.name);
      Planner planner(input);
      plan_drain(planner, tracked);
      const Plan plan = std::move(planner).finish();
      double total_bytes = 0;
      for (const PlannedAction& action : plan.actions) {
        if (!std::holds_alternative<SeedRequest>(action.request)) continue;
        const auto byte_count = static_cast<double>(view.volumes.at(action.volume).allocated_bytes);
        total_bytes += byte_count;
        longest_roofline = std::max(longest_roofline, byte_count);
      }
      const auto destination_count = static_cast<double>(fleet.nodes.size() - input.draining_nodes.size());
      longest_roofline = std::max(longest_roofline, total_bytes / destination_count);
      longest_seconds = std::max(longest_seconds, estimate_plan(view, plan, 1 / kExpectedLinkEfficiency, 0).seconds);
    }
    input.draining_nodes.clear();
    return longest_seconds / longest_roofline;
  }

  // Returns the most that one host sends when another fails, over the roofline of the fullest host's repair.
  static double get_repair_ratio(FakeFleet& fleet) {
    std::map<std::set<std::string>, double> shared_bytes;
    std::map<std::string, double> host_bytes;
    double most_shared_bytes = 0, roofline_bytes = 0;
    for (const FleetView view = fleet.scan(); const auto& [id, volume] : view.volumes) {
      const auto byte_count = static_cast<double>(volume.allocated_bytes);
      const std::set names{volume.configuration.owner.name, volume.configuration.mirror.name};
      most_shared_bytes = std::max(most_shared_bytes, shared_bytes[names] += byte_count);
      for (const std::string& name : names) {
        host_bytes[name] += byte_count;
        roofline_bytes =
            std::max({roofline_bytes, byte_count, host_bytes[name] / static_cast<double>(fleet.nodes.size() - 1)});
      }
    }
    return most_shared_bytes / roofline_bytes;
  }
};

TEST_F(SenderBalanceTest, BringsEveryDrainNearItsRooflineAndEnds) {
  struct TestCase {
    std::size_t node_count, rack_count, volume_count;
    std::uint64_t max_bytes;
  };
  // The second has about as many copies in a rack as the fleet has hosts, as a large fleet does.
  for (const TestCase& test_case : {TestCase{100, 10, 2000, 80 * kMiB}, {120, 40, 3200, 27 * kMiB}}) {
    SCOPED_TRACE(testing::Message() << test_case.rack_count << " racks");
    FakeFleet fleet =
        make_grown_fleet(test_case.node_count, test_case.rack_count, test_case.volume_count, test_case.max_bytes);
    const double ratio_before = get_drain_ratio(fleet, test_case.rack_count);
    const double moved_share = balance_fleet(fleet);
    const double ratio_after = get_drain_ratio(fleet, test_case.rack_count);
    fmt::print("ratio {:.2f} before and {:.2f} after moving {:.3f} of the bytes\n", ratio_before, ratio_after,
               moved_share);
    EXPECT_GT(ratio_before, 1.25);
    EXPECT_LT(ratio_after, 1.15);
    EXPECT_LT(moved_share, 0.3);
  }
}

TEST_F(SenderBalanceTest, BringsEveryRepairWithinOneAndAHalfRooflinesAndEnds) {
  FakeFleet fleet = make_grown_fleet(30, 6, 3000, 4 * kGiB, /*log_mean=*/20);
  const double ratio_before = get_repair_ratio(fleet);
  const double moved_share = balance_fleet(fleet);
  const double ratio_after = get_repair_ratio(fleet);
  fmt::print("ratio {:.2f} before and {:.2f} after moving {:.3f} of the bytes\n", ratio_before, ratio_after,
             moved_share);
  EXPECT_GT(ratio_before, 2);
  EXPECT_LT(ratio_after, 1.5);
  EXPECT_LT(moved_share, 0.2);
}

TEST_F(SenderBalanceTest, AbortsItsMoveIfARepairNeedsTheLinkOfEitherCopy) {
  FakeFleet fleet(7, 7);
  add_move(fleet, fleet.add_volume(0, 1, 2, kGiB), "n3").plan.initiator = kSenderBalanceInitiator;
  const Configuration repaired = fleet.add_volume(1, 4, 5, kGiB);
  set_unresponsive(fleet, 5, 3s);
  EXPECT_TRUE(make_balance_plan(fleet).actions.empty());
  fleet.get_record(4, repaired).is_complete = false;
  fleet.get_record(4, repaired).allocated_bytes = 0;
  EXPECT_EQ(list_descriptions(make_balance_plan(fleet)),
            Descriptions{"abort move 0000000000000001 to n3, which would delay a repair"});
}

TEST_F(SenderBalanceTest, LeavesEvenSmallAndSkippedPopulationsAlone) {
  FakeFleet even_fleet = make_grown_fleet(4, 4, 1600, kGiB);
  EXPECT_TRUE(make_balance_plan(even_fleet).actions.empty());
  FakeFleet fleet(6, 6);
  for (int count = 0; count < 200; ++count) fleet.add_volume(0, 1, 2, 64 * kKiB);
  for (int count = 0; count < 31; ++count) fleet.add_volume(0, 1, 2, kGiB);
  EXPECT_TRUE(make_balance_plan(fleet).actions.empty());
  fleet.add_volume(0, 1, 2, kGiB);
  EXPECT_FALSE(make_balance_plan(fleet).actions.empty());
  std::set<VolumeId> skipped;
  for (const auto& [id, volume] : view.volumes) skipped.insert(id);
  EXPECT_TRUE(make_balance_plan(fleet, skipped).actions.empty());
}

TEST_F(SenderBalanceTest, DrainAbortsItsMoveOfTheCopyThatStays) {
  FakeFleet fleet(5, 5);
  add_move(fleet, fleet.add_volume(0, 1, 2, kGiB), "n3").plan.initiator = kSenderBalanceInitiator;
  input.draining_nodes = {"n0"};
  EXPECT_TRUE(make_drain_plan(fleet).actions.empty());
  input.draining_nodes = {"n1"};
  EXPECT_EQ(list_descriptions(make_drain_plan(fleet)),
            Descriptions{"abort move 0000000000000001 to n3, which would delay a drain"});
}

TEST_F(SimulatedFleet, OrchestratorBoundsTheSharesOfVolumesThatGrowOnTwoHosts) {
  start_cluster(8, 8, 0);
  const auto orchestrator = start_orchestrator("orchestrator");
  for (int index = 0; index < 70; ++index) {
    VolumeSpec& spec = specs.emplace_back(make_spec(fmt::format("v{}", index)));
    spec.owner_name = "n0";
    spec.mirror_name = "n1";
  }
  caller->run_task(create_volumes(get_transport(), specs, "test"));
  cluster->simulator.run_for(10s);
  ASSERT_EQ(caller->run_task(access_volumes(true)), specs.size());
  cluster->simulator.run_for(120s);
  std::map<std::set<std::string>, int> pair_counts;
  for (const auto& [id, volume] : scan().volumes) {
    EXPECT_LE(volume.configuration.generation, 2);
    ++pair_counts[{volume.configuration.owner.name, volume.configuration.mirror.name}];
  }
  for (const auto& [names, count] : pair_counts) EXPECT_LE(count, 16);
  expect_redundant_data();
}

}  // namespace
}  // namespace fhv
