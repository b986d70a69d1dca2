#include "orchestrator/tenant_account.h"

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "fleet/suspension.h"
#include "gateway/s3/tenant_quota.h"
#include "orchestrator/tenant_requests.h"
#include "simulated_fleet.h"

namespace fhv {
namespace {

// Sends each verb 5 s late.
class DelayedVerbTransport final : public Transport {
 public:
  explicit DelayedVerbTransport(Transport& transport) : transport_(transport) {}
  Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                   CallOptions options) override {
    if (method != std::to_underlying(VerbRequest::kMethod))
      return transport_.start_call(node_name, method, std::move(body), options);
    return start_task(scope_, send_late(node_name, method, std::move(body), options));
  }
  void disconnect(const std::string& node_name) override { transport_.disconnect(node_name); }
  std::vector<NodeEntry> list_nodes() override { return transport_.list_nodes(); }

 private:
  Task<Result<Bytes>> send_late(std::string node_name, std::uint16_t method, ByteChain body, CallOptions options) {
    co_await sleep_for(5s);
    co_return co_await transport_.start_call(node_name, method, std::move(body), options);
  }

  Transport& transport_;
  TaskScope scope_;
};

Task<> follow_key_volume_late(Transport& transport) {
  DelayedVerbTransport delayed(transport);
  std::ignore = co_await set_suspension(delayed, "acme", std::nullopt, "orchestrator");
}

Task<> complete_suspension_late(Transport& transport) {
  DelayedVerbTransport delayed(transport);
  std::ignore = co_await complete_suspension(delayed, "acme", "orchestrator");
}

class TenantAccountTest : public SimulatedFleet {
 protected:
  void SetUp() override { start_cluster(4, 4, 0); }

  void create_bucket(std::string tenant) {
    const VolumeSpec spec{{.name = "bucket", .kind = VolumeKind::bucket, .tenant = std::move(tenant)}};
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  }
  bool is_suspended(const std::string& tenant) {
    return caller->run_task(report_tenants(get_transport(), tenant)).value().tenants.at(tenant).is_suspended;
  }

  // The account ends without end_hold, like a killed command.
  Task<Status> abandon_hold(std::uint64_t byte_count) {
    FHV_TRY_VALUE(co_return, account, co_await TenantAccount::open_account(get_transport(), "acme"));
    co_return co_await account->hold_bytes({byte_count});
  }
  Task<bool> correct_sizes() {
    const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
    const std::shared_ptr<VolumeClient> bucket = (co_await client->open_volume("bucket")).value();
    co_return co_await s3::correct_tenant_sizes(get_transport(), *client, *bucket);
  }
};

TEST_F(TenantAccountTest, BucketsGetAnAbandonedHoldBackOnceItHasExpired) {
  create_bucket("acme");
  ASSERT_TRUE(caller->run_task(change_tenant_quota(get_transport(), "acme", {.total_quota = 10 * kMiB}, "test")));
  ASSERT_TRUE(caller->run_task(abandon_hold(9 * kMiB)));
  EXPECT_FALSE(caller->run_task(correct_sizes()));
  cluster->simulator.run_for(bucket::kHoldLifetimeMs * 1ms + 5s);
  EXPECT_TRUE(caller->run_task(correct_sizes()));
}

TEST_F(TenantAccountTest, DelayedRepairUndoesNoLaterSuspension) {
  create_bucket("acme");
  ASSERT_TRUE(caller->run_task(suspend_tenant(get_transport(), "acme", true, "test")));
  // As if a resumption had been killed after its first step.
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "tenant_keys.acme", {.is_suspended = false}, "test")));
  caller->spawn(follow_key_volume_late(get_transport()));
  cluster->simulator.run_for(1s);
  for (const bool state : {false, true})
    ASSERT_TRUE(caller->run_task(suspend_tenant(get_transport(), "acme", state, "test")));
  for (int second = 0; second < 30; ++second) {
    cluster->simulator.run_for(1s);
    ASSERT_TRUE(is_suspended("acme")) << second;
  }
}

TEST_F(TenantAccountTest, SuspensionFencesAFollowerOnVolumesThatAreStillSuspended) {
  create_bucket("acme");
  ASSERT_TRUE(caller->run_task(suspend_tenant(get_transport(), "acme", true, "test")));
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "tenant_keys.acme", {.is_suspended = false}, "test")));
  caller->spawn(follow_key_volume_late(get_transport()));
  cluster->simulator.run_for(1s);
  ASSERT_TRUE(caller->run_task(suspend_tenant(get_transport(), "acme", true, "test")));
  for (int second = 0; second < 30; ++second) {
    cluster->simulator.run_for(1s);
    ASSERT_TRUE(is_suspended("acme")) << second;
  }
}

TEST_F(TenantAccountTest, DelayedRepairUndoesNoLaterResumption) {
  create_bucket("acme");
  ASSERT_TRUE(caller->run_task(TenantAccount::create_account(get_transport(), "acme", "test")));
  // As if a suspension had been killed after its first step.
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "tenant_keys.acme", {.is_suspended = true}, "test")));
  caller->spawn(complete_suspension_late(get_transport()));
  cluster->simulator.run_for(1s);
  ASSERT_TRUE(caller->run_task(suspend_tenant(get_transport(), "acme", false, "test")));
  cluster->simulator.run_for(30s);
  EXPECT_FALSE(caller->run_task(find_volume(get_transport(), "bucket"))->get_configuration().properties.is_suspended);
}

TEST_F(TenantAccountTest, RepairResumesNoVolume) {
  create_bucket("acme");
  ASSERT_TRUE(caller->run_task(TenantAccount::create_account(get_transport(), "acme", "test")));
  // As if a suspension had missed the key volume.
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "bucket", {.is_suspended = true}, "test")));
  ASSERT_TRUE(caller->run_task(complete_suspension(get_transport(), "acme", "orchestrator")));
  EXPECT_TRUE(caller->run_task(find_volume(get_transport(), "bucket"))->get_configuration().properties.is_suspended);
}

TEST_F(TenantAccountTest, NameOfAnEarlierReleaseCanBeSuspended) {
  const std::string tenant = "alice@example.com";
  create_bucket(tenant);
  ASSERT_TRUE(caller->run_task(suspend_tenant(get_transport(), tenant, true, "test")));
  EXPECT_TRUE(is_suspended(tenant));
  // Without a key volume there is no state to follow.
  EXPECT_FALSE(caller->run_task(set_suspension(get_transport(), tenant, std::nullopt, "test")));
  EXPECT_TRUE(is_suspended(tenant));
  ASSERT_TRUE(caller->run_task(suspend_tenant(get_transport(), tenant, false, "test")));
  EXPECT_FALSE(is_suspended(tenant));
}

}  // namespace
}  // namespace fhv
