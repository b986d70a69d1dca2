// Requests that wait for a volume's limit, or on a connection, delay no lease, no fence and no other volume.

#include <sys/stat.h>

#include "client/bucket_client.h"
#include "client/file_client.h"
#include "client/snapshot_client.h"
#include "fleet/move.h"
#include "gateway/s3/transfer.h"
#include "shard_fixture.h"

namespace fhv {
namespace {

// Counts the bytes of the calls on Channel::data, and never sends them.
class StalledDataTransport final : public Transport {
 public:
  explicit StalledDataTransport(Transport& transport) : transport_(transport) {}
  Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                   CallOptions options) override {
    if (options.channel != Channel::data) return transport_.start_call(node_name, method, std::move(body), options);
    stalled_bytes += get_total_size(body);
    return {};
  }
  void disconnect(const std::string& node_name) override { transport_.disconnect(node_name); }
  std::vector<NodeEntry> list_nodes() override { return transport_.list_nodes(); }

  std::size_t stalled_bytes = 0;

 private:
  Transport& transport_;
};

class RequestClassTest : public ShardFixture {
 protected:
  void TearDown() override {
    ShardFixture::TearDown();
    const ProcessContext context(caller->get_process());
    client_.reset();
  }

  // With `stalls_data`, the handle uses `stalled_transport`.
  std::shared_ptr<VolumeClient> create_and_open(const VolumeProperties& properties, bool stalls_data = false) {
    EXPECT_TRUE(create_disk({properties, "n0", "n1"}));
    if (!client_)
      client_ = create_client(
          stalls_data ? static_cast<Transport&>(stalled_transport.emplace(get_transport())) : get_transport(), {});
    return caller->run_task(client_->open_volume(properties.name)).value();
  }

  block::DiskClient& create_limited_disk(std::uint32_t shard_count, RateLimits limits) {
    VolumeSpec spec = make_sharded_spec(shard_count * kShardSize);
    spec.properties.iops_limit = limits.iops;
    spec.properties.bandwidth_limit = limits.bandwidth;
    spec.shard_nodes.assign(shard_count, {"n2", "n3"});
    spec.shard_nodes.front() = {"n0", "n1"};
    EXPECT_TRUE(create_disk(spec));
    return open_disk();
  }

  // The disk has no shards, and a limit of 1 KiB/s.
  block::DiskClient& create_indebted_disk(Duration debt) {
    EXPECT_TRUE(create_disk({{.name = "disk", .size_bytes = kMiB, .bandwidth_limit = kKiB}, "n0", "n1"}));
    block::DiskClient& disk = open_disk();
    EXPECT_TRUE(caller->run_task(disk.write_range(0, Bytes::copy_from(std::string(debt / 1s * kKiB, 'x')))));
    return disk;
  }

  template <typename T>
  void start_request(Task<T> request) {
    caller->spawn([](Task<T> started) -> Task<> { std::ignore = co_await started; }(std::move(request)));
  }

  template <typename T>
  bool succeeds_within(Duration timeout, Task<T> request) {
    const std::optional<T> result = caller->run_task(await_with_timeout(std::move(request), timeout));
    return result && result->has_value();
  }

  std::optional<StalledDataTransport> stalled_transport;

