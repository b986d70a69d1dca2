// A drain that would wait for one slow host, on a virtual clock.

#include "simulated_fleet.h"
#include "support/function_filter.h"

namespace fhv {
namespace {

// Node n0 has the mirror of each volume, and n11 has only witness roles.
class SlowDestination : public SimulatedFleet {
 protected:
  static constexpr std::uint64_t kLinkRate = kMiB;

  void create_fleet(std::size_t volume_count) {
    start_cluster(/*node_count=*/12, /*rack_count=*/12, /*volume_count=*/0);
    for (std::size_t index = 0; index < volume_count; ++index)
      specs.push_back({make_spec(fmt::format("v{}", index)).properties, fmt::format("n{}", 1 + index % 10), "n0"});
    for (const Status& status : caller->run_task(create_volumes(get_transport(), specs, "test"))) ASSERT_TRUE(status);
    ASSERT_EQ(caller->run_task(access_volumes(true)), volume_count);
    set_link_rates(kLinkRate);
  }

  void set_link_rates(std::uint64_t rate) {
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), rate);
  }

  // Returns the drain's duration in seconds.
  double drain_rack(const std::string& rack) {
    const Instant start_time = cluster->simulator.get_time();
    const Status status = caller->run_task(drain_nodes(get_transport(), get_rack(rack), {}, {}));
    EXPECT_TRUE(status) << status.error().message;
    const double seconds = std::chrono::duration<double>(cluster->simulator.get_time() - start_time).count();
    fmt::print("{:.1f} s\n", seconds);
    set_link_rates(kGiB);
    return seconds;
  }

  FunctionFilter filter;
};

TEST_F(SlowDestination, LosesItsMoves) {
  data_size = 2 * kMiB;
  create_fleet(55);
  cluster->network.set_link_rate("n11", kLinkRate / 3);
  EXPECT_LT(drain_rack("r0"), 18);
  expect_drained("r0");
}

TEST_F(SlowDestination, LosesItsMovesAfterTheirFirstAbortsHaveFailed) {
  data_size = 2 * kMiB;
  create_fleet(55);
  cluster->network.set_link_rate("n11", kLinkRate / 3);
  filter.is_rejected = [moves = std::set<MoveId>()](const ReceivedCall& call) mutable {
    if (call.method != std::to_underlying(Method::verb)) return false;
    const VerbRequest request = decode<VerbRequest>(call.body).value();
    return request.verb == Verb::abort && moves.insert(request.move).second;
  };
  cluster->network.set_call_filter(&filter);
  EXPECT_LT(drain_rack("r0"), 25);
  cluster->network.set_call_filter(nullptr);
  expect_drained("r0");
}

TEST_F(SlowDestination, LosesTheBackfillsThatTheDrainWaitsFor) {
  data_size = 2 * kMiB;
  create_fleet(33);
  cluster->network.set_link_rate("n11", kLinkRate / 20);
  cluster->get_host("n0").crash(false);
  EXPECT_LT(drain_rack("r0"), 30);
  expect_drained("r0");
}

TEST_F(SlowDestination, IsNotAwaitedForItsReturns) {
  data_size = 2 * kMiB;
  start_cluster(/*node_count=*/12, /*rack_count=*/12, /*volume_count=*/0);
  specs = {{make_spec("v0").properties, "n0", "n11"}};
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.front(), "test")));
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  cluster->get_host("n11").crash(false);
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  cluster->network.set_link_rate("n11", kLinkRate / 40);
  cluster->get_host("n11").start();
  cluster->simulator.run_for(3s);
  ASSERT_EQ(scan().volumes.begin()->second.complete_copies.size(), 1);
  EXPECT_LT(drain_rack("r0"), 25);
  expect_drained("r0");
}

}  // namespace
}  // namespace fhv
