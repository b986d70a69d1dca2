#include "planner_fixture.h"

namespace fhv {
namespace {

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

}  // namespace
}  // namespace fhv
