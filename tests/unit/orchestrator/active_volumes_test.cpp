#include "planner_fixture.h"

namespace fhv {
namespace {

using ActiveVolumesTest = PlannerTest;

TEST_F(ActiveVolumesTest, PlanIsTheSameWhetherVolumesAreSummedOrVisited) {
  FakeFleet fleet = make_large_fleet();
  view = fleet.scan();
  for (std::size_t index = 0; index < 100; index += 10) input.draining_nodes.insert(fleet.nodes[index].entry.name);
  const auto active_volumes = std::make_shared<ActiveVolumes>(view, input.draining_nodes);
  input.active_volumes = active_volumes;
  const auto describe_plan = [&] {
    Planner planner(input);
    Descriptions lines;
    for (const Candidate& candidate : planner.get_placement().get_candidates()) {
      lines.push_back(fmt::format("{} {} {}", candidate.load.allocated_bytes, candidate.load.copy_count,
                                  candidate.host->get_rack_share(3).allocated_bytes));
    }
    plan_drain(planner, tracked);
    std::ranges::copy(list_descriptions(std::move(planner).finish()), std::back_inserter(lines));
    return lines;
  };
  const Descriptions summed = describe_plan();
  EXPECT_EQ(active_volumes->get_volumes().size(), tracked.size());
  EXPECT_LT(tracked.size(), view.volumes.size() / 3);
  for (const auto& [id, volume] : view.volumes) active_volumes->activate_volume(id);
  EXPECT_EQ(describe_plan(), summed);
}

// A scope turns the lower bounds off.
TEST_F(ActiveVolumesTest, PlacementChoosesAsIfItRankedEveryNode) {
  FakeFleet fleet = make_large_fleet();
  view = fleet.scan();
  Planner planner(input);
  std::vector<Candidate*> scope;
  for (Candidate& candidate : planner.get_placement().get_candidates()) scope.push_back(&candidate);
  for (const auto& [id, volume] : view.volumes) {
    if (id.value > 600) break;
    const Role role = id.value % 2 == 0 ? Role::mirror : Role::witness;
    const Relocation relocation = planner.choose_relocation(volume, role, {}).value();
    ASSERT_EQ(relocation.destination, planner.choose_relocation(volume, role, {.scope = scope}).value().destination);
    planner.assign_relocation(volume, relocation);
  }
}

}  // namespace
}  // namespace fhv
