// Moved bytes are checked from the source's store to the destination's, and the scrub compares the copies.

#include "damage_fixture.h"
#include "fleet/move.h"
#include "orchestrator/summary.h"
#include "protocol/peer_messages.h"
#include "support/function_filter.h"

namespace fhv {
namespace {

class MovedData : public DamageFixture {
 protected:
  Member find_unused_node() {
    for (const SimulatedHost& host : cluster->hosts) {
      if (find_role(configuration, host.get_member()->id) == Role::none) return *host.get_member();
    }
    return {};
  }

  void send_verb(const std::string& verb, const Member& node) {
    const RawVerb request{
        .verb = verb, .volume_name = "v0", .node_name = node.name, .generation = get_view().configuration.generation};
    const Result<VolumeStatus> status = caller->run_task(send_raw_verb(get_transport(), request));
    ASSERT_TRUE(status) << status.error().message;
  }

  // Changes a byte of the block `index` if `message` holds a part of it.
  void flip_bit_once(const Bytes& message, std::uint64_t index) {
    const std::size_t offset = message.view().find(std::string(64, static_cast<char>('a' + index)));
    if (offset != std::string_view::npos && !std::exchange(has_flipped_bit, true)) message.mutable_data()[offset] ^= 1;
  }

  // Alters a copy without a trace in its checksums, as a fault of the software or of the memory would.
  void alter_block(const Member& copy, std::uint64_t index, Operation::Type type, Sequence stamp = 0) {
    SimulatedHost& host = cluster->get_host(copy.name);
    const ProcessContext context(host.get_process());
    Operation operation{.type = type, .offset = index * kBlockSize};
    if (type == Operation::Type::write_extent) operation.data = Bytes::allocate_zeroed(kBlockSize);
    if (type == Operation::Type::punch_extent) operation.length = kBlockSize;
    std::ignore = host.get_store().merge(configuration.volume, {{stamp != 0 ? stamp : Sequence{index + 1}, operation}});
  }

  // Calls `alter` when `node` receives its first block.
  void alter_during_transfer(const Member& node, const std::function<void()>& alter) {
    const SimulatedHost& host = cluster->get_host(node.name);
    const Address block{.space = Address::Space::extents};
    for (int step = 0; !host.get_image().get_copy(configuration.volume).content.get_entries().contains(block); ++step) {
      ASSERT_LT(step, 1'000'000);
      cluster->simulator.run_for(20us);
    }
    ASSERT_FALSE(host.get_image().get_copy(configuration.volume).state.gaps.empty());
    alter();
  }

  void restart_with_scrub_period(const Member& node, Duration period) {
    stop_node(node);
    cluster->get_host(node.name).node_options.scrub_period = period;
    start_node(node);
  }

  static constexpr std::uint64_t kLargeSize = 64 * kMiB;
  // Adds data with stamp 1 from 1 MiB on.
  void fill_large_volume() {
    const Bytes data = Bytes::copy_from(std::string(kMiB, 'x'));
    for (std::uint64_t offset = kMiB; offset < kLargeSize; offset += kMiB) {
      for (const Member& copy : {configuration.owner, configuration.mirror}) {
        SimulatedHost& host = cluster->get_host(copy.name);
        const ProcessContext context(host.get_process());
        const Operation write{.type = Operation::Type::write_extent, .offset = offset, .data = data};
        std::ignore = host.get_store().merge(configuration.volume, {{1, write}});
      }
    }
    write_block(0);
    cluster->simulator.run_for(5s);
    write_block(0);  // The merges are durable after it.
  }

  bool has_flipped_bit = false;
};

TEST_F(MovedData, BitThatFlipsInAPulledChunkIsNotStored) {
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method != std::to_underlying(Method::fetch_fragment)) return {};
    return [&](const Result<Bytes>& reply) { flip_bit_once(reply.value_or(Bytes()), 7); };
  });
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", find_unused_node().name})));
  EXPECT_TRUE(has_flipped_bit);
  expect_original_content();
}

