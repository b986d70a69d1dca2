// A gateway beside dead gateways, dead shards and partitions.

#include "gateway_fixture.h"
#include "volume/request_class.h"

namespace fhv::s3 {
namespace {

constexpr Duration kQueueDelay = 6s;

// Delays the replies on the data connection, as the chunks of other transfers do on a busy link.
class BusyVolume final : public VolumeClient {
 public:
  BusyVolume(std::shared_ptr<VolumeClient> volume, Duration delay, Duration shard_delay)
      : volume_(std::move(volume)), delay_(delay), shard_delay_(shard_delay) {}
  Task<Result<IoReply>> execute(IoCall call) override {
    IoRequest request;
    request.command = call.command;
    Result<IoReply> reply = co_await volume_->execute(std::move(call));
    if (classify_request(VolumeKind::bucket, request) != RequestClass::renewal) co_await sleep_for(delay_);
    co_return reply;
  }
  Task<Status> wait_until_attached(Duration timeout) override { return volume_->wait_until_attached(timeout); }
  const Configuration& get_configuration() const override { return volume_->get_configuration(); }
  Task<Result<std::shared_ptr<VolumeClient>>> open_shard(VolumeId id) override {
    FHV_TRY_VALUE(co_return, shard, co_await volume_->open_shard(id));
    co_return std::make_shared<BusyVolume>(std::move(shard), shard_delay_, shard_delay_);
  }

 private:
  std::shared_ptr<VolumeClient> volume_;
  const Duration delay_;
  const Duration shard_delay_;
};

class BusyClient final : public Client {
 public:
  explicit BusyClient(Client& client, Duration shard_delay = kQueueDelay)
      : client_(client), shard_delay_(shard_delay) {}
  Task<Result<std::shared_ptr<VolumeClient>>> open_volume(std::string name) override {
    FHV_TRY_VALUE(co_return, volume, co_await client_.open_volume(std::move(name)));
    co_return std::make_shared<BusyVolume>(std::move(volume), kQueueDelay, shard_delay_);
  }
  Task<Result<std::shared_ptr<VolumeClient>>> open_volume_by_id(VolumeId id) override {
    return client_.open_volume_by_id(id);
  }

 private:
  Client& client_;
  const Duration shard_delay_;
};

class GatewayFault : public SimulatedFleet {
 protected:
  GatewayFault() {
    start_cluster(9, 9, 0);
    process.emplace(*cluster, "gateway");
    key = run_task(
              create_access_key(process->gateway->transport, *process->client, {AccessKey::Scope::tenant, {}, "acme"}))
              .value();
  }

  template <typename T>
  T run_task(Task<T> task) {
    return process->caller->run_task(std::move(task));
  }
  void create_bucket(std::string name, std::uint64_t quota = 0, std::uint64_t shard_size = 0) {
    const VolumeSpec spec{.properties = {.name = std::move(name),
                                         .kind = VolumeKind::bucket,
                                         .size_bytes = quota,
                                         .tenant = "acme",
                                         .shard_size = shard_size},
                          .shard_nodes = {{"n0", "n1"}}};
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  }
  void set_quota(std::uint64_t quota) {
    ASSERT_TRUE(run_task(set_tenant_quota(process->gateway->transport, *process->client, "acme", quota)));
  }
  template <typename Operation>
  auto execute(std::string name, Operation operation) {
    const ProcessContext context(process->caller->get_process());
    BucketHandle handle(*process->gateway, key, std::move(name));
    return run_task(handle.execute(std::move(operation)));
  }

