// The pacing of a file tree's writers, and the races of its offloads and sweeps (R29, R30).

#include <sys/stat.h>

#include "../orchestrator/simulated_fleet.h"
#include "client/data_shard_client.h"
#include "client/file_client.h"
#include "client/snapshot_client.h"
#include "fleet/clones.h"
#include "fleet/shards.h"
#include "protocol/claim_messages.h"
#include "protocol/peer_messages.h"
#include "support/function_filter.h"
#include "support/tree_space.h"

namespace fhv::file {
namespace {

constexpr std::uint64_t kShardSize = 64 * kKiB, kBlockSize = 8 * kKiB;

class ShardedTree : public SimulatedFleet {
 protected:
  void create_tree(std::uint64_t shard_size = kShardSize) {
    start_cluster(6, 6, 0);
    const VolumeSpec spec{{.name = "tree", .kind = VolumeKind::file, .shard_size = shard_size}};
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
    client = create_client(get_transport(), {60s});
    root = caller->run_task(client->open_volume("tree")).value();
    inode = execute(Create{.entry = {kRootInode, "file"}, .mode = S_IFREG}).value().attributes.inode;
    cluster->network.set_call_filter(&filter);
  }
  void TearDown() override {
    cluster->network.set_call_filter(nullptr);
    const ProcessContext context(caller->get_process());
    root.reset();
    client.reset();
  }

  template <typename Command>
  FileResult<typename Command::Reply> execute(Command command, Bytes data = {}) {
    return caller->run_task(FileClient(root).execute({}, std::move(command), std::move(data)));
  }
  // Returns the most extent bytes that the root has had after a write.
  std::uint64_t write_blocks(std::size_t first_index, std::size_t count) {
    std::uint64_t max_bytes = 0;
    for (std::size_t index = first_index; index < first_index + count; ++index) {
      const std::string block(kBlockSize, static_cast<char>(++write_count_));
      expected.resize(std::max(expected.size(), (index + 1) * kBlockSize));
      expected.replace(index * kBlockSize, kBlockSize, block);
      EXPECT_TRUE(execute(Write{inode, index * kBlockSize}, Bytes::copy_from(block)));
      max_bytes = std::max(max_bytes, get_copy(root->get_configuration()).state.extent_bytes);
    }
    return max_bytes;
  }
  bool has_expected_content() { return execute(Read{inode, 0, kMaxTransferSize}).value().data.view() == expected; }

  const MemoryCopy& get_copy(const Configuration& shard) {
    return cluster->get_host(shard.owner.name).get_image().get_copy(shard.volume);
  }
  TreeSpace measure_settled_space() {
    cluster->simulator.run_for(2min);
    const LocatedVolume located = caller->run_task(find_volume(get_transport(), "tree")).value();
    std::vector<const MemoryCopy*> copies;
    for (const ShardSet set(located.view, located.get_volume()); const VolumeView* shard : set.get_shards())
      copies.push_back(&get_copy(shard->configuration));
    EXPECT_LE(copies.front()->state.extent_bytes, kShardSize);
    return measure_tree_space(copies);
  }

  template <typename Command>
  static bool has_command(const ReceivedCall& call) {
    if (call.method != std::to_underlying(Method::io)) return false;
    const auto command = snapshot::decode_command(decode<IoRequest>(call.body).value().snapshot_command);
    return command && std::holds_alternative<Command>(*command);
  }

  FunctionFilter filter;
  std::unique_ptr<Client> client;
  std::shared_ptr<VolumeClient> root;
  InodeNumber inode = 0;
  std::string expected;

