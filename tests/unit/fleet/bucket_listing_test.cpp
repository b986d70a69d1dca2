// ListBuckets after a creation or a deletion that failed.

#include "../bucket/gateway_fixture.h"
#include "fleet/names.h"

namespace fhv {
namespace {

class BucketListing : public SimulatedFleet {
 protected:
  BucketListing() { start_cluster(14, 7, 1); }

  // Returns the members of a bucket whose creator crashes as the activation reaches the owner.
  Configuration interrupt_creation() {
    bool is_activating = false;
    cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
      is_activating |= call.method == std::to_underlying(Method::resolve_claims);
      return nullptr;
    });
    std::unique_ptr<SimulatedCaller> creator = cluster->create_caller("creator");
    creator->spawn([](Transport& transport, VolumeSpec bucket) -> Task<> {
      std::ignore = co_await create_volume(transport, bucket, "test");
    }(creator->get_transport(), spec));
    cluster->simulator.run_until([&] { return is_activating; }, 5s);
    creator.reset();
    cluster->network.set_call_observer({});
    cluster->simulator.run_for(1s);
    return find_bucket().value().get_configuration();
  }
  Result<LocatedVolume> find_bucket() { return caller->run_task(find_volume(get_transport(), "data")); }
  void crash_members(const Configuration& bucket) {
    for (const Member& member : {bucket.owner, bucket.mirror, bucket.witness})
      cluster->get_host(member.name).crash(true);
  }
  std::size_t count_listed_buckets() {
    return caller->run_task(list_created_buckets(get_transport(), "acme")).value().size();
  }

  const VolumeSpec spec{{"data", VolumeKind::bucket, 0, "acme"}};
};

TEST_F(BucketListing, OmitsAnUnacknowledgedBucketUntilItIsKnownToExist) {
  crash_members(interrupt_creation());
  EXPECT_EQ(count_listed_buckets(), 0);
  EXPECT_EQ(caller->run_task(list_tenant_buckets(get_transport(), "acme")).value().size(), 1);
  cluster->start_hosts();
  cluster->simulator.run_for(10s);
  EXPECT_EQ(count_listed_buckets(), 1);
}

TEST_F(BucketListing, IncludesAnUnacknowledgedBucketThatWasUsed) {
  const Configuration bucket = interrupt_creation();
  s3::GatewayProcess process(*cluster, "gateway");
  const s3::AccessKey scope{s3::AccessKey::Scope::tenant, {}, "acme"};
  const auto key = process.caller->run_task(s3::create_access_key(process.gateway->transport, *process.client, scope));
  ASSERT_TRUE(process.caller->run_task(s3::put_object(*process.gateway, key.value(), "a", 'o')));
  crash_members(bucket);
  EXPECT_EQ(count_listed_buckets(), 1);
}

TEST_F(BucketListing, DeletionIsRefusedWithoutTheRegistrars) {
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  const Configuration bucket = find_bucket().value().get_configuration();
  const std::set<std::string> members{bucket.owner.name, bucket.mirror.name, bucket.witness.name};
  for (SimulatedHost& host : cluster->hosts) {
    if (!members.contains(host.get_name())) host.crash(true);
  }
  EXPECT_FALSE(caller->run_task(delete_volume(get_transport(), "data", "test")));
  EXPECT_TRUE(find_bucket());
}

}  // namespace
}  // namespace fhv
