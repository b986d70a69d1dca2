// Snapshots of whole and sharded disks, on simulated nodes.

#include <random>

#include "snapshot_fixture.h"

namespace fhv::snapshot {
namespace {

class DiskSnapshot : public SnapshotFixture {
 protected:
  // Shard i has its copies on nodes 2i and 2i + 1.
  void create_separated_disk() {
    VolumeSpec spec = make_sharded_spec(3 * kShardSize);
    spec.shard_nodes = {{"n0", "n1"}, {"n2", "n3"}, {"n4", "n5"}};
    ASSERT_TRUE(create_disk(spec));
  }

  // Delays the root's requests to shard 2, from the moment that the shard confirms the preparation of a cut.
  void delay_first_cut(Duration delay) {
    cluster->network.set_call_observer([this, delay](const ReceivedCall& call) -> ReplyObserver {
      const std::optional<Command> command = find_snapshot_command(call);
      if (!command || call.server_name != "n4") return nullptr;
      if (const auto* cut = std::get_if<Cut>(&*command)) cuts.push_back(cut->cut);
      if (!std::holds_alternative<Synchronize>(*command) || std::exchange(has_delayed_, true)) return nullptr;
      cluster->network.block_link("n0", "n4");
      unblock_time_ = get_time() + delay;
      return nullptr;
    });
    caller->spawn(unblock_link_when_due());
  }

  Task<> repeat_log_stall(SimulatedHost& host, Duration duration) {
    const auto set_stalled = [&host](bool is_stalled) {
      const ProcessContext context(host.get_process());
      host.get_store().set_stalled(is_stalled);
    };
    for (; !stops_writer; co_await sleep_for(300us)) {
      set_stalled(true);
      co_await sleep_for(duration);
      set_stalled(false);
    }
  }

  Task<> repeat_write(block::DiskClient& disk, std::uint64_t offset) {
    const Bytes data = Bytes::copy_from(std::string(512, 'x'));
    for (; !stops_writer; co_await sleep_for(20ms)) std::ignore = co_await disk.write_range(offset, data);
  }

  // Returns the ranges of `name` that have changed since `earlier`, as offsets and lengths.
  using Ranges = std::vector<std::pair<std::uint64_t, std::uint64_t>>;
  Ranges list_changes(std::string name, const SnapshotInfo& earlier) {
    return caller->run_task(fetch_changes(get_transport(), std::move(name), earlier)).value();
  }

  std::vector<CutNumber> cuts;

 private:
  Task<> unblock_link_when_due() {
    while (get_time() < unblock_time_) co_await sleep_for(1ms);
    cluster->network.unblock_link("n0", "n4");
  }

  static Task<Result<Ranges>> fetch_changes(Transport& transport, std::string name, SnapshotInfo earlier) {
    const std::unique_ptr<Client> client = create_client(transport, {10s});
    FHV_TRY_VALUE(co_return, disk, co_await block::DiskClient::open_disk(*client, name, {}, 10s));
    Ranges ranges;
    for (std::uint64_t offset = 0, size = disk->get_description().size_bytes; offset < size;) {
      FHV_TRY_VALUE(co_return, extents, co_await disk->map_changes(earlier, {offset, size - offset, 2}));
      for (const ChangedExtent& extent : extents) {
        if (extent.is_changed) ranges.emplace_back(offset, extent.length);
        offset += extent.length;
      }
    }
    co_return ranges;
  }