  std::optional<GatewayProcess> process;
  AccessKey key;
};

TEST_F(GatewayFault, RefusedPutReclaimsTheQuotaOfAbandonedPuts) {
  create_bucket("data", 3 * kGiB);
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(execute("data", bucket::StageBlob{"a", kGiB}));
  process.emplace(*cluster, "second");
  EXPECT_TRUE(execute("data", bucket::StageBlob{"a", 3 * kGiB}).error().has_kind(kQuotaExceeded));
  cluster->simulator.run_for(61s);
  EXPECT_TRUE(execute("data", bucket::StageBlob{"a", 3 * kGiB}));
}

TEST_F(GatewayFault, RefusedPutReclaimsAbandonedPutsInTheTenantsOtherBuckets) {
  for (const char* name : {"data", "other"}) create_bucket(name);
  set_quota(3 * kGiB);
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(execute("other", bucket::StageBlob{"a", kGiB}));
  process.emplace(*cluster, "second");
  cluster->simulator.run_for(61s);
  EXPECT_TRUE(execute("data", bucket::StageBlob{"a", 3 * kGiB}));
}

TEST_F(GatewayFault, VersionsThatGetsKeepCountOverAllBucketsOfATenant) {
  for (const char* name : {"first", "second", "third"}) create_bucket(name);
  set_quota(kGiB);
  for (const char* name : {"first", "second"}) {
    const bucket::BlobId blob = execute(name, bucket::StageBlob{"a", kGiB - kMiB}).value().reply.blob;
    ASSERT_TRUE(execute(name, bucket::PutObject{.key = "a", .blob = blob}));
    ASSERT_TRUE(execute(name, bucket::DeleteObjects{{"a"}}));
    ASSERT_TRUE(execute(name, bucket::RenewBlob{blob}));
  }
  const auto refused = execute("third", bucket::StageBlob{"a", kGiB});
  EXPECT_TRUE(!refused && refused.error().has_kind(kSlowDown));
  cluster->simulator.run_for(21s);
  EXPECT_TRUE(execute("third", bucket::StageBlob{"a", kGiB}));
}

TEST_F(GatewayFault, VersionStaysOnlyUntilItsLastGetHasEnded) {
  create_bucket("data");
  ASSERT_TRUE(run_task(put_object(*process->gateway, key, "a", 'o')));
  const bucket::BlobId blob = execute("data", bucket::GetObject{"a"}).value().reply.info.blob;
  for (const Duration duration : {3s, 25s}) {
    process->caller->spawn([](Gateway& gateway, AccessKey access_key, bucket::BlobId id, Duration timeout) -> Task<> {
      BucketHandle handle(gateway, access_key, "data");
      EXPECT_TRUE(co_await handle.open_volume());
      TaskScope scope;
      scope.spawn(handle.renew_reader_lease(id, "a"));
      co_await sleep_for(timeout);
    }(*process->gateway, key, blob, duration));
  }
  cluster->simulator.run_for(2s);
  ASSERT_TRUE(execute("data", bucket::DeleteObjects{{"a"}}));
  cluster->simulator.run_for(22s);
  EXPECT_TRUE(execute("data", bucket::ReadChunk{blob, {0, 1}}));
  cluster->simulator.run_for(7s);
  EXPECT_FALSE(execute("data", bucket::ReadChunk{blob, {0, 1}}));
}

TEST_F(GatewayFault, GetKeepsAVersionThatIsDeletedDuringAPartition) {
  create_bucket("data");
  ASSERT_TRUE(run_task(put_object(*process->gateway, key, "a", 'o')));
  const bucket::BlobId blob = execute("data", bucket::GetObject{"a"}).value().reply.info.blob;
  GatewayProcess reader(*cluster, "reader");
  reader.caller->spawn([](Gateway& gateway, AccessKey access_key, bucket::BlobId id) -> Task<> {
    BucketHandle handle(gateway, access_key, "data");
    co_await handle.renew_reader_lease(id, "a");
  }(*reader.gateway, key, blob));
  cluster->simulator.run_for(3s);
  for (const SimulatedHost& host : cluster->hosts) cluster->network.block_link("reader", host.get_name());
  ASSERT_TRUE(execute("data", bucket::DeleteObjects{{"a"}}));
  cluster->simulator.run_for(15s);
  EXPECT_TRUE(execute("data", bucket::ReadChunk{blob, {0, 1}}));
  cluster->simulator.run_for(10s);
  EXPECT_FALSE(execute("data", bucket::ReadChunk{blob, {0, 1}}));
}

TEST_F(GatewayFault, GetOnABusyLinkReturnsOneVersionOfAnObjectThatIsReplacedEverySecond) {
  create_bucket("data");
  ASSERT_TRUE(run_task(put_object(*process->gateway, key, "a", 'o')));
  const ProcessContext context(process->caller->get_process());
  BusyClient client(*process->client);
  Gateway gateway(process->gateway->transport, client, {});
  TaskScope scope;
  scope.spawn([](Gateway& writer, AccessKey access_key) -> Task<> {
    for (char value = 0;; value ^= 1) {
      co_await sleep_for(1s);
      std::ignore = co_await put_object(writer, access_key, "a", value);
    }
  }(*process->gateway, key));
  const S3Result<std::string> content = run_task(get_object(gateway, key, "a"));
  ASSERT_TRUE(content) << content.error().message;
  EXPECT_TRUE(*content == std::string(kObjectSize, content->front()));
}

TEST_F(GatewayFault, StaleRecordWhoseOtherMembersAreGoneHidesNoDisplacedBucket) {
  std::set<std::string> spare_names;
  for (const SimulatedHost& host : cluster->hosts) spare_names.insert(host.get_name());
  const auto exclude_members = [&](std::string name) {
    Configuration members = caller->run_task(find_volume(get_transport(), std::move(name))).value().get_configuration();
    for (const Member& member : {members.owner, members.mirror, members.witness}) spare_names.erase(member.name);
    return members;
  };
  const auto create_on_spares = [&](VolumeProperties properties) {
    const VolumeSpec spec{std::move(properties), *spare_names.begin(), *spare_names.rbegin()};
    return caller->run_task(create_volume(get_transport(), spec, "test"));
  };
  exclude_members("tenant_keys.acme");
  ASSERT_TRUE(create_on_spares({"data", VolumeKind::bucket, 0, "acme"}));
  const Configuration first = exclude_members("data");
  cluster->simulator.run_for(5s);
  SimulatedHost& witness = cluster->get_host(first.witness.name);
  witness.crash(false);
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "data", "test")));
  ASSERT_TRUE(create_on_spares({"data", VolumeKind::bucket, 0, "acme"}));
  ASSERT_TRUE(create_on_spares({"data", VolumeKind::block, kMiB}));
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "data", "test")));
  for (SimulatedHost& host : cluster->hosts) {
    const ProcessContext context(caller->get_process());
    if (caller->run_task(get_transport().call(host.get_name(), LocateRequest{.volume = first.volume})))
      host.crash(false);
  }
  witness.start();
  cluster->simulator.run_for(1s);
  const auto state = execute("data", bucket::GetBucket{});
  EXPECT_TRUE(state) << state.error().message;
}

