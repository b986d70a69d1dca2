// Nodes without free space: what they refuse, and what must still succeed.

#include "base/try.h"
#include "damage_fixture.h"

namespace fhv {
namespace {

class FullNode : public DamageFixture {
 protected:
  MemoryStore& get_store(const Member& node) { return cluster->get_host(node.name).get_store(); }

  Result<IoReply> try_write_block(std::uint64_t index) {
    const Bytes data = Bytes::copy_from(std::string(kBlockSize, static_cast<char>('a' + index)));
    return caller->run_task(execute_command(block::Write{.offset = index * kBlockSize}, data));
  }

  Task<Status> write_volume(std::string name, std::uint64_t length) {
    const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
    FHV_TRY_VALUE(co_return, volume, co_await client->open_volume(name));
    FHV_TRY(co_return, co_await volume->execute(
                           {encode(block::Command{block::Write{}}), Bytes::copy_from(std::string(length, 'x')), true}));
    co_return Status();
  }

  // Writes to all volumes at once, and yields the number of successes.
  Task<std::uint64_t> count_concurrent_writes(std::uint64_t length) {
    TaskScope scope;
    std::vector<Future<Status>> writes;
    writes.reserve(specs.size());
    for (const VolumeSpec& spec : specs)
      writes.push_back(start_task(scope, write_volume(spec.properties.name, length)));
    std::uint64_t success_count = 0;
    for (const Future<Status>& write : writes) success_count += (co_await write).has_value();
    co_return success_count;
  }

  Task<Result<IoReply>> discard_blocks(std::uint64_t first_index, std::uint64_t count) {
    const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
    const block::Command command = block::Zero{.offset = first_index * kBlockSize, .length = count * kBlockSize};
    const auto volume = co_await client->open_volume("v0");
    co_return co_await volume.value()->execute({encode(command), {}, true});
  }
};

TEST_F(FullNode, WriteSucceedsOnceTheMirrorHasRegainedItsSpace) {
  get_store(configuration.mirror).set_full(true);
  write_block(kBlockCount);
  cluster->simulator.run_for(20s);
  EXPECT_EQ(try_write_block(kBlockCount + 1).error().code, ErrorCode::no_space);
  cluster->simulator.run_for(20s);
  get_store(configuration.mirror).set_full(false);
  EXPECT_TRUE(try_write_block(kBlockCount + 1));
}

TEST_F(FullNode, LargeWriteIsRefusedIfTheMirrorBecameFullWhileTheVolumeWasIdle) {
  cluster->simulator.run_for(20s);
  get_store(configuration.mirror).set_full(true);
  cluster->simulator.run_for(20s);
  const Bytes data = Bytes::copy_from(std::string(256 * kKiB, 'x'));
  const Result<IoReply> reply =
      caller->run_task(execute_command(block::Write{.offset = kBlockCount * kBlockSize}, data));
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::no_space);
}

TEST_F(FullNode, OverwriteThatAllocatesOnANewMirrorNeedsFreeBytes) {
  stop_node(configuration.witness);
  cluster->get_host(configuration.witness.name).store_options.overwrite_bytes = kMiB;
  start_node(configuration.witness);
  cluster->simulator.run_for(1min);
  stop_node(configuration.mirror);
  write_block(0);
  get_store(get_view().configuration.mirror).set_full(true);
  ASSERT_EQ(get_view().configuration.mirror.id, configuration.witness.id);
  write_block(1);  // The reply has the mirror's new figures.
  const Result<IoReply> reply = try_write_block(2);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::no_space);
}

TEST_F(FullNode, FullNewMirrorLendsAPartOfItsRoomForGarbage) {
  constexpr std::uint64_t kCapacity = 20 * kMiB, kGarbageBytes = kCapacity / 20;
  stop_node(configuration.witness);
  MemoryStoreOptions& options = cluster->get_host(configuration.witness.name).store_options;
  options.capacity_bytes = kCapacity;
  options.overwrite_bytes = kGarbageBytes;
  start_node(configuration.witness);
  cluster->simulator.run_for(1min);
  for (SimulatedHost& host : cluster->hosts) {
    if (!has_copy_on(configuration, host.get_name())) host.get_store().set_full(true);
  }
  stop_node(configuration.mirror);
  for (std::uint64_t index = 0; index < kBlockCount; ++index) write_block(index);
  ASSERT_EQ(get_view().configuration.mirror.id, configuration.witness.id);

  const Bytes data = Bytes::copy_from(std::string(kBlockCount * kBlockSize, 'x'));
  const Result<IoReply> reply = caller->run_task(execute_command(block::Write{}, data));
  ASSERT_FALSE(reply) << "a write of " << data.size() << " bytes exceeds a quarter of " << kGarbageBytes;
  EXPECT_EQ(reply.error().code, ErrorCode::no_space);
}

class NewMirrors : public FullNode {
 protected:
  static constexpr std::uint64_t kCapacity = 20 * kMiB, kGarbageBytes = kCapacity / 20, kLentBytes = kGarbageBytes / 4;
  static constexpr std::uint64_t kVolumeCount = 8;

