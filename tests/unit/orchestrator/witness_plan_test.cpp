#include "orchestrator/witness_plan.h"

#include "planner_fixture.h"
#include "simulated_fleet.h"

namespace fhv {
namespace {

class WitnessBalanceTest : public PlannerTest {
 protected:
  static std::size_t get_index(std::string_view node_name) { return std::stoul(std::string(node_name.substr(1))); }

  Plan make_balance_plan(FakeFleet& fleet) { return make_plan(fleet, plan_witness_balance); }

  // Applies the plans until one is empty, and returns the number of changes.
  std::size_t balance_fleet(FakeFleet& fleet) {
    std::size_t change_count = 0;
    for (Plan plan; !(plan = make_balance_plan(fleet)).actions.empty(); change_count += plan.actions.size()) {
      for (const PlannedAction& action : plan.actions) {
        const VolumeView& volume = view.volumes.at(action.volume);
        const Configuration& old = volume.configuration;
        const std::size_t witness = get_index(std::get<VerbRequest>(action.request).node_name);
        for (const Member& copy : {old.owner, old.mirror})
          EXPECT_NE(fleet.nodes[witness].entry.rack, fleet.nodes[get_index(copy.name)].entry.rack);
        fleet.nodes[get_index(old.witness.name)].records.erase(action.volume);
        fleet.store_records(fleet.make_successor(old, get_index(old.owner.name), get_index(old.mirror.name), witness),
                            volume.allocated_bytes);
      }
    }
    return change_count;
  }

  // Returns the most that one host receives when another fails, over the mean or the largest copy if that is more.
  static double compute_repair_ratio(FakeFleet& fleet) {
    std::map<std::string, std::map<std::string, double>> received_bytes;
    std::map<std::string, double> total_bytes, largest_bytes;
    for (const FleetView view = fleet.scan(); const auto& [id, volume] : view.volumes) {
      const auto byte_count = static_cast<double>(volume.allocated_bytes);
      for (const Member& copy : {volume.configuration.owner, volume.configuration.mirror}) {
        received_bytes[copy.name][volume.configuration.witness.name] += byte_count;
        total_bytes[copy.name] += byte_count;
        largest_bytes[copy.name] = std::max(largest_bytes[copy.name], byte_count);
      }
    }
    double ratio = 0;
    for (const auto& [name, receivers] : received_bytes) {
      const double mean_bytes = total_bytes[name] / static_cast<double>(fleet.nodes.size() - 1);
      for (const auto& [receiver, byte_count] : receivers)
        ratio = std::max(ratio, byte_count / std::max(mean_bytes, largest_bytes[name]));
    }
    return ratio;
  }
};

TEST_F(WitnessBalanceTest, BringsEveryRepairNearItsRooflineAndEnds) {
  FakeFleet fleet = make_large_fleet();
  const double ratio_before = compute_repair_ratio(fleet);
  const std::size_t change_count = balance_fleet(fleet);
  const double ratio_after = compute_repair_ratio(fleet);
  fmt::print("ratio {:.2f} before and {:.2f} after {} changes\n", ratio_before, ratio_after, change_count);
  EXPECT_GT(ratio_before, 1.8);
  EXPECT_LT(ratio_after, 1.3);
  EXPECT_LT(change_count, view.volumes.size() / 10);
}

TEST_F(WitnessBalanceTest, LeavesFewOrSmallVolumesAlone) {
  FakeFleet small_fleet(6, 6), sparse_fleet(6, 6);
  for (int count = 0; count < 100; ++count) small_fleet.add_volume(0, 1, 2, 256 * kKiB);
  EXPECT_TRUE(make_balance_plan(small_fleet).actions.empty());
  for (int count = 0; count < 31; ++count) sparse_fleet.add_volume(0, 1, 2, kGiB);
  EXPECT_TRUE(make_balance_plan(sparse_fleet).actions.empty());
  sparse_fleet.add_volume(0, 1, 2, kGiB);
  EXPECT_FALSE(make_balance_plan(sparse_fleet).actions.empty());
}

TEST_F(WitnessBalanceTest, KeepsTheRacksApartAndChangesNoVolumeThatMovesOrLacksAMember) {
  // Every other node shares a rack with a copy.
  FakeFleet crowded_fleet(5, 3);
  for (int count = 0; count < 40; ++count) crowded_fleet.add_volume(0, 1, 2, kGiB);
  EXPECT_TRUE(make_balance_plan(crowded_fleet).actions.empty());

  FakeFleet moving_fleet(6, 6);
  for (int count = 0; count < 40; ++count) add_move(moving_fleet, moving_fleet.add_volume(0, 1, 2, kGiB), "n3");
  EXPECT_TRUE(make_balance_plan(moving_fleet).actions.empty());

  FakeFleet degraded_fleet(6, 6);
  for (int count = 0; count < 40; ++count) degraded_fleet.add_volume(0, 1, 2, kGiB);
  set_unresponsive(degraded_fleet, 1, 1s);
  EXPECT_TRUE(make_balance_plan(degraded_fleet).actions.empty());
}

using WitnessBalanceInFleet = SimulatedFleet;

TEST_F(WitnessBalanceInFleet, OrchestratorSpreadsTheWitnessesOfOnePairOfHosts) {
  data_size = 2 * kMiB;
  start_cluster(6, 6, 0);
  const std::vector<NodeEntry> others = select_nodes(get_transport(), "", {"n3", "n4", "n5"}).value();
  caller->run_task(set_intent(get_transport(), others, {.is_cordoned = true}));
  for (int index = 0; index < 40; ++index) {
    specs.push_back({make_spec(fmt::format("v{}", index)).properties, "n0", "n1"});
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.back(), "test")));
  }
  ASSERT_EQ(caller->run_task(access_volumes(true)), specs.size());
  caller->run_task(set_intent(get_transport(), others, {.is_cordoned = false}));
  ASSERT_EQ(scan().nodes.get_status("n2")->witness_count, specs.size());

  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(2min);

  // The bound is 52 MiB. The moves of the sender balance replace some witnesses too.
  EXPECT_LE(scan().nodes.get_status("n2")->witness_count, 26);
  std::size_t change_count = 0;
  for (const FleetView view = scan(); const auto& [id, volume] : view.volumes) {
    const LocateRequest request{.volume = id, .includes_history = true};
    const VolumeStatus owner = caller->call_node(volume.configuration.owner.name, request).value();
    change_count += std::ranges::count(owner.configuration.history, kWitnessBalanceInitiator, &HistoryEntry::initiator);
  }
  EXPECT_GT(change_count, 0);
  EXPECT_LE(change_count, 20);
  expect_redundant_data();
}

}  // namespace
}  // namespace fhv
