// A rack's loss while a host that can be a recorder or a keeper of its failovers is slow.

#include "../orchestrator/simulated_fleet.h"

namespace fhv {
namespace {

class SlowOutsider : public SimulatedFleet, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    data_size = 4 * kKiB;
    start_cluster(/*node_count=*/30, /*rack_count=*/6, /*volume_count=*/240);
    gateway = cluster->create_caller("gateway");
    client = create_client(gateway->get_transport(), {.retry_timeout = 1h});
  }
  void TearDown() override { gateway->cancel_tasks(); }

  Task<> write_periodically(std::string name) {
    const auto volume = (co_await client->open_volume(name)).value();
    while (true) {
      co_await sleep_for(draw_jitter(1s));
      const Instant start_time = get_time();
      ++waiting_count;
      const block::Command write = block::Write{};
      EXPECT_TRUE(co_await volume->execute({encode(write), Bytes::copy_from("x"), true}));
      --waiting_count;
      max_latency = std::max(max_latency, get_time() - start_time);
    }
  }

  std::unique_ptr<SimulatedCaller> gateway;
  std::unique_ptr<Client> client;
  Duration max_latency{};
  int waiting_count = 0;
};

TEST_P(SlowOutsider, DelaysNoFailover) {
  std::vector<std::string> slow_names;
  slow_names.reserve(GetParam());
  for (int index = 0; index < GetParam(); ++index) slow_names.push_back(fmt::format("n{}", 2 + index * 7));
  const FleetView view = scan();
  for (const VolumeView* volume : list_live_volumes(view)) {
    const auto is_member = [&](const std::string& name) {
      return has_copy_on(volume->configuration, name) || volume->configuration.witness.name == name;
    };
    if (std::ranges::none_of(slow_names, is_member))
      gateway->spawn(write_periodically(volume->configuration.properties.name));
  }
  cluster->simulator.run_for(5s);
  for (const NodeEntry& node : get_rack("r1")) cluster->get_host(node.name).crash(/*loses_power=*/true);
  // Until then it counts as responsive.
  cluster->simulator.run_for(2s);
  for (const std::string& name : slow_names) cluster->network.set_cpu_costs(name, {7s, 7s});
  cluster->simulator.run_for(30s);
  cluster->simulator.run_until([&] { return waiting_count == 0; }, 1s);
  EXPECT_EQ(waiting_count, 0);
  EXPECT_LT(max_latency, 3s);
}

INSTANTIATE_TEST_SUITE_P(SlowHostCount, SlowOutsider, testing::Values(0, 1, 3));

}  // namespace
}  // namespace fhv