TEST_F(MovedData, ChunkWhoseRecordsAreUnreadableIsPulledWithoutStreaming) {
  std::set<std::uint64_t> streamed_ids;
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method != std::to_underlying(Method::pull_changes)) return {};
    return [&](const Result<Bytes>& body) {
      const auto reply = decode<PullChangesReply>(body.value()).value();
      if (reply.is_streamed) streamed_ids.insert(reply.staged_id);
    };
  });
  FunctionFilter filter;
  filter.rewrite_reply = [&](const ReceivedCall& call, const Bytes& reply) {
    const bool is_record = call.method == std::to_underlying(Method::fetch_fragment) &&
                           streamed_ids.contains(decode<FetchFragmentRequest>(call.body)->staged_id);
    return is_record ? encode(FetchFragmentReply{}) : reply;
  };
  cluster->network.set_call_filter(&filter);
  const Instant start_time = cluster->simulator.get_time();
  EXPECT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", find_unused_node().name})));
  EXPECT_LT(cluster->simulator.get_time() - start_time, 2s);
  cluster->network.set_call_filter(nullptr);
  cluster->network.set_call_observer({});
  EXPECT_FALSE(streamed_ids.empty());
  expect_original_content();
}

TEST_F(MovedData, BitThatFlipsInAForwardedWriteIsNotStored) {
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method == std::to_underlying(Method::forward)) flip_bit_once(call.body, 7);
    return {};
  });
  send_verb("seed", find_unused_node());
  cluster->simulator.run_for(5s);
  write_block(7);
  cluster->simulator.run_for(10s);
  send_verb("handoff", configuration.owner);
  EXPECT_TRUE(has_flipped_bit);
  expect_original_content();
}

TEST_F(MovedData, SeedOnANodeThatMayNotGrowTakesOverwrites) {
  SimulatedHost& host = cluster->get_host(find_unused_node().name);
  host.store_options.overwrite_bytes = kMiB;
  stop_node(find_unused_node());
  cluster->start_hosts();
  const Member destination = find_unused_node();
  send_verb("seed", destination);
  cluster->simulator.run_for(5s);
  host.get_store().set_full(true);
  // The first writes are pulled as a gap, and the last one is forwarded.
  cluster->network.block_link(configuration.owner.name, destination.name);
  write_block(0);
  cluster->simulator.run_for(10s);
  for (std::uint64_t index = 0; index < kBlockCount; ++index) write_block(index);
  cluster->network.unblock_link(configuration.owner.name, destination.name);
  cluster->simulator.run_for(20s);
  write_block(7);
  cluster->simulator.run_for(1s);
  send_verb("handoff", configuration.owner);
  EXPECT_EQ(get_view().configuration.owner.id, destination.id);
  expect_original_content();
}

TEST_F(MovedData, SeedIsComparedWhileItIsCopied) {
  const Member destination = find_unused_node();
  cluster->network.set_link_rate(destination.name, 200 * kKiB);
  const SimulatedHost& host = cluster->get_host(destination.name);
  Address last_start;
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method == std::to_underlying(Method::compare_index) &&
        host.get_image().get_copy(configuration.volume).state.gaps.empty())
      last_start = decode<CompareIndexRequest>(call.body)->range.start;
    return {};
  });
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", destination.name})));
  cluster->network.set_call_observer({});
  EXPECT_GE(last_start.offset, kBlockCount * kBlockSize / 2);
  expect_original_content();
}

// The seed would lack the overwritten block, and so differ from an owner that does not know of the failover.
TEST_F(MovedData, SourceThatWroteInALaterGenerationRefusesATransferOfAnEarlierOne) {
  const Sequence through =
      cluster->get_host(configuration.owner.name).get_store().get_copy(configuration.volume).applied;
  PullChangesRequest request{.target = {configuration.volume, configuration.mirror.id, configuration.generation},
                             .range = {.through = through},
                             .max_bytes = kMiB,
                             .may_stage = true};
  write_block(7);
  cluster->simulator.run_for(1s);
  EXPECT_TRUE(caller->call_node(configuration.mirror.name, request));
  stop_node(configuration.owner);
  write_block(8);
  const Result<PullChangesReply> reply = caller->call_node(configuration.mirror.name, request);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::stale_generation);
  request.target.generation = get_view().configuration.generation;
  EXPECT_TRUE(caller->call_node(configuration.mirror.name, request));
}

TEST_F(MovedData, SeedThatLacksABlockIsCompletedBeforeTheHandoff) {
  const Member destination = find_unused_node();
  send_verb("seed", destination);
  alter_during_transfer(destination, [&] { alter_block(destination, 0, Operation::Type::punch_extent); });
  cluster->simulator.run_for(10s);
  send_verb("handoff", configuration.owner);
  expect_original_content();
}