 private:
  std::size_t write_count_ = 0;
};

TEST_F(ShardedTree, WritersWaitForSlowOffloads) {
  create_tree();
  for (SimulatedHost& host : cluster->hosts) {
    host.crash(false);
    host.store_options.read_latency = 200ms;
  }
  cluster->start_hosts();
  EXPECT_LE(write_blocks(0, 64), 2 * kShardSize);
  EXPECT_TRUE(has_expected_content());
}

Task<> write_and_read(FileClient tree, InodeNumber inode, std::uint64_t first_index, std::size_t& failure_count) {
  const Bytes block = Bytes::allocate_zeroed(kBlockSize);
  for (std::uint64_t index = first_index; index < first_index + 32; ++index) {
    if (!co_await tree.execute({}, Write{inode, index * kBlockSize}, block)) ++failure_count;
    if (!co_await tree.execute({}, Read{inode, first_index * kBlockSize, kBlockSize})) ++failure_count;
  }
}

TEST_F(ShardedTree, GrowthRefusesNoRequestOfAClientWithoutARetryTimeout) {
  create_tree();
  const ProcessContext context(caller->get_process());
  const std::unique_ptr<Client> plain_client = create_client(get_transport(), {});
  const FileClient tree(caller->run_task(plain_client->open_volume("tree")).value());
  std::size_t failure_count = 0;
  for (const std::uint64_t first_index : {0, 32, 64, 96})
    caller->spawn(write_and_read(tree, inode, first_index, failure_count));
  cluster->simulator.run_for(1min);
  EXPECT_GT(tree.get_volume().get_configuration().generation, 2);
  EXPECT_EQ(execute(GetAttributes{inode}).value().attributes.size, 128 * kBlockSize);
  EXPECT_EQ(failure_count, 0);
  caller->cancel_tasks();
}

TEST_F(ShardedTree, WritersContinueWhileNoShardTakesBlobs) {
  create_tree();
  filter.is_rejected = has_command<AppendBlob>;
  EXPECT_EQ(write_blocks(0, 32), 32 * kBlockSize);
  filter.is_rejected = {};
  EXPECT_EQ(measure_settled_space().unreferenced_bytes, 0);
  EXPECT_TRUE(has_expected_content());
}

TEST_F(ShardedTree, WritersDoNotWaitWhileNoShardCanBeAdded) {
  create_tree();
  filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::find_names); };
  const Instant start_time = cluster->simulator.get_time();
  EXPECT_EQ(write_blocks(0, 32), 32 * kBlockSize);
  EXPECT_LT(cluster->simulator.get_time() - start_time, 1s);
  filter.is_rejected = {};
  EXPECT_EQ(scan().volumes.size(), 1);
  EXPECT_EQ(measure_settled_space().unreferenced_bytes, 0);
  EXPECT_TRUE(has_expected_content());
}

TEST_F(ShardedTree, MirrorSendsTheBlobsUnlessItFails) {
  create_tree();
  std::size_t request_count = 0, blob_count = 0;
  bool is_mirror_failing = false;
  filter.is_rejected = [&](const ReceivedCall& call) {
    const bool is_request = call.method == std::to_underlying(Method::send_blob);
    request_count += is_request ? 1 : 0;
    blob_count += has_command<AppendBlob>(call) ? 1 : 0;
    return is_request && is_mirror_failing;
  };
  write_blocks(0, 24);
  EXPECT_GT(blob_count, 0);
  EXPECT_GE(request_count, blob_count);
  is_mirror_failing = true;
  EXPECT_LE(write_blocks(24, 24), 2 * kShardSize);
  EXPECT_EQ(measure_settled_space().unreferenced_bytes, 0);
  EXPECT_TRUE(has_expected_content());
  filter.is_rejected = {};
}

TEST_F(ShardedTree, LargeWholeTreeShrinksUnderLoad) {
  create_tree(kGiB);
  write_blocks(0, 64);
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "tree", {.shard_size = kShardSize}, "test")));
  write_blocks(64, 128);
  EXPECT_LE(write_blocks(192, 8), 2 * kShardSize);
  EXPECT_TRUE(has_expected_content());
}