  bool has_delayed_ = false;
  Instant unblock_time_ = Instant::max();
};

TEST_F(DiskSnapshot, CutWithABrokenHoldIsRepeatedAndReclaimed) {
  create_separated_disk();
  caller->spawn(write_dependent_counters(open_disk(), 1));
  cluster->simulator.run_until([&] { return acknowledged_counter > 6; }, 1s);
  delay_first_cut(400ms);
  const Result<SnapshotInfo> snapshot = create("s");
  stops_writer = true;
  ASSERT_TRUE(snapshot) << snapshot.error().message;
  expect_consistent(read_counters("disk@s"), 6);
  ASSERT_EQ(cuts.size(), 2);
  EXPECT_EQ(snapshot->cut, cuts.back());
  expect_no_unused_cuts();
}

TEST_F(DiskSnapshot, HoldLetsEveryCutSucceedUnderLoad) {
  create_separated_disk();
  caller->spawn(write_dependent_counters(open_disk(), 1));
  cluster->simulator.run_until([&] { return acknowledged_counter > 6; }, 1s);
  CutNumber last_cut = create("first").value().cut;
  for (int index = 0; index < 20; ++index) {
    const std::uint64_t counter_before = acknowledged_counter;
    EXPECT_EQ(create(fmt::format("s{}", index)).value().cut, ++last_cut);
    expect_consistent(read_counters(fmt::format("disk@s{}", index)), counter_before);
  }
}

TEST_F(DiskSnapshot, HoldOutlastsTheCommitLatencyOfAnotherShard) {
  create_separated_disk();
  block::DiskClient& disk = open_disk();
  caller->spawn(write_dependent_counters(disk, 1));
  caller->spawn(repeat_write(disk, kShardSize + 4096));
  cluster->simulator.run_until([&] { return acknowledged_counter > 6; }, 1s);
  caller->spawn(repeat_log_stall(cluster->get_host("n5"), 2400ms));
  const Result<SnapshotInfo> snapshot = create("s");
  stops_writer = true;
  EXPECT_EQ(get_shard(2).generation, 1);
  cluster->simulator.run_for(30s);
  ASSERT_TRUE(snapshot) << snapshot.error().message;
  expect_consistent(read_counters("disk@s"), 6);
  expect_no_unused_cuts();
}

TEST_F(DiskSnapshot, LateCommandsOfAnEarlierCoordinatorChangeNothing) {
  create_separated_disk();
  write_all_counters(1);
  const CutNumber first = create("first").value().cut;
  write_all_counters(2);
  ASSERT_TRUE(create("second"));
  ASSERT_TRUE(restore("first"));
  const CutNumber restore_number = list().state.last_number;
  write_all_counters(3);

  EXPECT_TRUE(send_to_shard(1, Synchronize{first, {first}}));
  EXPECT_TRUE(send_to_shard(1, BeginRestore{restore_number, first}));
  EXPECT_EQ(send_to_shard(1, Cut{first, 1000}).error().code, ErrorCode::fenced);
  EXPECT_EQ(send_to_shard(1, Create{"other", {1}}).error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(read_counters("disk@second"), Counters(3, 2));
  EXPECT_EQ(read_counters("disk"), Counters(3, 3));
  expect_no_unused_cuts();
}

TEST_F(DiskSnapshot, CreationFailsWhileAShardIsDownAndStallsNoOther) {
  create_separated_disk();
  write_all_counters(1);
  for (const char* name : {"n4", "n5"}) cluster->get_host(name).crash(/*loses_power=*/false);
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    const std::optional<Command> command = find_snapshot_command(call);
    EXPECT_FALSE(command && std::holds_alternative<Cut>(*command));
    return nullptr;
  });
  const Result<SnapshotInfo> failed = create("s");
  ASSERT_FALSE(failed);
  EXPECT_TRUE(failed.error().message.contains("shard 2")) << failed.error().message;
  EXPECT_FALSE(is_outcome_unknown(failed.error().code));
  EXPECT_TRUE(list().snapshots.empty());

