// Saturated hosts that fall silent in turn, while tenants keep the links full.

#include "../orchestrator/simulated_fleet.h"

namespace fhv {
namespace {

class SilentHosts : public SimulatedFleet {
 protected:
  static constexpr std::size_t kBusyWriteSize = 256 * kKiB;

  void SetUp() override {
    data_size = 4 * kKiB;
    node_options.measure_saturation = [] { return true; };
    start_cluster(/*node_count=*/18, /*rack_count=*/6, /*volume_count=*/180);
    for (const SimulatedHost& host : cluster->hosts) {
      cluster->network.set_link_rate(host.get_name(), 2'000'000);
      cluster->network.set_cpu_costs(host.get_name(), {500us, 2ms});
    }
    gateway = cluster->create_caller("gateway");
    client = create_client(gateway->get_transport(), {.retry_timeout = 60s});
    for (std::size_t index = 0; index < specs.size(); ++index)
      gateway->spawn(write_repeatedly(specs[index].properties.name, /*is_busy=*/index % 4 == 0));
  }
  void TearDown() override { gateway->cancel_tasks(); }

  Task<> write_repeatedly(std::string name, bool is_busy) {
    const auto volume = (co_await client->open_volume(name)).value();
    const Bytes data = Bytes::copy_from(std::string(is_busy ? kBusyWriteSize : data_size, 'x'));
    while (true) {
      if (!is_busy) co_await sleep_for(draw_jitter(8s));
      const block::Command write = block::Write{.offset = draw_random() % 64 * kBusyWriteSize};
      const Result<IoReply> reply = co_await volume->execute({encode(write), data, true});
      EXPECT_TRUE(reply) << reply.error().message;
    }
  }

  std::unique_ptr<SimulatedCaller> gateway;
  std::unique_ptr<Client> client;
};

// A second failover before the backfill has ended makes a superseded copy the owner, which has to merge.
TEST_F(SilentHosts, FailNoWriteWithARetryTimeout) {
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10s);
  for (std::size_t round = 0; round < 8; ++round) {
    SimulatedProcess& process = cluster->hosts[round * 3 % 5].get_process();
    process.freeze(/*stops_clock=*/false);
    cluster->simulator.run_for(6s);
    process.resume();
    cluster->simulator.run_for(2s);
  }
  cluster->simulator.run_for(65s);
}

}  // namespace
}  // namespace fhv
