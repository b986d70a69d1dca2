#include "gateway/s3/key_management.h"

#include "../orchestrator/simulated_fleet.h"
#include "client/bucket_client.h"

namespace fhv::s3 {
namespace {

using KeyManagement = SimulatedFleet;

TEST_F(KeyManagement, RevocationSucceedsAfterAnEarlierReleaseDeletedTheKeyVolume) {
  start_cluster(4, 4, 0);
  const ProcessContext context(caller->get_process());
  const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
  const AccessKey scope{.scope = AccessKey::Scope::tenant, .name = "acme"};
  const AccessKey key = caller->run_task(create_access_key(get_transport(), *client, scope)).value();
  const VolumeSpec spec{{.name = "data", .kind = VolumeKind::bucket, .tenant = "acme"}};
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  const std::shared_ptr<VolumeClient> volume = caller->run_task(client->open_volume("data")).value();
  ASSERT_TRUE(caller->run_task(bucket::execute_operation(*volume, bucket::PutKey{key.id, format_access_key(key)})));
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), get_home_volume(key), "test")));
  const auto open_bucket = [&] {
    return caller->run_task(bucket::execute_operation(*volume, bucket::GetBucket{}, {}, key.id)).value().outcome;
  };
  ASSERT_EQ(open_bucket(), bucket::Outcome::ok);

  EXPECT_TRUE(caller->run_task(revoke_access_key(get_transport(), *client, key)));
  EXPECT_EQ(open_bucket(), bucket::Outcome::key_revoked);
  AccessKey unknown_key = key;
  unknown_key.id.value ^= 2;
  EXPECT_EQ(caller->run_task(revoke_access_key(get_transport(), *client, unknown_key)).error().code,
            ErrorCode::not_found);
}

}  // namespace
}  // namespace fhv::s3
