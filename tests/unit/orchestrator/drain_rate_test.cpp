// The rate of a drain's small role changes, on the virtual clock.

#include "simulated_fleet.h"

namespace fhv {
namespace {

using DrainRate = SimulatedFleet;

// The minimum rate would need 30 s.
TEST_F(DrainRate, JitterDoesNotSlowTheCommandAndAnOrchestratorRepeatsNoRequest) {
  data_size = 4 * kKiB;
  start_cluster(4, 4, 400);
  cluster->network.set_options({.min_latency = 1ms, .max_latency = 6ms});
  std::size_t repeated_count = 0;
  cluster->network.set_call_observer([&](const ReceivedCall& call) {
    const auto method = static_cast<Method>(call.method);
    if (call.client_name == "orchestrator" && (method == Method::seed || method == Method::verb)) ++repeated_count;
    return ReplyObserver();
  });
  const auto orchestrator = start_orchestrator("orchestrator");
  const Instant start_time = cluster->simulator.get_time();
  EXPECT_TRUE(caller->run_task(drain_nodes(get_transport(), get_rack("r0"), {}, {})));
  EXPECT_LT((cluster->simulator.get_time() - start_time) / 1ms, 10'000);
  cluster->network.set_call_observer({});
  EXPECT_EQ(repeated_count, 0);
  expect_drained("r0");
}

}  // namespace
}  // namespace fhv
