// A host that returns from an outage with too little CPU time for its roles.

#include "volume_fixture.h"

namespace fhv {
namespace {

// Each volume is read every 2 s, and all copies of n1 have failed over.
class StarvedHost : public SimulatedFleet {
 protected:
  void SetUp() override {
    data_size = 4 * kKiB;
    start_cluster(/*node_count=*/12, /*rack_count=*/6, /*volume_count=*/240);
    initial_copy_count = count_copies();
    gateway = cluster->create_caller("gateway");
    client = create_client(gateway->get_transport(), {.retry_timeout = 1h});
    for (const VolumeSpec& spec : specs) gateway->spawn(read_periodically(spec.properties.name));
    cluster->simulator.run_for(3s);
    cluster->get_host("n1").crash(/*loses_power=*/true);
    cluster->simulator.run_for(20s);
    ASSERT_EQ(count_copies(), 0);
    max_latency = {};
  }
  void TearDown() override { gateway->cancel_tasks(); }

  Task<> read_periodically(std::string name) {
    const auto volume = (co_await client->open_volume(name)).value();
    while (true) {
      co_await sleep_for(draw_jitter(2s));
      const Instant start_time = get_time();
      EXPECT_TRUE(co_await volume->execute({encode(block::Command(block::Read{.length = 4096})), {}, false}));
      max_latency = std::max(max_latency, get_time() - start_time);
    }
  }

  void start_host(Duration message_cost) {
    cluster->network.set_cpu_costs("n1", {message_cost, 4 * message_cost});
    cluster->get_host("n1").start();
  }

  std::size_t count_copies() {
    const FleetView view = scan();
    return std::ranges::count_if(list_live_volumes(view), [](const VolumeView* volume) {
      return volume->configuration.owner.name == "n1" || volume->configuration.mirror.name == "n1";
    });
  }

  std::size_t initial_copy_count = 0;
  std::unique_ptr<SimulatedCaller> gateway;
  std::unique_ptr<Client> client;
  Duration max_latency{};
};

TEST_F(StarvedHost, TakesItsRolesBackNoFasterThanItCanServeThem) {
  start_host(/*message_cost=*/5ms);
  cluster->simulator.run_for(45s);
  EXPECT_EQ(count_copies(), initial_copy_count);
  EXPECT_LT(max_latency, 3s);
}

TEST_F(StarvedHost, IsNotKeptOverloadedByItsOwnRetries) {
  start_host(/*message_cost=*/20ms);
  cluster->simulator.run_for(2min);
  cluster->network.set_cpu_costs("n1", {});
  cluster->simulator.run_for(20s);
  EXPECT_EQ(count_copies(), initial_copy_count);
}

// The return of n1, which has missed a write, has just begun.
class StarvedReturn : public VolumeFixture {
 protected:
  void SetUp() override {
    VolumeFixture::SetUp();
    stop_node("n1");
    ASSERT_TRUE(write_data());
    run_for(10s);
    ASSERT_EQ(get_view().complete_copies.size(), 2);
    filter.is_rejected = [&](const ReceivedCall& call) {
      has_stream |= call.method == std::to_underlying(Method::forward);
      return false;
    };
    cluster->get_host("n1").start();
    ASSERT_TRUE(cluster->simulator.run_until([&] { return has_stream; }, 10s));
  }

  bool has_stream = false;
};

TEST_F(StarvedReturn, HandsOffOnlyOnceItsHostAnswersPromptly) {
  cluster->network.set_cpu_costs("n1", {.message = 150ms});
  run_for(10min);
  EXPECT_EQ(format_members(), "n0 n2 n1");
  cluster->network.set_cpu_costs("n1", {});
  run_for(10s);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(StarvedReturn, EndsWithItsDisplacementIfItsHostStaysOverloaded) {
  cluster->network.set_cpu_costs("n1", {.message = 150ms});
  run_for(16min);
  EXPECT_EQ(format_members(), "n0 n2 n1");
  EXPECT_FALSE(get_configuration().displacement);
  EXPECT_FALSE(get_view().move);
}

TEST_F(StarvedReturn, DoesNotDelayADrain) {
  cluster->network.set_link_rate("n1", kDataSize / 100);
  const Instant start_time = cluster->simulator.get_time();
  ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), get_entries("n0"), {}, {})));
  EXPECT_LT(cluster->simulator.get_time() - start_time, 30s);
  expect_drained("r0");
}

}  // namespace
}  // namespace fhv