 private:
  std::unique_ptr<Client> client_;
};

TEST_F(RequestClassTest, SessionCommandsAndUnlocksSkipTheLimit) {
  using namespace file;
  const FileClient tree(create_and_open({.name = "tree", .kind = VolumeKind::file, .bandwidth_limit = 10 * kKiB}));
  const InodeNumber inode =
      caller->run_task(tree.execute({}, Create{{kRootInode, "file"}, S_IFREG})).value().attributes.inode;
  ASSERT_TRUE(caller->run_task(tree.execute({}, Write{inode, 0}, Bytes::allocate_zeroed(kMiB))));

  const Caller mount{.session = caller->run_task(tree.execute({}, OpenSession{30'000})).value()};
  EXPECT_TRUE(succeeds_within(1s, tree.execute(mount, RenewSession{})));
  EXPECT_TRUE(succeeds_within(1s, tree.execute(mount, SetLock{inode})));
  EXPECT_TRUE(succeeds_within(1s, tree.execute(mount, CloseSession{})));
  EXPECT_FALSE(succeeds_within(1min, tree.execute({}, GetAttributes{inode})));
}

TEST_F(RequestClassTest, BlobLeasesSkipTheLimit) {
  using namespace bucket;
  const auto volume = create_and_open({.name = "bucket", .kind = VolumeKind::bucket, .bandwidth_limit = 10 * kKiB});
  const BlobId blob = caller->run_task(execute_operation(*volume, StageBlob{"key", 2 * kChunkSize})).value().reply.blob;
  ASSERT_TRUE(caller->run_task(execute_operation(*volume, WriteChunk{blob}, Bytes::allocate_zeroed(kChunkSize))));

  EXPECT_TRUE(succeeds_within(1s, execute_operation(*volume, RenewBlob{blob})));
  EXPECT_TRUE(succeeds_within(1s, execute_operation(*volume, ReadChunk{blob})));
  EXPECT_FALSE(succeeds_within(1min, execute_operation(*volume, ReadChunk{blob, {0, 1}})));
}

class ZeroChunks final : public s3::ContentSource {
 public:
  Task<s3::S3Result<Bytes>> read_chunk(std::size_t max_length) override {
    const std::size_t length = std::min(max_length, remaining_bytes);
    remaining_bytes -= length;
    co_return Bytes::allocate_zeroed(length);
  }
  std::size_t remaining_bytes = 2 * bucket::kChunkSize;
};

Task<s3::S3Status> put_two_chunks(Transport& transport, s3::AccessKey key) {
  const std::unique_ptr<Client> client = create_client(transport, {});
  s3::Gateway gateway(transport, *client, {});
  s3::BucketHandle handle(gateway, key, key.name);
  FHV_TRY(co_return, co_await handle.open_volume());
  s3::ContentWriter writer(handle);
  ZeroChunks source;
  FHV_TRY(co_return, co_await writer.write_content(source, {"key", source.remaining_bytes}, {}));
  FHV_TRY(co_return, co_await handle.execute(bucket::PutObject{.key = "key", .blob = writer.get_blob()}));
  writer.mark_published();
  co_return s3::S3Status();
}

TEST_F(RequestClassTest, PutKeepsItsLeaseWhileItsPublicationWaitsForTheLimit) {
  const auto volume = create_and_open({.name = "bucket", .kind = VolumeKind::bucket, .bandwidth_limit = 10 * kKiB});
  const s3::AccessKey key{.id = bucket::KeyId{1}, .name = "bucket"};
  ASSERT_TRUE(caller->run_task(bucket::execute_operation(*volume, bucket::PutKey{key.id, s3::format_access_key(key)})));
  // Every mutation reclaims the blobs whose leases have ended.
  caller->spawn([](VolumeClient& root) -> Task<> {
    for (;; co_await sleep_for(10s))
      std::ignore = co_await bucket::execute_operation(root, bucket::PutKey{bucket::KeyId{2}, "other"});
  }(*volume));
  const s3::S3Status status = caller->run_task(put_two_chunks(get_transport(), key));
  EXPECT_TRUE(status) << status.error().message;
}

TEST_F(RequestClassTest, RenewalsBypassAStalledDataConnection) {
  const auto bucket = create_and_open({.name = "bucket", .kind = VolumeKind::bucket}, /*stalls_data=*/true);
  EXPECT_TRUE(succeeds_within(1s, bucket::execute_operation(*bucket, bucket::RenewBlob{1})));
  EXPECT_TRUE(succeeds_within(1s, bucket::execute_operation(*bucket, bucket::ReadChunk{1})));
  const auto disk = create_and_open({.name = "disk", .size_bytes = kMiB});
  const auto reply =
      caller->run_task(await_with_timeout(snapshot::execute_command(*disk, snapshot::AdvanceImport{1}), 1s));
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->error().code, ErrorCode::fenced);
}

TEST_F(RequestClassTest, LimitedVolumesTogetherDoNotFillTheirOwnersConnection) {
  const Bytes data = Bytes::allocate_zeroed(8 * kMiB);
  for (int index = 0; index < 20; ++index) {
    const auto disk = create_and_open(
        {.name = fmt::format("disk{}", index), .size_bytes = kGiB, .bandwidth_limit = kMiB}, /*stalls_data=*/true);
    for (int count = 0; count < 2; ++count)
      start_request(disk->execute({encode(block::Command{block::Write{}}), data, true}));
  }
  cluster->simulator.run_for(100ms);
  EXPECT_GT(stalled_transport->stalled_bytes, 32 * kMiB);
  EXPECT_LT(stalled_transport->stalled_bytes, 100 * kMiB);
}

TEST_F(RequestClassTest, OwnerReleasesSupersededWritesThatWaitForTheLimit) {
  block::DiskClient& disk = create_indebted_disk(10min);
  const Configuration configuration = get_shard(0);
  IoRequest request{.target = {configuration.volume, configuration.owner.id, configuration.generation},
                    .client = ClientId{1},
                    .request_id = RequestId{ClientId{1}, 0, 1},
                    .command = encode(block::Command{block::Write{disk.get_description().attachment.epoch}}),
                    .data = Bytes::copy_from("data")};
  std::vector<Future<Result<Bytes>>> replies;
  for (; request.client_epoch < 10; ++request.client_epoch) {
    const ProcessContext context(caller->get_process());
    replies.push_back(get_transport().start_request("n0", request, {Channel::data, Duration::max()}));
  }
  cluster->simulator.run_for(1s);
  for (const auto& reply : std::span(replies).first(9)) {
    ASSERT_TRUE(reply.is_ready());
    EXPECT_EQ(reply.get_value().error().code, ErrorCode::fenced);
  }
  EXPECT_FALSE(replies.back().is_ready());
}

TEST_F(RequestClassTest, DebtOutlastsASwapAMoveAndAFailover) {
  block::DiskClient& disk = create_indebted_disk(100s);
  for (const std::string name : {"n1", "n5"})
    ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {.volume_name = "disk", .destination_name = name})));
  cluster->hosts[5].crash(/*loses_power=*/false);
  EXPECT_FALSE(succeeds_within(80s, disk.read_range(0, 1)));
  EXPECT_TRUE(succeeds_within(21s, disk.read_range(0, 1)));
}

TEST_F(RequestClassTest, DebtOfAReadOutlastsAMove) {
  block::DiskClient& disk = create_indebted_disk(1s);
  ASSERT_TRUE(succeeds_within(2s, disk.read_range(0, 100 * kKiB)));
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {.volume_name = "disk", .destination_name = "n5"})));
  EXPECT_FALSE(succeeds_within(80s, disk.read_range(0, 1)));
  EXPECT_TRUE(succeeds_within(21s, disk.read_range(0, 1)));
}

