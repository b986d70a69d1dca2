#include "../orchestrator/simulated_fleet.h"
#include "fleet/revocations.h"

namespace fhv {
namespace {

class RevocationCacheTest : public SimulatedFleet {
 protected:
  static constexpr std::size_t kNodeCount = 20;

  void SetUp() override {
    start_cluster(kNodeCount, kNodeCount, 0);
    server = cluster->create_caller("server");
    const ProcessContext context(server->get_process());
    cache.emplace(server->get_transport());
  }
  void TearDown() override {
    const ProcessContext context(server->get_process());
    cache.reset();
  }

  void block_links(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index)
      cluster->network.block_link("server", fmt::format("n{}", index));
  }
  void revoke_token() {
    ASSERT_TRUE(caller->run_task(spread_revocations(get_transport(), {.token_names = {"portal"}})));
  }

  std::unique_ptr<SimulatedCaller> server;
  std::optional<RevocationCache> cache;
};

TEST_F(RevocationCacheTest, RefreshNeedsTwoAnswersFromAnyNodes) {
  block_links(kNodeCount - 2);
  revoke_token();
  cluster->simulator.run_for(2s);
  EXPECT_TRUE(server->run_task(cache->refresh_revocations()));
  EXPECT_EQ(cache->get_revocations().token_names.size(), 1U);
  block_links(kNodeCount - 1);
  cluster->simulator.run_for(2s);
  EXPECT_FALSE(server->run_task(cache->refresh_revocations()));
}

TEST_F(RevocationCacheTest, IdleProcessLearnsOfRevocations) {
  cluster->simulator.run_for(2s);
  revoke_token();
  cluster->simulator.run_for(11s);
  EXPECT_EQ(cache->get_revocations().token_names.size(), 1U);
}

}  // namespace
}  // namespace fhv
