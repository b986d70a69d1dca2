// Crashes the gateway, or a node, after each request of a put that extends an allowance, adds a shard and replaces an
// object in another, and of the reclamation that follows.

#include "../orchestrator/simulated_fleet.h"
#include "fleet/shards.h"
#include "gateway/s3/key_management.h"
#include "gateway/s3/transfer.h"

namespace fhv::s3 {
namespace {

constexpr std::uint64_t kObjectSize = bucket::kChunkSize + 4 * kKiB;
constexpr std::uint64_t kTenantQuota = 3 * kObjectSize + 2 * kKiB;
constexpr std::uint64_t kMaxRecordBytes = 4 * kKiB;

class RepeatedByte final : public ContentSource {
 public:
  explicit RepeatedByte(char value) : value_(value) {}
  Task<S3Result<Bytes>> read_chunk(std::size_t max_length) override {
    const std::size_t length = std::min<std::uint64_t>(max_length, remaining_bytes_);
    remaining_bytes_ -= length;
    co_return Bytes::copy_from(std::string(length, value_));
  }

 private:
  char value_;
  std::uint64_t remaining_bytes_ = kObjectSize;
};

// Destroying it is a crash.
struct GatewayProcess {
  GatewayProcess(SimulatedCluster& cluster, std::string name) : caller(cluster.create_caller(std::move(name))) {
    const ProcessContext context(caller->get_process());
    client = create_client(caller->get_transport(), {10s});
    gateway.emplace(caller->get_transport(), *client, GatewayOptions{});
  }
  ~GatewayProcess() {
    const ProcessContext context(caller->get_process());
    caller->cancel_tasks();
    gateway.reset();
    client.reset();
  }

  std::unique_ptr<SimulatedCaller> caller;
  std::unique_ptr<Client> client;
  std::optional<Gateway> gateway;
};

Task<S3Status> put_object(Gateway& gateway, AccessKey access_key, std::string key, char value) {
  BucketHandle handle(gateway, access_key, "data");
  FHV_TRY(co_return, co_await handle.open_volume());
  ContentWriter writer(handle);
  RepeatedByte source(value);
  FHV_TRY(co_return, co_await writer.write_content(source, {key, kObjectSize}, ChecksumAlgorithm::none));
  FHV_TRY(co_return, co_await handle.execute(bucket::PutObject{.key = key, .blob = writer.get_blob()}));
  writer.mark_published();
  co_return S3Status();
}

Task<S3Result<std::string>> get_object(Gateway& gateway, AccessKey access_key, std::string key) {
  BucketHandle handle(gateway, access_key, "data");
  FHV_TRY_VALUE(co_return, object, co_await handle.execute(bucket::GetObject{key}));
  ObjectReader reader(handle, key, object);
  for (std::string content;;) {
    FHV_TRY_VALUE(co_return, chunk, co_await reader.read_chunk(bucket::kChunkSize));
    if (chunk.empty()) co_return content;
    content += chunk.view();
  }
}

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