TEST_F(RequestClassTest, HandshakeConsumesNoLimit) {
  block::DiskClient& disk = create_limited_disk(40, {.iops = 1});
  for (int count = 0; count < 3; ++count) {
    open_disk();
    cluster->simulator.run_for(100ms);
  }
  EXPECT_TRUE(succeeds_within(100ms, disk.read_range(0, 1)));
}

TEST_F(RequestClassTest, BusyShardsDoNotStarveTheRoot) {
  block::DiskClient& disk = create_limited_disk(4, {.iops = 100});
  block::DiskClient& successor = open_disk("successor");
  for (const std::uint64_t index : {1, 2, 3}) {
    caller->spawn([](block::DiskClient& reader, std::uint64_t offset) -> Task<> {
      while (true) std::ignore = co_await reader.read_range(offset, 1);
    }(disk, index * kShardSize));
  }
  cluster->simulator.run_for(2s);
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(succeeds_within(200ms, disk.read_range(0, 1)));
  EXPECT_TRUE(succeeds_within(200ms, successor.take_volume()));
}

TEST_F(RequestClassTest, ShardRegainsTheWholeLimitOnceTheRootAnswers) {
  block::DiskClient& disk = create_limited_disk(40, {.bandwidth = 2 * kMiB});
  const auto write_shard = [&](Duration timeout) {
    return succeeds_within(timeout, disk.write_range(7 * kShardSize, Bytes::copy_from(std::string(kMiB, 'x'))));
  };
  ASSERT_TRUE(write_shard(1s));
  const MoveRequest move{.volume_name = "disk", .destination_name = "n5", .shard_index = 0};
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), move)));
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(write_shard(1s));

  const Configuration root = get_shard(0);
  const std::array members = {root.owner, root.mirror, root.witness};
  for (const Member& member : members) cluster->network.block_link("n2", member.name);
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(write_shard(1min));
  cluster->simulator.run_for(5s);
  cluster->network.unblock_link("n2", "n5");
  EXPECT_TRUE(write_shard(14s));
}

}  // namespace
}  // namespace fhv
