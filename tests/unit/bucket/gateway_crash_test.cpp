// Crashes the gateway, or a node, after each request of a put that extends an allowance, adds a shard and replaces an
// object in another, and of the reclamation that follows.

#include "fleet/shards.h"
#include "gateway_fixture.h"

namespace fhv::s3 {
namespace {

constexpr std::uint64_t kTenantQuota = 3 * kObjectSize + 2 * kKiB;
constexpr std::uint64_t kMaxRecordBytes = 4 * kKiB;

template <typename Operation>
Task<bool> try_other_bucket(Gateway& gateway, AccessKey access_key, Operation operation) {
  BucketHandle handle(gateway, access_key, "other");
  co_return (co_await handle.execute(std::move(operation))).has_value();
}

Task<> replace_object(Gateway& gateway, AccessKey access_key, std::optional<S3Status>& result) {
  result = co_await put_object(gateway, access_key, "a", 'n');
}

enum class Victim : std::uint8_t { gateway, receiver, gateway_and_receiver };

class GatewayCrash : public SimulatedFleet, public testing::WithParamInterface<Victim> {
 protected:
  // The root and shard 1 are full, and the bucket "other" holds a part of the quota that a further object needs.
  void create_buckets() {
    start_cluster(5, 5, 0);
    GatewayProcess setup(*cluster, "setup");
    SimulatedCaller& process = *setup.caller;
    Transport& transport = process.get_transport();
    for (const char* name : {"data", "other"}) {
      const VolumeSpec spec{{.name = name, .kind = VolumeKind::bucket, .tenant = "acme", .shard_size = kMiB}};
      ASSERT_TRUE(process.run_task(create_volume(transport, spec, "test")));
    }
    key = process.run_task(create_access_key(transport, *setup.client, {AccessKey::Scope::tenant, {}, "acme"})).value();
    ASSERT_TRUE(process.run_task(set_tenant_quota(transport, *setup.client, "acme", kTenantQuota)));
    for (const char* name : {"filler", "a"}) ASSERT_TRUE(process.run_task(put_object(*setup.gateway, key, name, 'o')));
    ASSERT_TRUE(process.run_task(try_other_bucket(*setup.gateway, key, bucket::PutObject{"empty"})));
  }

  // Returns false if the put and the reclamation end before request number `step`.
  bool run_with_crash(std::size_t step, std::optional<S3Status>& result) {
    std::vector<std::string> receiver_names;
    cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
      receiver_names.push_back(call.server_name);
      return nullptr;
    });
    std::optional<GatewayProcess> process(std::in_place, *cluster, "gateway");
    process->caller->spawn(replace_object(*process->gateway, key, result));
    cluster->simulator.run_until([&] { return receiver_names.size() >= step; }, 5s);
    cluster->network.set_call_observer({});
    if (receiver_names.size() < step) return false;
    if (GetParam() != Victim::receiver) process.reset();
    if (GetParam() != Victim::gateway) cluster->get_host(receiver_names.back()).crash(/*loses_power=*/step % 2 == 0);
    cluster->simulator.run_for(5s);
    cluster->start_hosts();
    cluster->simulator.run_for(1min);
    if (GetParam() == Victim::receiver) {
      EXPECT_TRUE(result && *result) << (result ? result->error().message : "the put has not ended");
    }
    return true;
  }

  void check_buckets(bool is_acknowledged) {
    const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
    GatewayProcess survivor(*cluster, "survivor");
    const auto read_content = [&] {
      return survivor.caller->run_task(get_object(*survivor.gateway, key, "a")).value_or("");
    };
    const std::string content = read_content();
    EXPECT_TRUE(content == std::string(kObjectSize, 'n') ||
                (!is_acknowledged && content == std::string(kObjectSize, 'o')));
    // The nodes' clocks differ, so after a restart or a failover a lease can end later than it would have.
    const auto root = survivor.caller->run_task(survivor.client->open_volume("data")).value();
    const auto state = survivor.caller->run_task(bucket::execute_operation(*root, bucket::GetBucket{})).value();
    cluster->simulator.run_for(4min + std::chrono::milliseconds(state.reclaim_delay_ms.value_or(0)));
    EXPECT_TRUE(read_content() == content);

    const FleetView view = scan();
    std::uint64_t allocated_bytes = 0;
    for (const VolumeView* volume : list_live_volumes(view)) {
      allocated_bytes += volume->allocated_bytes;
      if (!has_parent(volume->configuration.properties)) continue;
      EXPECT_EQ(find_adoption(view, volume->configuration), Adoption::adopted);
    }
    EXPECT_NEAR(allocated_bytes, 2 * kObjectSize, kMaxRecordBytes);
    const std::uint64_t free_bytes = kTenantQuota - 2 * kObjectSize - bucket::kMinimumCharge;
    for (const std::uint64_t size : {free_bytes + 1, free_bytes}) {
      EXPECT_EQ(survivor.caller->run_task(try_other_bucket(*survivor.gateway, key, bucket::StageBlob{"b", size})),
                size == free_bytes);
    }
  }

  AccessKey key;
};

TEST_P(GatewayCrash, PutIsAtomicAndLeaksNoSpaceShardOrQuota) {
  std::size_t step = 0;
  for (bool has_crashed = true; has_crashed && !HasFailure();) {
    SCOPED_TRACE(fmt::format("crash after request {}", ++step));
    create_buckets();
    std::optional<S3Status> result;
    has_crashed = run_with_crash(step, result);
    check_buckets(result && *result);
  }
  EXPECT_GT(step, 60);
  RecordProperty("step_count", static_cast<int>(step));
}

INSTANTIATE_TEST_SUITE_P(Victims, GatewayCrash,
                         testing::Values(Victim::gateway, Victim::receiver, Victim::gateway_and_receiver));

}  // namespace
}  // namespace fhv::s3