TEST_F(MovedData, SeedWithABlockThatNoSourceHasIsRestarted) {
  const Member destination = find_unused_node();
  send_verb("seed", destination);
  alter_during_transfer(destination, [&] { alter_block(destination, kBlockCount, Operation::Type::write_extent, 1); });
  cluster->simulator.run_for(10s);
  send_verb("handoff", configuration.owner);
  expect_original_content();
  EXPECT_EQ(caller->run_task(verify_volume(get_transport(), get_view().configuration)).value().difference, "");
}

TEST_F(MovedData, SeedWithWrongDataUnderValidChecksumsIsRepairedBeforeTheHandoff) {
  const Member destination = find_unused_node();
  send_verb("seed", destination);
  alter_during_transfer(destination, [&] { alter_block(destination, 0, Operation::Type::write_extent); });
  cluster->simulator.run_for(10s);
  send_verb("handoff", configuration.owner);
  expect_original_content();
}

TEST_F(MovedData, SeedGetsTheDataOfTheCopyThatItReplacesIfTheOtherOneDiffers) {
  for (std::uint64_t index = 0; index < kBlockCount; ++index)
    alter_block(configuration.mirror, index, Operation::Type::write_extent);
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", find_unused_node().name})));
  expect_original_content();
}

TEST_F(MovedData, ComparisonDoesNotWaitForASlowDiskOfTheCopyThatLeaves) {
  fill_large_volume();
  stop_node(configuration.owner);
  cluster->get_host(configuration.owner.name).store_options.read_latency = 2s;
  start_node(configuration.owner);
  cluster->simulator.run_for(2min);
  ASSERT_EQ(get_view().configuration.owner.id, configuration.owner.id);
  const Member destination = find_unused_node();
  const Instant start_time = cluster->simulator.get_time();
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", destination.name})));
  EXPECT_LT(cluster->simulator.get_time() - start_time, 15s);
  EXPECT_GE(cluster->get_host(destination.name).get_store().get_copy(configuration.volume).allocated_bytes,
            kLargeSize - kMiB);
}

TEST_F(MovedData, ConcurrentComparisonsFindADifferenceInALaterChunk) {
  constexpr std::uint64_t kOffset = 13 * kMiB;
  fill_large_volume();
  const Member destination = find_unused_node();
  const SimulatedHost& host = cluster->get_host(destination.name);
  int running_count = 0, max_running_count = 0;
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method != std::to_underlying(Method::compare_index)) return {};
    max_running_count = std::max(max_running_count, ++running_count);
    return [&](const Result<Bytes>&) { --running_count; };
  });
  send_verb("seed", destination);
  const auto find_byte = [&] {
    char byte = '?';
    host.get_image()
        .get_copy(configuration.volume)
        .content.visit_entries(make_extent_address(0, kOffset), make_extent_address(0, kOffset + 1),
                               [&](const auto& entry) {
                                 byte = entry.change.operation.data.view().front();
                                 return false;
                               });
    return byte;
  };
  for (int step = 0; step < 1'000'000 && find_byte() != 'x'; ++step) cluster->simulator.run_for(20us);
  alter_block(destination, kOffset / kBlockSize, Operation::Type::write_extent, 1);
  for (int step = 0; step < 1'000'000 && find_byte() == 'x'; ++step) cluster->simulator.run_for(20us);
  ASSERT_EQ(find_byte(), 0);
  cluster->simulator.run_for(20s);
  cluster->network.set_call_observer({});
  EXPECT_EQ(find_byte(), 'x');
  EXPECT_GE(max_running_count, 4);
}

TEST_F(MovedData, ReturningNodeReadsOnlyTheDataThatItHasReceived) {
  stop_node(configuration.mirror);
  write_block(7);
  write_block(8);
  Sequence lowest_after = kHead;
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method == std::to_underlying(Method::compare_index))
      lowest_after = std::min(lowest_after, decode<CompareIndexRequest>(call.body)->data_after.value_or(kHead));
    return {};
  });
  start_node(configuration.mirror);
  expect_original_content();
  cluster->network.set_call_observer({});
  EXPECT_GE(lowest_after, kBlockCount - 1);
  EXPECT_LE(lowest_after, kBlockCount);
}

