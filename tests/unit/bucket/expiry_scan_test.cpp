#include "gateway/s3/expiry_scan.h"

#include "../orchestrator/simulated_fleet.h"
#include "volume/bucket/lifecycle_rules.h"

namespace fhv::s3 {
namespace {

using ExpiryScan = SimulatedFleet;

TEST_F(ExpiryScan, FreesTheExpiredDataOfABucketThatNoRequestUses) {
  start_cluster(3, 3, 0);
  const ProcessContext context(caller->get_process());
  const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
  const VolumeSpec spec{{.name = "data", .kind = VolumeKind::bucket}};
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  const std::shared_ptr<VolumeClient> volume = caller->run_task(client->open_volume("data")).value();
  const auto execute = [&](auto operation) {
    return caller->run_task(bucket::execute_operation(*volume, operation)).value();
  };
  const auto abandon_put = [&] {
    execute(bucket::StageBlob{"key", 2 * kMiB});
    cluster->simulator.run_for(2min);
    ASSERT_EQ(execute(bucket::GetBucket{}).reply.used_bytes, 2 * kMiB);
  };
  abandon_put();

  Gateway gateway(get_transport(), *client, {});
  TaskScope scope;
  scope.spawn(run_expiry_scans(gateway));
  cluster->simulator.run_for(70s);
  EXPECT_EQ(execute(bucket::GetBucket{}).reply.used_bytes, 0U);

  abandon_put();
  cluster->simulator.run_for(1h);
  EXPECT_EQ(execute(bucket::GetBucket{}).reply.used_bytes, 0U);
}

TEST_F(ExpiryScan, GatewaysOfALargeFleetShareOneScanThatOmitsDisks) {
  constexpr std::size_t kNodeCount = 30;
  start_cluster(kNodeCount, 3, 5);
  std::size_t scan_call_count = 0, record_count = 0;
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method != std::to_underlying(Method::scan)) return {};
    ++scan_call_count;
    return [&](const Result<Bytes>& reply) { record_count += decode<ScanReply>(reply.value()).value().volumes.size(); };
  });
  const ProcessContext context(caller->get_process());
  const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
  Gateway gateway(get_transport(), *client, {});
  TaskScope scope;
  for (int index = 0; index < 10; ++index) scope.spawn(run_expiry_scans(gateway));
  cluster->simulator.run_for(70s);
  EXPECT_EQ(scan_call_count, kNodeCount);
  cluster->simulator.run_for(1h);
  EXPECT_EQ(scan_call_count, 2 * kNodeCount);
  EXPECT_EQ(record_count, 0U);
  cluster->network.set_call_observer({});
}

TEST_F(ExpiryScan, AppliesNoRuleWhileTheTenantIsSuspended) {
  start_cluster(3, 3, 0);
  const ProcessContext context(caller->get_process());
  const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
  const VolumeSpec spec{{.name = "data", .kind = VolumeKind::bucket, .tenant = "acme"}};
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  const std::shared_ptr<VolumeClient> volume = caller->run_task(client->open_volume("data")).value();
  const auto execute = [&](auto operation) {
    return caller->run_task(bucket::execute_operation(*volume, operation)).value();
  };
  const auto set_suspension = [&](bool is_suspended) {
    ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "data", {.is_suspended = is_suspended}, "test")));
  };
  execute(bucket::PutObject{"key"});
  const bucket::LifecycleRules rules{{{.expiration_unix_ms = 1}}};
  execute(bucket::PutSetting{{std::string(bucket::kLifecycleSetting), encode(rules)}});
  set_suspension(true);

  Gateway gateway(get_transport(), *client, {});
  TaskScope scope;
  scope.spawn(run_expiry_scans(gateway));
  cluster->simulator.run_for(5min);
  EXPECT_EQ(execute(bucket::GetBucket{}).reply.object_count, 1U);
  set_suspension(false);
  cluster->simulator.run_for(1h);
  EXPECT_EQ(execute(bucket::GetBucket{}).reply.object_count, 0U);
}

}  // namespace
}  // namespace fhv::s3