TEST_F(GatewayFault, FirstRequestWaitsForAnOutageOfAllNodes) {
  create_bucket("data");
  GatewayProcess new_process(*cluster, "new_gateway");
  for (SimulatedHost& host : cluster->hosts) host.crash(/*loses_power=*/false);
  cluster->simulator.schedule(3s, [this] {
    for (SimulatedHost& host : cluster->hosts) host.start();
  });
  EXPECT_TRUE(new_process.caller->run_task(put_object(*new_process.gateway, key, "a", 'o')));
}

TEST_F(GatewayFault, PutWaitsForABusyShardThatAnswersPolls) {
  create_bucket("data", 0, kMiB);
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "data", {.min_shard_count = 2}, "test")));
  ASSERT_TRUE(run_task(put_object(*process->gateway, key, "filler", 'o')));
  const ProcessContext context(process->caller->get_process());
  BusyClient client(*process->client);
  Gateway gateway(process->gateway->transport, client, {});
  ASSERT_TRUE(run_task(put_object(gateway, key, "a", 'o')));
  EXPECT_TRUE(execute("data", bucket::GetObject{"a"}).value().reply.redirect);
}

TEST_F(GatewayFault, PutKeepsItsLeaseWhileABusyShardOpensItsBlob) {
  create_bucket("data", 0, kMiB);
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "data", {.min_shard_count = 2}, "test")));
  ASSERT_TRUE(run_task(put_object(*process->gateway, key, "filler", 'o')));
  const ProcessContext context(process->caller->get_process());
  BusyClient client(*process->client, std::chrono::milliseconds(bucket::kLeaseMs) + 30s);
  Gateway gateway(process->gateway->transport, client, {});
  const auto stored = run_task(put_object(gateway, key, "a", 'o'));
  EXPECT_TRUE(stored) << stored.error().message;
}

TEST_F(GatewayFault, PutsAvoidADeadShardAndThenAddAnother) {
  create_bucket("data", 0, kMiB);
  const std::string witness_name =
      caller->run_task(find_volume(get_transport(), "data")).value().get_configuration().witness.name;
  std::vector<std::string> names{"n4", "n5", "n6"};
  std::erase(names, witness_name);
  ASSERT_TRUE(caller->run_task(
      update_volume(get_transport(), "data", {.min_shard_count = 2, .shard_nodes = {{names[0], names[1]}}}, "test")));
  const auto measure_put = [&](std::string object_key) {
    const Instant start_time = cluster->simulator.get_time();
    EXPECT_TRUE(run_task(put_object(*process->gateway, key, std::move(object_key), 'o')));
    return cluster->simulator.get_time() - start_time;
  };
  measure_put("filler");
  for (const std::string& name : {names[0], names[1]}) cluster->get_host(name).crash(true);
  EXPECT_LT(measure_put("a"), 4s);
  EXPECT_LT(measure_put("b"), 1s);
  cluster->simulator.run_for(31s);
  EXPECT_LT(measure_put("c"), 10s);
  cluster->simulator.run_for(10s);
  const auto root = caller->run_task(find_volume(get_transport(), "data"));
  EXPECT_EQ(count_shards(root.value().get_configuration().properties), 3U);
}

}  // namespace
}  // namespace fhv::s3
