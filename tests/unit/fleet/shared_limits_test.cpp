// The rate limits of sharded trees and buckets, and the bill of a disk whose owner is replaced.

#include <sys/stat.h>

#include "client/bucket_client.h"
#include "client/data_shard_client.h"
#include "client/file_client.h"
#include "client/snapshot_client.h"
#include "fleet/entries.h"
#include "protocol/limit_messages.h"
#include "protocol/usage_entry.h"
#include "shard_fixture.h"
#include "support/function_filter.h"

namespace fhv {
namespace {

// The volume is named "disk", whatever its kind.
class SharedLimits : public ShardFixture {
 protected:
  static constexpr std::uint64_t kBandwidthLimit = kMiB;
  static constexpr std::uint64_t kReadSize = 16 * kKiB;

  void TearDown() override {
    cluster->network.set_call_filter(nullptr);
    ShardFixture::TearDown();
    const ProcessContext context(caller->get_process());
    root.reset();
    client_.reset();
  }

  void create_root(VolumeKind kind, std::uint32_t shard_count) {
    ASSERT_TRUE(create_disk(
        {.properties = {.name = "disk", .kind = kind, .shard_size = 64 * kKiB}, .min_shard_count = shard_count}));
    client_ = create_client(get_transport(), {60s});
    root = caller->run_task(client_->open_volume("disk")).value();
  }

  // Runs `transfer`, which yields the bytes that it has moved, in four loops per index.
  double measure_bandwidth(std::size_t index_count, const std::function<Task<std::uint64_t>(std::size_t)>& transfer) {
    constexpr Duration kDuration = 20s;
    std::uint64_t byte_count = 0;
    for (std::size_t count = 0; count < 4 * index_count; ++count) {
      caller->spawn([](const auto& run_transfer, std::size_t index, std::uint64_t& total) -> Task<> {
        while (true) {
          const std::uint64_t moved_bytes = co_await run_transfer(index);
          total += moved_bytes;
        }
      }(transfer, count % index_count, byte_count));
    }
    cluster->simulator.run_for(kDuration);
    caller->cancel_tasks();
    return static_cast<double>(byte_count) / (kDuration / 1s);
  }

  std::shared_ptr<VolumeClient> root;
  FunctionFilter filter;

 private:
  std::unique_ptr<Client> client_;
};

class LimitedTree : public SharedLimits {
 protected:
  static constexpr std::uint64_t kPartSize = 64 * kKiB;

  void SetUp() override {
    SharedLimits::SetUp();
    create_root(VolumeKind::file, 1);
    const file::Create command{{file::kRootInode, "file"}, S_IFREG};
    inode_ = caller->run_task(file::FileClient(root).execute({}, command)).value().attributes.inode;
  }

  // The writes are too slow to make the root poll its shards.
  void append_parts(std::size_t count) {
    const Bytes data = Bytes::copy_from(std::string(8 * kKiB, 'x'));
    for (std::size_t index = 0; index < count * kPartSize / data.size(); ++index) {
      ASSERT_TRUE(caller->run_task(file::FileClient(root).execute({}, file::Write{inode_}, data)));
      cluster->simulator.run_for(2s);
    }
    part_count_ += count;
  }

  void reject_reports() {
    filter.is_rejected = [root_id = root->get_configuration().volume](const ReceivedCall& call) {
      return call.method == std::to_underlying(Method::charge_limits) &&
             decode<ChargeLimitsRequest>(call.body).value().volume == root_id;
    };
    cluster->network.set_call_filter(&filter);
  }

  static Task<std::uint64_t> read_part(file::FileClient tree, file::Read command) {
    const auto reply = co_await tree.execute({}, command);
    EXPECT_TRUE(reply);
    co_return reply ? reply->data.size() : kGiB;
  }
  double measure_reads() {
    return measure_bandwidth(part_count_, [&](std::size_t index) {
      return read_part(file::FileClient(root), {inode_, index * kPartSize, kReadSize});
    });
  }

