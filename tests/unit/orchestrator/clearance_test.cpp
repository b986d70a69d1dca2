// A drain frees space for a copy that fits on no node.

#include "simulated_fleet.h"

namespace fhv {
namespace {

// Nodes of 10 MiB. n0 and n1 hold a volume of 4 MiB, and the others only volumes of 512 KiB.
class DrainClearance : public SimulatedFleet {
 protected:
  void fill_fleet(int copy_count_per_node) {
    SimulatedCluster::Options options{.node_count = 8, .rack_count = 8};
    options.store.capacity_bytes = 10 * kMiB;
    cluster = std::make_unique<SimulatedCluster>(options);
    cluster->start_hosts();
    caller = cluster->create_caller("operator");
    add_volume("large", 4 * kMiB, 0, 1);
    for (int index = 0; index < 3 * copy_count_per_node; ++index)
      add_volume(fmt::format("small{}", index), 512 * kKiB, 2 + index % 6, 2 + (index + 1) % 6);
    cluster->simulator.run_for(1s);
  }
  void add_volume(std::string name, std::size_t size, int owner_index, int mirror_index) {
    specs = {
        {make_spec(std::move(name)).properties, fmt::format("n{}", owner_index), fmt::format("n{}", mirror_index)}};
    data_size = size;
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.front(), "test")));
    ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
    volumes.emplace_back(specs.front(), size);
  }
  Status drain_first_node() { return caller->run_task(drain_nodes(get_transport(), get_rack("r0"), {}, {})); }

  std::vector<std::pair<VolumeSpec, std::size_t>> volumes;
};

TEST_F(DrainClearance, MovesOnlyEnoughSmallCopiesForTheLargeOne) {
  fill_fleet(12);
  const Status drained = drain_first_node();
  ASSERT_TRUE(drained) << drained.error().message;
  EXPECT_EQ(count_roles(get_rack("r0")), 0);
  std::uint64_t received_bytes = 0;
  for (const NodeView& node : scan().nodes) {
    EXPECT_LE(node.status->allocated_bytes, 9 * kMiB);
    received_bytes += node.status->transfer_bytes_received;
  }
  EXPECT_LT(received_bytes, 6 * kMiB);
  for (const auto& [spec, size] : volumes) {
    specs = {spec};
    data_size = size;
    EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
  }
}

// As on stores that free their deleted copies at the next checkpoint.
TEST_F(DrainClearance, OutlastsTheDelayOfFreedSpace) {
  fill_fleet(1);
  const auto set_full = [&](bool is_full) {
    for (SimulatedHost& host : cluster->hosts) host.get_store().set_full(is_full);
  };
  bool has_started = false;
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method != std::to_underlying(Method::set_intent) || std::exchange(has_started, true)) return {};
    set_full(true);
    cluster->simulator.schedule(12s, [&] { set_full(false); });
    return {};
  });
  const Status drained = drain_first_node();
  cluster->network.set_call_observer({});
  EXPECT_TRUE(drained) << drained.error().message;
}

TEST_F(DrainClearance, FleetWithoutTheSpaceRefusesTheDrainAndMovesNothing) {
  fill_fleet(18);
  caller->run_task(set_intent(get_transport(), get_rack("r1"), {.is_cordoned = true}));  // Only n1 has free space.
  const Status drained = drain_first_node();
  ASSERT_FALSE(drained);
  EXPECT_EQ(drained.error().code, ErrorCode::no_space);
  for (const NodeView& node : scan().nodes) EXPECT_EQ(node.status->transfer_bytes_received, 0);
}

}  // namespace
}  // namespace fhv
