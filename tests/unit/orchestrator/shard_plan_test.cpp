// Every planner keeps the shards of a volume on different hosts while a host without one is available.

#include "planner_fixture.h"

namespace fhv {
namespace {

constexpr VolumeId kRootId{1000};

class ShardPlanTest : public PlannerTest {
 protected:
  ShardPlanTest() {
    for (FakeFleet::FakeNode& node : fleet.nodes) {
      node.status.capacity_bytes = node.status.free_bytes = 100 * kGiB;
      node.status.provisioned_bytes = 0;
    }
  }

  void add_shard(std::size_t owner, std::size_t mirror, std::uint64_t allocated_bytes) {
    Configuration shard = fleet.add_volume(owner, mirror, 6, allocated_bytes);
    shard.properties.parent = ShardParent{kRootId, 0, ++shard_count};
    for (const std::size_t index : {owner, mirror, 6UL}) fleet.get_record(index, shard).configuration = shard;
  }

  // Adds bytes that no planner can move.
  void add_detached_volume(std::size_t owner, std::size_t mirror, std::uint64_t allocated_bytes) {
    fleet.get_record(owner, fleet.add_volume(owner, mirror, 6, allocated_bytes)).state = LocalState::detached;
  }

  static std::multiset<std::string> list_destinations(const Plan& plan) {
    std::multiset<std::string> names;
    for (const PlannedAction& action : plan.actions) names.insert(action.node_name);
    return names;
  }

  // n0 and n1 are at 80%. The emptiest nodes, n2 and n3, already have a shard; n4 and n5 have none.
  void add_uneven_volumes() {
    fleet.nodes[6].status.intent.is_cordoned = true;
    add_shard(0, 1, 10 * kGiB);
    add_detached_volume(0, 1, 70 * kGiB);
    add_shard(2, 3, kGiB);
    add_detached_volume(4, 5, 20 * kGiB);
  }

  FakeFleet fleet{7, 7};
  std::uint32_t shard_count = 0;
};

TEST_F(ShardPlanTest, EvictionPrefersAFullerHostWithoutAShard) {
  add_uneven_volumes();
  const std::multiset<std::string> names = list_destinations(make_repair_plan(fleet));
  ASSERT_EQ(names.size(), 1);
  EXPECT_GE(*names.begin(), "n4");
}

TEST_F(ShardPlanTest, RebalancePrefersAFullerHostWithoutAShard) {
  add_uneven_volumes();
  const std::multiset<std::string> names =
      list_destinations(make_plan(fleet, [](Planner& planner) { plan_rebalance(planner, {}); }));
  ASSERT_EQ(names.size(), 1);
  EXPECT_GE(*names.begin(), "n4");
}

TEST_F(ShardPlanTest, DrainPrefersAFullerHostWithoutAShard) {
  add_uneven_volumes();
  input.draining_nodes = {"n0"};
  const std::multiset<std::string> names = list_destinations(make_drain_plan(fleet));
  ASSERT_EQ(names.size(), 1);
  EXPECT_GE(*names.begin(), "n4");
}

TEST_F(ShardPlanTest, RebalanceEvensOutHostsThatAllHaveShards) {
  fleet.nodes[6].status.intent.is_cordoned = true;
  for (int count = 0; count < 4; ++count) add_shard(0, 1, 10 * kGiB);
  add_shard(2, 3, 10 * kGiB);
  add_shard(4, 5, 10 * kGiB);
  EXPECT_EQ(list_destinations(make_plan(fleet, [](Planner& planner) { plan_rebalance(planner, {}); })),
            std::multiset<std::string>({"n2", "n3", "n4", "n5"}));
}

}  // namespace
}  // namespace fhv