  cluster->network.set_call_observer({});
  cluster->start_hosts();
  ASSERT_TRUE(create("s"));
  EXPECT_EQ(read_counters("disk@s"), Counters(3, 1));
}

TEST_F(DiskSnapshot, DeletionReachesAShardThatReturnsLater) {
  create_separated_disk();
  ASSERT_TRUE(create("s"));
  for (const char* name : {"n4", "n5"}) cluster->get_host(name).crash(/*loses_power=*/true);
  ASSERT_TRUE(remove("s"));
  cluster->simulator.run_for(5min);
  cluster->start_hosts();
  cluster->simulator.run_for(1min);
  expect_no_unused_cuts();
}

TEST_F(DiskSnapshot, KeepsItsSizeAndRestoresZerosWhereTheDiskHasGrown) {
  ASSERT_TRUE(create_disk(make_sharded_spec(kShardSize)));
  write_all_counters(1);
  const SnapshotInfo whole = create("whole").value();
  ASSERT_TRUE(update_disk({.size_bytes = 2 * kShardSize}));
  ASSERT_TRUE(update_disk({.size_bytes = 4 * kShardSize}));
  write_all_counters(2);
  ASSERT_TRUE(create("sharded"));
  EXPECT_EQ(read_counters("disk@whole"), Counters{1});
  EXPECT_EQ(list_changes("disk@sharded", whole),
            (Ranges{{0, 512}, {kShardSize, 512}, {2 * kShardSize, 512}, {3 * kShardSize, 512}}));

  ASSERT_TRUE(restore("whole"));
  EXPECT_EQ(read_counters("disk"), (Counters{1, 0, 0, 0}));
  ASSERT_TRUE(restore("sharded"));
  EXPECT_EQ(read_counters("disk"), Counters(4, 2));
  expect_no_unused_cuts();
}

TEST_F(DiskSnapshot, ChangesIncludeDiscardsAndEndAtTheLaterSnapshot) {
  create_separated_disk();
  block::DiskClient& disk = open_disk();
  ASSERT_TRUE(write_text(disk, 0, std::string(3 * kShardSize, 'a')));
  const SnapshotInfo first = create("first").value();
  ASSERT_TRUE(write_text(disk, 1000, "changed"));
  ASSERT_TRUE(caller->run_task(disk.zero_range(2 * kShardSize + 4096, 8192)));
  const SnapshotInfo second = create("second").value();
  ASSERT_TRUE(write_text(disk, kShardSize, "later"));

  EXPECT_EQ(list_changes("disk@second", first), (Ranges{{512, 512}, {2 * kShardSize + 4096, 8192}}));
  EXPECT_EQ(list_changes("disk", second), (Ranges{{kShardSize, 512}}));
  EXPECT_EQ(list_changes("disk@second", second), Ranges{});
}

TEST_F(DiskSnapshot, ChangesKeepADiscardedHoleAfterTombstonesExpire) {
  create_separated_disk();
  block::DiskClient& disk = open_disk();
  const SnapshotInfo first = create("first").value();
  ASSERT_TRUE(write_text(disk, 8192, std::string(4096, 'a')));
  ASSERT_TRUE(caller->run_task(disk.zero_range(8192, 4096)));
  ASSERT_TRUE(create("second"));
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(write_text(disk, 0, "later"));
    cluster->simulator.run_for(11min);
  }
  const CopyState& copy = cluster->get_host("n0").get_store().get_copy(get_shard(0).volume);
  ASSERT_GT(copy.tombstone_horizon, copy.snapshots.sequences.back());
  EXPECT_EQ(list_changes("disk@second", first), (Ranges{{8192, 4096}}));
}

TEST_F(DiskSnapshot, CutIsDescribedByItsOwnSize) {
  create_separated_disk();
  block::DiskClient& disk = open_disk();
  ASSERT_TRUE(write_text(disk, 0, std::string(kShardSize, 'a')));
  const SnapshotInfo full = create("full").value();
  ASSERT_TRUE(caller->run_task(disk.zero_range(0, kShardSize)));
  const SnapshotInfo empty = create("empty").value();
  ASSERT_TRUE(write_text(disk, 0, std::string(kShardSize / 2, 'b')));
  EXPECT_NEAR(send_to_shard(0, DescribeCut{full.cut}).value().allocated_bytes, kShardSize, 4096);
  EXPECT_LT(send_to_shard(0, DescribeCut{empty.cut}).value().allocated_bytes, 4096);
}

