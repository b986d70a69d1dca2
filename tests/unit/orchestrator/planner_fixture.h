#pragma once

#include <gtest/gtest.h>

#include <random>

#include "orchestrator/planners.h"
#include "support/fake_fleet.h"

namespace fhv {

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
  void set_unresponsive(FakeFleet& fleet, std::size_t index, Duration unresponsive_duration) {
    fleet.nodes[index].is_unresponsive = true;
    input.unresponsive_durations[fleet.nodes[index].entry.name] = unresponsive_duration;
  }

  FleetView view;
  PlanInput input{view};
  std::set<VolumeId> tracked;
};

inline std::vector<std::string> list_descriptions(const Plan& plan) {
  std::vector<std::string> descriptions;
  descriptions.reserve(plan.actions.size());
  for (const PlannedAction& action : plan.actions) descriptions.push_back(action.description);
  return descriptions;
}

using Descriptions = std::vector<std::string>;

// Adds a drain's move from the owner, as the owner reports it.
inline MoveStatus& add_move(FakeFleet& fleet, const Configuration& configuration, const std::string& destination_name) {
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
inline FakeFleet make_large_fleet() {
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

}  // namespace fhv