TEST_F(ShardedTree, PartlyOverwrittenBlobsReturnTheirSpaceWithinAGeneration) {
  create_tree();
  write_blocks(0, 24);
  const std::uint64_t stored_bytes = measure_settled_space().stored_bytes;
  for (std::size_t index = 0; index < 24; ++index) {
    ASSERT_TRUE(execute(Allocate{inode, index * kBlockSize + 1, kBlockSize / 2, /*punches_hole=*/true}));
    expected.replace(index * kBlockSize + 1, kBlockSize / 2, kBlockSize / 2, '\0');
  }
  const TreeSpace space = measure_settled_space();
  EXPECT_EQ(space.unreferenced_bytes, 0);
  EXPECT_LT(space.stored_bytes, stored_bytes / 2 + kBlockSize);  // The offloaded bytes can end within a block.
  EXPECT_TRUE(has_expected_content());
}

TEST_F(ShardedTree, OwnerRefusesAReadOfShardsThatAcceptsNoLayout) {
  create_tree();
  write_blocks(0, 24);
  const Bytes request = encode(FileRequest{.command = Read{inode, 0, kMaxTransferSize}});
  const auto reply = caller->run_task(root->execute({request}));
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::unsupported);
}

TEST_F(ShardedTree, BytesThatAShardLacksFailTheRead) {
  create_tree();
  write_blocks(0, 24);
  const auto shard = caller->run_task(open_data_shard(*root, 1)).value();
  ASSERT_TRUE(caller->run_task(snapshot::execute_command(*shard, FreeBlobRanges{{{0, kShardOffsetLimit}}})));
  EXPECT_EQ(execute(Read{inode, 0, kMaxTransferSize}).error(), EIO);
}

TEST_F(ShardedTree, ShardRefusesABlobBelowTheRootsLastAddressAndAnyFileCommand) {
  create_tree();
  write_blocks(0, 24);
  const auto shard = caller->run_task(open_data_shard(*root, 1)).value();
  IoCall append = snapshot::make_call(AppendBlob{.min_offset = 1000 * kMaxBlobSize});
  append.data = Bytes::copy_from("data");
  EXPECT_EQ(caller->run_task(shard->execute(append)).error().code, ErrorCode::no_space);
  EXPECT_EQ(caller->run_task(root->execute(append)).error().code, ErrorCode::invalid_argument);
  const Bytes request = encode(FileRequest{.command = GetUsage{}});
  EXPECT_EQ(caller->run_task(shard->execute({request})).error().code, ErrorCode::invalid_argument);
}

TEST_F(ShardedTree, CloneNeverServesBytesThatItsSourceGotAfterTheSnapshot) {
  create_tree();
  write_blocks(0, 20);
  const std::string snapshot_content = expected;
  ASSERT_TRUE(caller->run_task(snapshot::execute_command(*root, snapshot::Create{"s", {1}})));
  cluster->simulator.run_for(1s);
  write_blocks(20, 20);
  cluster->simulator.run_for(10s);
  bool is_sweep_blocked = true;
  filter.is_rejected = [&](const ReceivedCall& call) {
    return is_sweep_blocked && call.client_name != "operator" && has_command<FreeBlobRanges>(call);
  };
  const std::vector<CloneSpec> specs(1, CloneSpec{{{.name = "clone"}}});
  ASSERT_TRUE(caller->run_task(create_clones(get_transport(), {"tree", "s"}, specs, "test")).front());
  const ProcessContext context(caller->get_process());
  const std::unique_ptr<Client> reader = create_client(get_transport(), {100ms});
  const std::shared_ptr<VolumeClient> clone = caller->run_task(reader->open_volume("clone")).value();
  // Returns the highest write count in the blobs that the clone's data shards serve.
  const auto find_latest_write = [&] {
    char latest_write = 0;
    for (std::uint32_t index = 1; index < count_shards(clone->get_configuration().properties); ++index) {
      VolumeClient& shard = *caller->run_task(open_data_shard(*clone, index)).value();
      const auto ranges = caller->run_task(snapshot::execute_command(shard, ListBlobRanges{})).value();
      for (const BlobRange& range : ranges) {
        const auto reply = caller->run_task(shard.execute(snapshot::make_call(ReadBlobRanges{{range}})));
        if (reply) latest_write = std::max(latest_write, std::ranges::max(reply->data.at(0).view()));
      }
    }
    return latest_write;
  };
  EXPECT_LE(find_latest_write(), 20);
  is_sweep_blocked = false;
  cluster->simulator.run_for(2min);
  EXPECT_EQ(find_latest_write(), 20);
  const auto read = caller->run_task(FileClient(clone).execute({}, Read{inode, 0, kMaxTransferSize}));
  EXPECT_TRUE(read.value().data.view() == snapshot_content);
}