TEST_F(DiskSnapshot, AbandonedImportIsRolledBackWhileGenerationsKeepChanging) {
  create_separated_disk();
  const SnapshotInfo base = create("base").value();
  ASSERT_TRUE(send_to_shard(
      0, BeginImport{base.name, base.id, {.name = "next", .id = SnapshotId{1}, .size_bytes = kShardSize}}));
  for (int count = 0; count < 100; ++count) {
    if (count == 30) ASSERT_TRUE(list().state.restore);
    cluster->simulator.run_for(250ms);
    ASSERT_TRUE(update_disk({.iops_limit = 1000 + count}));
  }
  EXPECT_FALSE(list().state.restore);
}

TEST_F(DiskSnapshot, RestoreFencesAClientThatNoLeaseRevealed) {
  create_separated_disk();
  for (const std::string holder : {"", "host"}) {
    block::DiskClient& stale = open_disk(holder);
    for (std::uint64_t index = 0; index < 3; ++index) ASSERT_TRUE(caller->run_task(write_counter(stale, index, 1)));
    ASSERT_TRUE(create("s" + holder));
    ASSERT_TRUE(restore("s" + holder));
    for (std::uint64_t index = 0; index < 3; ++index) {
      EXPECT_EQ(read_text(stale, index * kShardSize, 1), "fenced");
      EXPECT_FALSE(caller->run_task(stale.map_extents({index * kShardSize, 512})));
    }
    EXPECT_EQ(caller->run_task(write_counter(stale, 2, 2)).error().code, ErrorCode::fenced);
    EXPECT_EQ(read_counters("disk"), Counters(3, 1));
    block::DiskClient& reopened = open_disk(holder);
    EXPECT_EQ(reopened.get_description().attachment.holder, holder);
    EXPECT_TRUE(caller->run_task(write_counter(reopened, 2, 2)));
  }
}

TEST_F(DiskSnapshot, RestoreOfRandomWritesTakesManySteps) {
  constexpr std::uint64_t kSize = 8 * kMiB;
  ASSERT_TRUE(create_disk({{.name = "disk", .size_bytes = kSize}}));
  std::mt19937_64 generator(1);
  std::string content(kSize, '\0');
  std::vector<std::string> contents;
  for (int round = 0; round < 3; ++round) {
    block::DiskClient& disk = open_disk();
    for (int index = 0; index < 600; ++index) {
      const std::uint64_t length = 1 + generator() % (index == 0 ? kSize - 1 : 6000);
      const std::uint64_t offset = generator() % (kSize - length);
      const char value = static_cast<char>(generator() % 4 == 0 ? 0 : generator());
      content.replace(offset, length, length, value);
      ASSERT_TRUE(value == 0 ? caller->run_task(disk.zero_range(offset, length))
                             : write_text(disk, offset, std::string(length, value)));
    }
    ASSERT_TRUE(create(fmt::format("s{}", round)));
    contents.push_back(content);
  }
  for (const int round : {1, 0, 2, 0}) {
    ASSERT_TRUE(restore(fmt::format("s{}", round)));
    EXPECT_TRUE(read_text(open_disk(), 0, kSize) == contents[round]) << "snapshot " << round;
  }
}

