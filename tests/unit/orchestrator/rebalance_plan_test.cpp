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
    const Plan plan = make_plan(fleet, [&](Planner& planner) { plan_rebalance(planner, moves); });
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

}  // namespace
}  // namespace fhv
