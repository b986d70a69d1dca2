#include "gateway/s3/expiry_scan.h"

#include "../orchestrator/simulated_fleet.h"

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

}  // namespace
}  // namespace fhv::s3