 private:
  file::InodeNumber inode_ = 0;
  std::size_t part_count_ = 0;
};

TEST_F(LimitedTree, DataShardsThatCannotReportShareTheLimit) {
  append_parts(9);
  ASSERT_GT(count_live_shards(), 4U);
  ASSERT_TRUE(update_disk({.bandwidth_limit = kBandwidthLimit}));
  EXPECT_NEAR(measure_reads(), kBandwidthLimit, 0.1 * kBandwidthLimit);
  reject_reports();
  EXPECT_NEAR(measure_reads(), 0.9 * kBandwidthLimit, 0.25 * kBandwidthLimit);
  cluster->network.set_call_filter(nullptr);
  std::ignore = measure_reads();
  EXPECT_NEAR(measure_reads(), kBandwidthLimit, 0.1 * kBandwidthLimit);
}

TEST_F(LimitedTree, SharesShrinkWhenTheTreeGrows) {
  append_parts(2);
  ASSERT_TRUE(update_disk({.bandwidth_limit = kBandwidthLimit}));
  append_parts(14);
  // The shards then get neither the root's polls nor its record.
  filter.is_rejected = [root_id = root->get_configuration().volume](const ReceivedCall& call) {
    if (call.method != std::to_underlying(Method::locate))
      return call.method == std::to_underlying(Method::charge_limits);
    const LocateRequest request = decode<LocateRequest>(call.body).value();
    return request.volume == root_id && request.is_query();
  };
  cluster->network.set_call_filter(&filter);
  EXPECT_NEAR(measure_reads(), 0.9 * kBandwidthLimit, 0.25 * kBandwidthLimit);
}

class LimitedBucket : public SharedLimits {
 protected:
  void SetUp() override {
    using namespace bucket;
    SharedLimits::SetUp();
    create_root(VolumeKind::bucket, 2);
    ASSERT_TRUE(update_disk({.bandwidth_limit = kBandwidthLimit}));
    caller->run_task(run_operation(*root, StageBlob{.key = "filler", .size = 64 * kKiB, .is_required = true})).value();
    staged = caller->run_task(run_operation(*root, StageBlob{"key", 2 * kChunkSize})).value();
    ASSERT_TRUE(staged.shard_blob);
    shard = caller->run_task(open_bucket_shard(*root, staged.shard_blob->shard)).value().get();
    ASSERT_TRUE(caller->run_task(run_operation(*shard, OpenShardBlob{staged.shard_blob->id, 2 * kChunkSize})));
  }

  // These two send a gateway's commands for one chunk.
  Task<std::uint64_t> write_chunk(std::uint64_t offset, std::uint64_t length) {
    EXPECT_TRUE(co_await run_operation(*root, bucket::AdmitChunk{staged.blob, length}));
    const bucket::WriteShardChunk command{staged.shard_blob->id, offset};
    EXPECT_TRUE(co_await execute_operation(*shard, command, Bytes::allocate_zeroed(length)));
    co_return length;
  }
  Task<std::uint64_t> read_chunk() {
    const auto located = co_await run_operation(*root, bucket::ReadChunk{staged.blob, {0, kReadSize}});
    const bucket::ReadShardChunk command{staged.shard_blob->id, located.value().redirect.value().segment};
    co_return (co_await execute_operation(*shard, command)).value().data.size();
  }

  bucket::BlobReply staged;
  VolumeClient* shard = nullptr;
};

TEST_F(LimitedBucket, ChunksOfADataShardAreChargedOnce) {
  using namespace bucket;
  EXPECT_NEAR(measure_bandwidth(1, [&](std::size_t) { return write_chunk(0, kReadSize); }), kBandwidthLimit,
              0.05 * kBandwidthLimit);
  for (const std::uint64_t offset : {std::size_t{0}, kChunkSize}) caller->run_task(write_chunk(offset, kChunkSize));
  ASSERT_TRUE(caller->run_task(run_operation(*shard, SealShardBlob{staged.shard_blob->id})));
  ASSERT_TRUE(caller->run_task(run_operation(*root, PutObject{.key = "key", .blob = staged.blob})));
  EXPECT_NEAR(measure_bandwidth(1, [&](std::size_t) { return read_chunk(); }), kBandwidthLimit, 0.05 * kBandwidthLimit);
}

// The parameter tells whether the mirror receives the writes that the owner has in flight.
class ReplacedOwner : public ShardFixture, public testing::WithParamInterface<bool> {};

TEST_P(ReplacedOwner, CountsExactlyTheWritesThatItsSuccessorKeeps) {
  constexpr std::uint64_t kWriteCount = 20;
  ASSERT_TRUE(create_disk({{.name = "disk", .size_bytes = kMiB, .tenant = "acme"}, "n0", "n1"}));
  block::DiskClient& disk = open_disk();
  ASSERT_TRUE(write_text(disk, 0, "x"));
  cluster->network.block_link("n1", "n0");
  if (!GetParam()) cluster->network.block_link("n0", "n1");
  std::uint64_t write_count = 1;
  for (std::uint64_t index = 1; index < kWriteCount; ++index) {
    caller->spawn([](Task<Status> write, std::uint64_t& count) -> Task<> {
      if (co_await write) ++count;
    }(disk.write_range(index * 4096, Bytes::copy_from("x")), write_count));
  }
  cluster->simulator.run_for(50ms);
  const auto set_isolation = [&](auto change_link) {
    for (const SimulatedHost& host : cluster->hosts) {
      (cluster->network.*change_link)("n0", host.get_name());
      (cluster->network.*change_link)(host.get_name(), "n0");
    }
  };
  set_isolation(&SimulatedNetwork::block_link);
  cluster->simulator.run_for(20s);
  ASSERT_EQ(write_count, kWriteCount);
  set_isolation(&SimulatedNetwork::unblock_link);
  cluster->simulator.run_for(1min);

  UsageCounters usage;
  const FleetEntries read = caller->run_task(read_fleet_entries(get_transport(), make_usage_query("acme"))).value();
  for (const auto& [key, entry] : read.entries) usage += decode<UsageCounters>(entry.value).value();
  EXPECT_EQ(usage.request_count, kWriteCount);
  EXPECT_EQ(usage.received_bytes, kWriteCount);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTheTail, ReplacedOwner, testing::Bool());

}  // namespace
}  // namespace fhv