TEST_F(MovedData, SupersededCopyIsKeptWhileTheNewMirrorHasWrongDataUnderValidChecksums) {
  stop_node(configuration.mirror);
  replace_mirror();
  cluster->simulator.run_for(5min);
  alter_block(get_view().configuration.mirror, 70, Operation::Type::write_extent);
  start_node(configuration.mirror);
  const std::vector<NodeEntry> entries = select_nodes(get_transport(), "", {configuration.mirror.name}).value();
  caller->run_task(set_intent(get_transport(), entries, {.is_cordoned = true}));
  cluster->simulator.run_for(5min);
  EXPECT_TRUE(has_data(configuration.mirror));
  EXPECT_TRUE(get_view().damage.starts_with("the copies differ")) << get_view().damage;
  write_block(70);
  cluster->simulator.run_for(5min);
  EXPECT_FALSE(has_data(configuration.mirror));
}

TEST_F(MovedData, KeyWhoseVersionsExceedTheLargestPullIsMoved) {
  constexpr Sequence kVersionCount = 44;
  std::vector<Sequence> snapshots;
  std::vector<Change> versions;
  for (Sequence stamp = 1; stamp <= kVersionCount; ++stamp) {
    snapshots.push_back(stamp);
    versions.push_back(
        {stamp, {.key = "large", .data = Bytes::copy_from(std::string(kMaxValueSize, static_cast<char>(stamp)))}});
  }
  for (const Member& copy : {configuration.owner, configuration.mirror}) {
    SimulatedHost& host = cluster->get_host(copy.name);
    const ProcessContext context(host.get_process());
    host.get_store().merge_snapshots(configuration.volume, {kVersionCount, snapshots});
    std::ignore = host.get_store().merge(configuration.volume, versions);
  }
  cluster->simulator.run_for(1s);
  const Member destination = find_unused_node();
  send_verb("seed", destination);
  cluster->simulator.run_for(20s);
  ASSERT_NO_FATAL_FAILURE(send_verb("handoff", configuration.owner));
  Store& store = cluster->get_host(destination.name).get_store();
  for (const auto& [stamp, operation] : versions)
    EXPECT_TRUE(store.get_value({configuration.volume, stamp}, "large").value() == operation.data) << stamp;
}

TEST_F(MovedData, SupersededCopyIsKeptWhileTheNewMirrorDiffersFromTheOwner) {
  stop_node(configuration.mirror);
  replace_mirror();
  cluster->simulator.run_for(5min);
  alter_block(get_view().configuration.mirror, kBlockCount, Operation::Type::write_extent, 1);
  start_node(configuration.mirror);
  const std::vector<NodeEntry> entries = select_nodes(get_transport(), "", {configuration.mirror.name}).value();
  caller->run_task(set_intent(get_transport(), entries, {.is_cordoned = true}));  // It does not take its role back.
  cluster->simulator.run_for(5min);
  EXPECT_TRUE(has_data(configuration.mirror));
  EXPECT_TRUE(get_view().damage.starts_with("the copies differ")) << get_view().damage;
  EXPECT_TRUE(format_fleet_metrics(scan()).contains("\nfhv_fleet_volumes_damaged 1\n"));
}

TEST_F(MovedData, ScrubReportsCopiesThatDifferUntilTheBlockIsOverwritten) {
  restart_with_scrub_period(configuration.owner, 1min);
  cluster->simulator.run_for(3min);
  ASSERT_EQ(get_view().configuration.owner.id, configuration.owner.id);
  EXPECT_TRUE(format_fleet_metrics(scan()).contains("\nfhv_fleet_volumes_damaged 0\n"));
  EXPECT_EQ(get_view().damage, "");
  alter_block(get_view().configuration.mirror, 70, Operation::Type::write_extent);
  cluster->simulator.run_for(3min);
  EXPECT_TRUE(get_view().damage.starts_with("the copies differ after offset")) << get_view().damage;
  write_block(70);
  cluster->simulator.run_for(3min);
  EXPECT_EQ(get_view().damage, "");
}

TEST_F(MovedData, ScrubReachesTheLastBlockOnANodeThatRestartsSeveralTimesPerPeriod) {
  constexpr std::uint64_t kLastIndex = 1000;
  for (std::uint64_t index = kBlockCount; index <= kLastIndex; ++index) write_block(index);
  cluster->simulator.run_for(10s);
  damage_block(configuration.mirror, kLastIndex);
  for (int restart_count = 0; restart_count < 12; ++restart_count) {
    restart_with_scrub_period(configuration.mirror, 1h);
    cluster->simulator.run_for(10min);
  }
  ASSERT_TRUE(has_data(configuration.mirror));
  EXPECT_EQ(list_damaged_blocks(configuration.mirror), std::vector<std::uint64_t>{});
}

}  // namespace
}  // namespace fhv