TEST_F(DiskSnapshot, RestoreWaitsForAShardAndRefusesEverythingElse) {
  create_separated_disk();
  write_all_counters(1);
  ASSERT_TRUE(create("s"));
  write_all_counters(2);
  for (const char* name : {"n4", "n5"}) cluster->get_host(name).crash(/*loses_power=*/false);
  EXPECT_EQ(restore("s").error().code, ErrorCode::unreachable);
  EXPECT_FALSE(list().state.restore);
  // As if the shard had failed just after that check.
  ASSERT_TRUE(send_to_shard(0, Restore{"s", list().snapshots.front().id}));
  const Status blocked = restore("s");
  ASSERT_FALSE(blocked);
  EXPECT_EQ(blocked.error().code, ErrorCode::unknown);
  EXPECT_TRUE(blocked.error().message.contains("shard 2")) << blocked.error().message;
  EXPECT_EQ(try_open_disk().error().code, ErrorCode::busy);
  EXPECT_EQ(create("other").error().code, ErrorCode::wrong_state);
  EXPECT_EQ(remove("s").error().code, ErrorCode::wrong_state);

  cluster->start_hosts();
  cluster->simulator.run_for(1min);
  EXPECT_EQ(read_counters("disk"), Counters(3, 1));
}

TEST_F(DiskSnapshot, TenantCannotChangeSnapshotsDirectlyOrThroughARelay) {
  create_separated_disk();
  const SnapshotInfo snapshot = create("s").value();
  const Configuration root = get_shard(0);
  const std::unique_ptr<SimulatedCaller> tenant = cluster->create_caller("tenant");
  cluster->network.set_identity("tenant", {Identity::Role::tenant, "tenant", {"disk"}});
  const auto send = [&](const Command& command, bool is_relayed) {
    IoRequest request{.target = get_owner_target(root), .snapshot_command = encode_command(command)};
    if (get_access(command) == Access::administrator_write) request.request_id = RequestId{{1}, 0, 1};
    const Result<IoReply> reply = is_relayed ? tenant->call_node(root.mirror.name, RelayIoRequest{request})
                                             : tenant->call_node(root.owner.name, request);
    return reply ? "ok" : get_error_name(reply.error().code);
  };
  for (const bool is_relayed : {false, true}) {
    EXPECT_EQ(send(List{}, is_relayed), "ok");
    for (const Command& command :
         std::vector<Command>{Create{"t", {1}}, Delete{"s", snapshot.id}, Restore{"s", snapshot.id},
                              Synchronize{snapshot.cut}, Cut{snapshot.cut + 1, 1000}, CheckCut{snapshot.cut}}) {
      EXPECT_EQ(send(command, is_relayed), "permission_denied") << "command " << command.index();
    }
    EXPECT_EQ(send(ReadAt{snapshot.cut, encode(block::Command(block::Zero{.length = 512}))}, is_relayed),
              "invalid_argument");
  }
  EXPECT_EQ(list().snapshots.size(), 1);
}

TEST_F(DiskSnapshot, RateLimitDelaysNoSnapshotCommand) {
  create_separated_disk();
  write_all_counters(1);
  ASSERT_TRUE(update_disk({.bandwidth_limit = 3 * kKiB}));
  ASSERT_TRUE(write_text(open_disk(), kShardSize + 8, std::string(kShardSize / 2, 'a')));
  const Instant start = cluster->simulator.get_time();
  ASSERT_TRUE(create("s"));
  ASSERT_TRUE(restore("s"));
  EXPECT_LT(cluster->simulator.get_time() - start, 1s);
}

TEST_F(DiskSnapshot, LimitIsRefusedUntilOneIsDeleted) {
  ASSERT_TRUE(create_disk(make_sharded_spec(kShardSize)));
  block::DiskClient& disk = open_disk();
  for (std::uint64_t index = 0; index < kMaxCatalogSize; ++index) {
    ASSERT_TRUE(caller->run_task(write_counter(disk, 0, index)));
    ASSERT_TRUE(create(fmt::format("s{}", index)));
  }
  const Error error = create("extra").error();
  EXPECT_EQ(error.code, ErrorCode::no_space);
  EXPECT_TRUE(error.message.contains("512")) << error.message;
  for (const std::uint64_t index : {0, 255, 511})
    EXPECT_EQ(read_counters(fmt::format("disk@s{}", index)), Counters{index});
  ASSERT_TRUE(remove("s7"));
  EXPECT_TRUE(create("extra"));
}

}  // namespace
}  // namespace fhv::snapshot
