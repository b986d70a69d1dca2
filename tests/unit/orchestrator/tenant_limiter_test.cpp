#include "orchestrator/tenant_limiter.h"

#include "simulated_fleet.h"

namespace fhv {
namespace {

class TenantLimits : public SimulatedFleet {
 protected:
  Task<> repeat_requests(std::string tenant) {
    while (true) {
      const auto admission = co_await limiter.admit_request(tenant, /*node_count=*/2000);
      ++(admission ? admitted_counts[tenant] : refused_count);
      co_await sleep_for(10ms);
    }
  }
  void TearDown() override { caller.reset(); }

  TenantLimiter limiter;
  std::map<std::string, int> admitted_counts;
  int refused_count = 0;
};

TEST_F(TenantLimits, FloodGetsOnlyTheRateOfItsTenant) {
  start_cluster(3, 3, 0);
  for (std::size_t index = 0; index <= TenantLimiter::kMaxRequestsPerTenant; ++index)
    caller->spawn(repeat_requests("flood"));
  caller->spawn(repeat_requests("other"));
  cluster->simulator.run_for(100s);
  EXPECT_NEAR(admitted_counts["flood"], 220, 2);
  EXPECT_NEAR(admitted_counts["other"], 220, 2);
  EXPECT_GT(refused_count, 0);
}

}  // namespace
}  // namespace fhv