Task<> advance_shard_sequence(std::shared_ptr<VolumeClient> shard) {
  for (;; co_await sleep_for(50ms)) std::ignore = co_await snapshot::execute_command(*shard, FreeBlobRanges{});
}

TEST_F(ShardedTree, CloneResumesAPullFromADataShardThatChanges) {
  create_tree();
  write_blocks(0, 20);
  ASSERT_TRUE(caller->run_task(snapshot::execute_command(*root, snapshot::Create{"s", {1}})));
  cluster->simulator.run_for(10s);
  const ProcessContext context(caller->get_process());
  const auto shard = caller->run_task(open_data_shard(*root, 1)).value();
  caller->spawn(advance_shard_sequence(shard));
  bool has_pull_failed = false;
  filter.is_rejected = [&](const ReceivedCall& call) {
    return !has_pull_failed && call.method == std::to_underlying(Method::pull_changes) &&
           decode<PullChangesRequest>(call.body).value().target.volume == shard->get_configuration().volume;
  };
  filter.rewrite_reply = [&](const ReceivedCall& call, const Bytes& reply) {
    if (call.method == std::to_underlying(Method::pull_claim))
      has_pull_failed |= decode<PullClaimReply>(reply).value().failure.has_value();
    return reply;
  };
  const std::vector<CloneSpec> specs(1, CloneSpec{{{.name = "clone"}}});
  const Status created = caller->run_task(create_clones(get_transport(), {"tree", "s"}, specs, "test")).front();
  caller->cancel_tasks();
  ASSERT_TRUE(created) << created.error().message;
  EXPECT_TRUE(has_pull_failed);
  const FileClient clone(caller->run_task(client->open_volume("clone")).value());
  EXPECT_TRUE(caller->run_task(clone.execute({}, Read{inode, 0, kMaxTransferSize})).value().data.view() == expected);
}

// An owner of 0.5 adopts no inherited blobs in its sweeps, and reports none.
TEST_F(ShardedTree, CloneIsReadableWithoutASweepWhileANodeHasThePreviousLevel) {
  create_tree();
  filter.rewrite_reply = [](const ReceivedCall& call, const Bytes& reply) {
    if (call.method != std::to_underlying(GetNodeRequest::kMethod) || call.server_name != "n5") return reply;
    NodeStatus status = decode<NodeStatus>(reply).value();
    status.feature_level = FeatureLevel::release_0_5;
    return encode(status);
  };
  write_blocks(0, 20);
  ASSERT_TRUE(caller->run_task(snapshot::execute_command(*root, snapshot::Create{"s", {1}})));
  cluster->simulator.run_for(10s);
  filter.is_rejected = [](const ReceivedCall& call) {
    return call.client_name != "operator" && has_command<FreeBlobRanges>(call);
  };
  const std::vector<CloneSpec> specs(1, CloneSpec{{{.name = "clone"}}});
  ASSERT_TRUE(caller->run_task(create_clones(get_transport(), {"tree", "s"}, specs, "test")).front());
  const FileClient clone(caller->run_task(client->open_volume("clone")).value());
  const auto read = caller->run_task(clone.execute({}, Read{inode, 0, kMaxTransferSize}));
  EXPECT_TRUE(read && read->data.view() == expected);
}

}  // namespace
}  // namespace fhv::file