  void create_volumes() {
    stop_node(configuration.witness);
    MemoryStoreOptions& options = cluster->get_host(configuration.witness.name).store_options;
    options.capacity_bytes = kCapacity;
    options.overwrite_bytes = kGarbageBytes;
    options.consumes_overwrite_bytes = true;
    start_node(configuration.witness);
    for (const SimulatedHost& host : cluster->hosts) {
      if (!has_copy_on(configuration, host.get_name()) && host.get_name() != configuration.witness.name)
        start_drain({.name = host.get_name()});
    }
    cluster->simulator.run_for(1min);
    while (specs.size() < kVolumeCount) {
      VolumeSpec& spec = specs.emplace_back(make_spec(fmt::format("v{}", specs.size())));
      spec.owner_name = configuration.owner.name;
      spec.mirror_name = configuration.mirror.name;
      ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
    }
    ASSERT_EQ(caller->run_task(count_concurrent_writes(kLentBytes)), kVolumeCount);
    cluster->simulator.run_for(10s);
  }

  // Leaves the witness `free_bytes`.
  void fill_witness(std::uint64_t free_bytes) {
    VolumeSpec filler = make_spec("filler");
    filler.properties.size_bytes = kCapacity;
    filler.owner_name = configuration.witness.name;
    filler.mirror_name = configuration.owner.name;
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), filler, "test")));
    ASSERT_TRUE(caller->run_task(write_volume("filler", kCapacity - free_bytes)));
    cluster->simulator.run_for(10s);
  }

  void expect_divided_room() {
    ASSERT_EQ(caller->run_task(count_concurrent_writes(kBlockSize)), kVolumeCount);
    ASSERT_EQ(get_view().configuration.mirror.id, configuration.witness.id);
    EXPECT_LE(caller->run_task(count_concurrent_writes(kLentBytes / 2)), 2);
  }
};

TEST_F(NewMirrors, ConcurrentWritesShareTheLentRoom) {
  ASSERT_NO_FATAL_FAILURE(create_volumes());
  stop_node(configuration.mirror);
  get_store(configuration.witness).set_full(true);
  expect_divided_room();
}

TEST_F(NewMirrors, ConcurrentWritesShareTheLastFreeBytes) {
  ASSERT_NO_FATAL_FAILURE(create_volumes());
  ASSERT_NO_FATAL_FAILURE(fill_witness(kLentBytes));
  stop_node(configuration.mirror);
  ASSERT_EQ(caller->run_task(count_concurrent_writes(kBlockSize)), kVolumeCount);
  ASSERT_EQ(get_view().configuration.mirror.id, configuration.witness.id);
  EXPECT_GT(caller->run_task(count_concurrent_writes(kLentBytes / 2)), 0);
  EXPECT_GE(get_store(configuration.witness).get_usage().overwrite_bytes, kGarbageBytes - kLentBytes);
}

TEST_F(NewMirrors, ConcurrentWritesTakeExactlyTheFreeBytes) {
  constexpr std::uint64_t kLength = kMiB;
  ASSERT_NO_FATAL_FAILURE(create_volumes());
  ASSERT_NO_FATAL_FAILURE(fill_witness(5 * kLength / 2));
  stop_node(configuration.mirror);
  ASSERT_EQ(caller->run_task(count_concurrent_writes(kBlockSize)), kVolumeCount);
  ASSERT_EQ(get_view().configuration.mirror.id, configuration.witness.id);
  EXPECT_EQ(caller->run_task(count_concurrent_writes(kLength)), 2);
  cluster->simulator.run_for(SpaceLedger::kLifetime / 2);
  const StoreUsage usage = get_store(configuration.witness).get_usage();
  EXPECT_GT(usage.free_bytes, 0);
  EXPECT_EQ(usage.promised_bytes, 0);
}

TEST_F(FullNode, OwnerThatCannotRepairABlockHandsTheReadToTheMirror) {
  damage_block(configuration.owner, 3);
  get_store(configuration.owner).set_full(true);
  const Result<IoReply> reply = read_blocks(3, 1);
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(Bytes::concatenate(reply->data).view(), std::string(kBlockSize, 'd'));
  EXPECT_EQ(get_view().configuration.owner.id, configuration.mirror.id);
}

TEST_F(FullNode, ResynchronizationFreesLaterAddressesForTheDataOfEarlierOnes) {
  for (std::uint64_t index = kBlockCount; index < 2 * kBlockCount; ++index) write_block(index);
  ASSERT_TRUE(caller->run_task(discard_blocks(0, kBlockCount)));
  cluster->simulator.run_for(10s);
  stop_node(configuration.mirror);
  ASSERT_TRUE(caller->run_task(discard_blocks(kBlockCount, kBlockCount)));
  for (std::uint64_t index = 0; index < kBlockCount; ++index) write_block(index);
  cluster->get_host(configuration.mirror.name).store_options.capacity_bytes = kBlockCount * kBlockSize * 3 / 2;
  start_node(configuration.mirror);
  expect_original_content();
  EXPECT_TRUE(has_copy_on(get_view().configuration, configuration.mirror.name));
}

}  // namespace
}  // namespace fhv
