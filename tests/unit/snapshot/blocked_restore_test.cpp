// A restore finishes despite a lost sector or a full node.

#include "base/try.h"
#include "fleet/move.h"
#include "replication/quarantine.h"
#include "snapshot_fixture.h"
#include "support/function_filter.h"

namespace fhv::snapshot {
namespace {

class BlockedRestore : public SnapshotFixture {
 protected:
  static constexpr std::uint64_t kDiskSize = 16 * kMiB;

  void SetUp() override {
    node_options.backfill_delay = node_options.backfill_grace;  // A new mirror stays incomplete.
    SnapshotFixture::SetUp();
    ASSERT_TRUE(create_disk({{.name = "disk", .size_bytes = kDiskSize}}));
  }

  void visit_copies(const std::function<void(MemoryStore&, VolumeId)>& visit) {
    cluster->simulator.run_for(30s);
    const Configuration configuration = get_shard(0);
    for (const Member& member : {configuration.owner, configuration.mirror}) {
      SimulatedHost& host = cluster->get_host(member.name);
      const ProcessContext context(host.get_process());
      visit(host.get_store(), configuration.volume);
    }
  }

  // The owner loses the only sector of the snapshot "base" while the mirror is down. Returns that mirror.
  Member damage_owner_without_mirror() {
    block::DiskClient& disk = open_disk();
    EXPECT_TRUE(write_text(disk, 0, "old"));
    EXPECT_TRUE(create("base"));
    EXPECT_TRUE(write_text(disk, 0, "new"));
    cluster->simulator.run_for(5s);
    const Configuration configuration = get_shard(0);
    cluster->get_host(configuration.mirror.name).crash(false);
    EXPECT_TRUE(write_text(disk, 0, "end"));
    close_clients();
    cluster->simulator.run_for(30s);
    SimulatedHost& owner = cluster->get_host(configuration.owner.name);
    const ProcessContext context(owner.get_process());
    const Sequence layer = owner.get_store().get_copy(configuration.volume).snapshots.sequences.back();
    owner.get_store().inject_corruption(configuration.volume, make_extent_address(0, 0), layer);
    return configuration.mirror;
  }

  void overwrite_base() {
    block::DiskClient& disk = open_disk();
    ASSERT_TRUE(write_text(disk, 0, std::string(3 * kMiB, 'a')));
    ASSERT_TRUE(create("base"));
    ASSERT_TRUE(write_text(disk, 0, std::string(3 * kMiB, 'b')));
    close_clients();
  }

  void restart_with_small_store(const Member& node, std::uint64_t overwrite_bytes,
                                std::uint64_t capacity_bytes = kMiB) {
    SimulatedHost& host = cluster->get_host(node.name);
    for (SimulatedHost& other : cluster->hosts) other.crash(false);
    host.store_options.capacity_bytes = capacity_bytes;
    host.store_options.overwrite_bytes = overwrite_bytes;
    cluster->start_hosts();
    cluster->simulator.run_for(2min);
  }

  void expect_restore_refused_for_space() {
    const Status refused = restore("base");
    ASSERT_FALSE(refused);
    ASSERT_EQ(refused.error().code, ErrorCode::no_space) << refused.error().message;
    EXPECT_EQ(read_text(open_disk(), 0, 1), "b");
  }

  void expect_restore_to_wait_for(const Member& node) {
    EXPECT_FALSE(restore("base"));
    cluster->simulator.run_for(2min);
    const std::optional<PendingRestore> pending = list().state.restore;
    ASSERT_TRUE(pending && pending->failure);
    EXPECT_TRUE(pending->failure->message.contains("fhv node retire " + node.name)) << pending->failure->message;
  }

  void start_with_quarantined_copy(const Member& node) {
    SimulatedHost& host = cluster->get_host(node.name);
    MemoryStore disk({}, host.get_image());
    quarantine_copy(disk, get_shard(0).volume);
    host.replace_disk(disk.get_image());
    cluster->network.set_call_filter(&filter);
    host.start();
  }

  FunctionFilter filter;
};

TEST_F(BlockedRestore, WaitsForTheSectorOfAFormerCopyThatIsDown) {
  const Member mirror = damage_owner_without_mirror();
  expect_restore_to_wait_for(mirror);
  cluster->get_host(mirror.name).start();
  cluster->simulator.run_for(2min);
  EXPECT_EQ(read_text(open_disk(), 0, 3), "old");
}

TEST_F(BlockedRestore, WaitsForTheSectorOfAFormerCopyWhoseDiskIsNotMounted) {
  const Member mirror = damage_owner_without_mirror();
  SimulatedHost& host = cluster->get_host(mirror.name);
  const StoreImage disk = host.get_image();
  host.replace_disk({});
  host.start();
  expect_restore_to_wait_for(mirror);
  host.crash(false);
  host.replace_disk(disk);
  host.start();
  cluster->simulator.run_for(2min);
  EXPECT_EQ(read_text(open_disk(), 0, 3), "old");
}

TEST_F(BlockedRestore, ReadsTheSectorOfAQuarantinedCopyThatSendsNoRequest) {
  const Member mirror = damage_owner_without_mirror();
  filter.is_rejected = [&](const ReceivedCall& call) { return call.client_name == mirror.name; };
  start_with_quarantined_copy(mirror);
  ASSERT_TRUE(restore("base"));
  cluster->get_host(mirror.name).crash(false);
  EXPECT_EQ(read_text(open_disk(), 0, 3), "old");
  cluster->network.set_call_filter(nullptr);
}

TEST_F(BlockedRestore, WaitsForTheSectorOfAQuarantinedCopy) {
  const Member mirror = damage_owner_without_mirror();
  filter.is_rejected = [&](const ReceivedCall& call) {
    const bool is_from_peer = call.server_name == mirror.name && call.client_name != "operator";
    return call.client_name == mirror.name ||
           (is_from_peer && call.method != std::to_underlying(LocateRequest::kMethod));
  };
  start_with_quarantined_copy(mirror);
  expect_restore_to_wait_for(mirror);
  filter.is_rejected = nullptr;
  cluster->simulator.run_for(2min);
  EXPECT_EQ(read_text(open_disk(), 0, 3), "old");
  cluster->network.set_call_filter(nullptr);
}

TEST_F(BlockedRestore, GivesUpTheSectorOnceThatCopyIsRetired) {
  const Member mirror = damage_owner_without_mirror();
  expect_restore_to_wait_for(mirror);
  const Retirement retirement =
      caller->run_task(prepare_retirement(get_transport(), {mirror.name}, false, {.are_nodes_powered_off = true}))
          .value();
  ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));
  cluster->simulator.run_for(2min);
  EXPECT_EQ(read_text(open_disk(), 0, 3), "corrupt");
}

TEST_F(BlockedRestore, SectorThatBothCopiesHaveLostStaysLostAndTheRestIsRestored) {
  block::DiskClient& disk = open_disk();
  for (std::uint64_t index = 0; index < 9; ++index) ASSERT_TRUE(write_text(disk, index * 512, std::string(512, 'a')));
  ASSERT_TRUE(create("only"));
  ASSERT_TRUE(write_text(disk, 0, std::string(8192, 'b')));
  close_clients();
  visit_copies([](MemoryStore& store, VolumeId volume) {
    store.inject_corruption(volume, make_extent_address(0, 2048), store.get_copy(volume).snapshots.sequences.at(0));
  });
  const Status restored = restore("only");
  ASSERT_TRUE(restored) << restored.error().message;
  block::DiskClient& reopened = open_disk();
  EXPECT_EQ(read_text(reopened, 2048, 512), "corrupt");
  ASSERT_TRUE(write_text(reopened, 2048, std::string(512, 'a')));
  EXPECT_EQ(read_text(reopened, 0, 4609), std::string(4608, 'a') + '\0');
}

TEST_F(BlockedRestore, LaterDataIsFreedForTheDataOfEarlierAddresses) {
  const std::string content(3 * kMiB, 'a');
  block::DiskClient& disk = open_disk();
  ASSERT_TRUE(write_text(disk, 0, content));
  ASSERT_TRUE(create("base"));
  ASSERT_TRUE(caller->run_task(disk.zero_range(0, content.size())));
  ASSERT_TRUE(write_text(disk, 8 * kMiB, std::string(4 * kMiB, 'b')));
  close_clients();
  for (SimulatedHost& host : cluster->hosts) {
    host.crash(false);
    host.store_options.capacity_bytes = 8 * kMiB;
  }
  cluster->start_hosts();
  cluster->simulator.run_for(2min);
  const Status restored = restore("base");
  ASSERT_TRUE(restored) << restored.error().message;
  EXPECT_TRUE(read_text(open_disk(), 0, kDiskSize) == content + std::string(kDiskSize - content.size(), '\0'));
}

class DiscardingImport : public BlockedRestore {
 protected:
  // Leaves an open import that has discarded every second sector of `content`.
  void SetUp() override {
    BlockedRestore::SetUp();
    ASSERT_TRUE(write_text(open_disk(), 0, content));
    const SnapshotInfo base = create("base").value();
    close_clients();
    const SnapshotInfo next{.name = "next", .id = SnapshotId{1}, .size_bytes = kDiskSize};
    number = send_to_shard(0, BeginImport{base.name, base.id, next}).value();
    ASSERT_TRUE(send_to_shard(0, AdvanceImport{number, ImportStage::writing}));
    WriteImport punches{.number = number, .defers_punches = true};
    for (std::uint64_t offset = 0; offset < content.size(); offset += 2 * kSectorSize)
      punches.operations.push_back({.type = Operation::Type::punch_extent, .offset = offset, .length = kSectorSize});
    ASSERT_TRUE(send_to_shard(0, punches));
  }

  void restart_with_full_stores() {
    for (SimulatedHost& host : cluster->hosts) {
      host.crash(false);
      host.store_options.capacity_bytes = content.size();
    }
    cluster->start_hosts();
    cluster->simulator.run_for(2min);
  }

  std::string content = std::string(3 * kMiB, 'a');
  CutNumber number = 0;
};

TEST_F(DiscardingImport, RollbackNeedsNoSpace) {
  restart_with_full_stores();
  ASSERT_FALSE(list().state.restore);
  EXPECT_TRUE(read_text(open_disk(), 0, content.size()) == content);
  EXPECT_FALSE(send_to_shard(0, DescribeShard{}).value().has_deferred_changes);
}

TEST_F(DiscardingImport, NodesApplyThePunchesAfterTheCommit) {
  ASSERT_TRUE(send_to_shard(0, AdvanceImport{number, ImportStage::committed}));
  restart_with_full_stores();
  ASSERT_FALSE(list().state.restore);
  for (std::uint64_t offset = 0; offset < content.size(); offset += 2 * kSectorSize)
    content.replace(offset, kSectorSize, kSectorSize, '\0');
  block::DiskClient& snapshot = *try_open_disk({}, "disk@next").value();
  EXPECT_TRUE(read_text(snapshot, 0, content.size()) == content);
}

TEST_F(BlockedRestore, RestoreThatDoesNotFitIsRefusedBeforeItsFirstWrite) {
  const std::string content(3 * kMiB, 'a');
  block::DiskClient& disk = open_disk();
  ASSERT_TRUE(write_text(disk, 0, content));
  ASSERT_TRUE(create("base"));
  ASSERT_TRUE(write_text(disk, 0, std::string(3 * kMiB, 'b')));
  ASSERT_TRUE(create("later"));
  ASSERT_TRUE(write_text(disk, 0, std::string(kMiB, 'c')));
  close_clients();
  for (SimulatedHost& host : cluster->hosts) {
    host.crash(false);
    host.store_options.capacity_bytes = 8 * kMiB;
    host.store_options.overwrite_bytes = 3 * kMiB;
  }
  cluster->start_hosts();
  cluster->simulator.run_for(2min);
  const Status refused = restore("base");
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::no_space) << refused.error().message;
  EXPECT_EQ(read_text(open_disk(), kMiB - 1, 2), "cb");
  close_clients();

  ASSERT_TRUE(remove("later"));
  cluster->simulator.run_for(10s);
  const Status restored = restore("base");
  ASSERT_TRUE(restored) << restored.error().message;
  EXPECT_TRUE(read_text(open_disk(), 0, content.size()) == content);
}

// The copies have 8 MiB, of which the disk "disk" takes 3, and its restore 3 more. The disk "filler" has the same
// nodes.
class ReservedRestore : public BlockedRestore {
 protected:
  void SetUp() override {
    BlockedRestore::SetUp();
    ASSERT_TRUE(write_text(open_disk(), 0, std::string(3 * kMiB, 'a')));
    ASSERT_TRUE(create("base"));
    ASSERT_TRUE(caller->run_task(open_disk().zero_range(0, 3 * kMiB)));
    close_clients();
    const VolumeSpec filler{
        {.name = "filler", .size_bytes = kDiskSize}, get_shard(0).owner.name, get_shard(0).mirror.name};
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), filler, "test")));
    for (SimulatedHost& host : cluster->hosts) host.store_options.capacity_bytes = 8 * kMiB;
    for (SimulatedHost& host : cluster->hosts) host.crash(false);
    cluster->start_hosts();
    cluster->simulator.run_for(2min);
    cluster->network.set_call_filter(&filter);
  }
  void TearDown() override {
    cluster->network.set_call_filter(nullptr);
    BlockedRestore::TearDown();
  }

  // The restore then takes several seconds.
  void slow_down_owner() { cluster->get_host(get_shard(0).owner.name).get_store().set_sync_latency(1500ms); }

  Task<Status> write_filler(std::size_t byte_count) {
    const std::unique_ptr<Client> client = create_client(get_transport(), {1min});
    FHV_TRY_VALUE(co_return, disk, co_await block::DiskClient::open_disk(*client, "filler", {}, 1min));
    co_return co_await disk->write_range(0, Bytes::copy_from(std::string(byte_count, 'f')));
  }

  void expect_restore_to_keep_its_space() {
    const Status refused = caller->run_task(write_filler(4 * kMiB));
    ASSERT_FALSE(refused);
    EXPECT_EQ(refused.error().code, ErrorCode::no_space) << refused.error().message;
    EXPECT_TRUE(caller->run_task(write_filler(kMiB)));
    cluster->simulator.run_for(2min);
    EXPECT_TRUE(read_text(open_disk(), 0, 3 * kMiB) == std::string(3 * kMiB, 'a'));
    visit_copies([](MemoryStore& store, VolumeId) { EXPECT_EQ(store.get_usage().promised_bytes, 0); });
  }

  bool is_checked = false;
};

TEST_F(ReservedRestore, AnotherVolumeCannotTakeItsSpace) {
  slow_down_owner();
  ASSERT_TRUE(caller->run_task(begin_restore(get_transport(), {"disk", "base"})));
  expect_restore_to_keep_its_space();
}

TEST_F(ReservedRestore, SpaceIsReservedAgainAfterARestart) {
  SimulatedHost& owner = cluster->get_host(get_shard(0).owner.name);
  const VolumeId id = get_shard(0).volume;
  slow_down_owner();
  ASSERT_TRUE(caller->run_task(begin_restore(get_transport(), {"disk", "base"})));
  owner.store_options.sync_latency = 1500ms;
  for (SimulatedHost& host : cluster->hosts) host.crash(false);
  for (SimulatedHost& host : cluster->hosts) host.start();
  const auto has_reservation = [&] {
    const ProcessContext context(owner.get_process());
    return owner.get_store().get_ledger().get_reservation(id) > 0;
  };
  ASSERT_TRUE(cluster->simulator.run_until(has_reservation, 1min));
  expect_restore_to_keep_its_space();
}

TEST_F(ReservedRestore, ReservationOfACommandThatDiesExpires) {
  const auto killed_caller = cluster->create_caller("killed");
  killed_caller->spawn([](Transport& transport, bool& is_checked) -> Task<> {
    co_await restore_snapshot(transport, {"disk", "base"}, [&](std::string_view) { is_checked = true; });
  }(killed_caller->get_transport(), is_checked));
  filter.is_rejected = [&](const ReceivedCall& call) { return is_checked && call.client_name == "killed"; };
  ASSERT_TRUE(cluster->simulator.run_until([&] { return is_checked; }, 1min));
  killed_caller->cancel_tasks();
  EXPECT_FALSE(caller->run_task(write_filler(4 * kMiB)));
  cluster->simulator.run_for(SpaceLedger::kLifetime);
  EXPECT_TRUE(caller->run_task(write_filler(4 * kMiB)));
}

TEST_F(BlockedRestore, RestoreIsRefusedIfACopyCannotOverwrite) {
  ASSERT_NO_FATAL_FAILURE(overwrite_base());
  restart_with_small_store(get_shard(0).mirror, /*overwrite_bytes=*/0);
  expect_restore_refused_for_space();
}

TEST_F(BlockedRestore, RestoreIsRefusedIfAnIncompleteMirrorLacksSpace) {
  ASSERT_NO_FATAL_FAILURE(overwrite_base());
  restart_with_small_store(get_shard(0).witness, /*overwrite_bytes=*/3 * kMiB);
  cluster->get_host(get_shard(0).mirror.name).crash(false);
  ASSERT_TRUE(write_text(open_disk(), 0, "b"));
  close_clients();
  cluster->simulator.run_for(30s);
  expect_restore_refused_for_space();
}

TEST_F(BlockedRestore, RestoreIsRefusedIfThePendingBackfillNeedsItsSpace) {
  ASSERT_TRUE(write_text(open_disk(), 8 * kMiB, std::string(4 * kMiB, 'c')));
  close_clients();
  ASSERT_NO_FATAL_FAILURE(overwrite_base());
  ASSERT_TRUE(create("later"));
  // The witness has room for the copy of 10 MiB, or for the restore of 3 MiB.
  const Member witness = get_shard(0).witness;
  restart_with_small_store(witness, /*overwrite_bytes=*/3 * kMiB, /*capacity_bytes=*/12 * kMiB);
  SimulatedHost& mirror = cluster->get_host(get_shard(0).mirror.name);
  mirror.crash(false);
  ASSERT_TRUE(write_text(open_disk(), 0, "b"));
  close_clients();
  ASSERT_EQ(get_shard(0).mirror.name, witness.name);
  ASSERT_NO_FATAL_FAILURE(expect_restore_refused_for_space());
  close_clients();

  // The restore now frees as much as it writes.
  ASSERT_TRUE(remove("later"));
  cluster->simulator.run_for(1s);
  const Status restored = restore("base");
  ASSERT_TRUE(restored) << restored.error().message;
}

TEST_F(BlockedRestore, IsNotReplacedByARestoreThatDoesNotFit) {
  block::DiskClient& disk = open_disk();
  ASSERT_TRUE(write_text(disk, 8 * kMiB, std::string(3 * kMiB, 'a')));
  ASSERT_TRUE(create("large"));
  ASSERT_TRUE(caller->run_task(disk.zero_range(8 * kMiB, 3 * kMiB)));
  close_clients();
  for (SimulatedHost& host : cluster->hosts) {
    host.crash(false);
    host.store_options.capacity_bytes = 5 * kMiB;
  }
  cluster->start_hosts();
  cluster->simulator.run_for(2min);
  const Member mirror = damage_owner_without_mirror();
  expect_restore_to_wait_for(mirror);
  const Status refused = restore("large");
  ASSERT_FALSE(refused);
  ASSERT_EQ(refused.error().code, ErrorCode::no_space) << refused.error().message;
  cluster->get_host(mirror.name).start();
  cluster->simulator.run_for(2min);
  EXPECT_EQ(read_text(open_disk(), 0, 3), "old");
}

TEST_F(BlockedRestore, ThatLacksSpaceIsReplacedSoThatItsSnapshotCanBeDeleted) {
  ASSERT_NO_FATAL_FAILURE(overwrite_base());
  ASSERT_TRUE(create("later"));
  ASSERT_TRUE(caller->run_task(open_disk().zero_range(0, 3 * kMiB)));
  close_clients();
  ASSERT_TRUE(caller->run_task(begin_restore(get_transport(), {"disk", "base"})));
  for (SimulatedHost& host : cluster->hosts) {
    host.crash(false);
    host.store_options.capacity_bytes = 7 * kMiB;
  }
  cluster->start_hosts();
  cluster->simulator.run_for(2min);
  ASSERT_FALSE(remove("base"));
  EXPECT_FALSE(restore("later"));
  ASSERT_TRUE(remove("base"));
  cluster->simulator.run_for(2min);
  EXPECT_EQ(read_text(open_disk(), 0, 1), "b");
}

using ShardedRestore = SnapshotFixture;

TEST_F(ShardedRestore, IsRefusedIfAnIdleShardFailsOverToAFullWitness) {
  VolumeSpec spec = make_sharded_spec(3 * kShardSize);
  spec.shard_nodes = {{"n0", "n1"}, {"n0", "n1"}, {"n0", "n1"}};
  ASSERT_TRUE(create_disk(spec));
  ASSERT_TRUE(caller->run_task(write_counter(open_disk(), 1, 1)));
  ASSERT_TRUE(create("base"));
  ASSERT_TRUE(caller->run_task(write_counter(open_disk(), 1, 2)));
  ASSERT_TRUE(create("later"));
  close_clients();
  cluster->simulator.run_for(1min);
  const Configuration shard = get_shard(1);
  for (SimulatedHost& host : cluster->hosts) host.get_store().set_full(host.get_name() != shard.owner.name);
  cluster->get_host(shard.mirror.name).crash(false);
  const Status refused = restore("base");
  ASSERT_FALSE(refused);
  ASSERT_EQ(refused.error().code, ErrorCode::no_space) << refused.error().message;
  EXPECT_TRUE(refused.error().message.starts_with("the restore ")) << refused.error().message;
  EXPECT_EQ(read_counters("disk"), Counters({0, 2, 0}));
}

TEST_F(BlockedRestore, RestoreThatOnlyOverwritesNeedsNoFreeBytes) {
  ASSERT_NO_FATAL_FAILURE(overwrite_base());
  restart_with_small_store(get_shard(0).mirror, /*overwrite_bytes=*/3 * kMiB);
  const Status restored = restore("base");
  ASSERT_TRUE(restored) << restored.error().message;
  EXPECT_EQ(read_text(open_disk(), 0, 1), "a");
}

TEST_F(BlockedRestore, RestoreIsRefusedIfItsRemovalsOnlyRefillTheRoomForGarbage) {
  block::DiskClient& disk = open_disk();
  ASSERT_TRUE(write_text(disk, 0, std::string(kMiB, 'a')));
  ASSERT_TRUE(create("base"));
  ASSERT_TRUE(write_text(disk, 0, "b"));
  ASSERT_TRUE(caller->run_task(disk.zero_range(4 * kKiB, 4 * kKiB)));
  ASSERT_TRUE(write_text(disk, 8 * kMiB, std::string(16 * kKiB, 'b')));
  close_clients();
  restart_with_small_store(get_shard(0).mirror, /*overwrite_bytes=*/kMiB / kGrowthMarginDivisor - 16 * kKiB);
  expect_restore_refused_for_space();
}

// Both copies have lost a sector of the snapshot "base", and the history no longer names its first mirror.
class RestoreOfOldSector : public BlockedRestore {
 protected:
  void SetUp() override {
    BlockedRestore::SetUp();
    block::DiskClient& disk = open_disk();
    ASSERT_TRUE(write_text(disk, 0, "old"));
    ASSERT_TRUE(create("base"));
    ASSERT_TRUE(write_text(disk, 0, "new"));
    initial = get_shard(0);
    ASSERT_TRUE(caller->run_task(move_volume(
        get_transport(),
        {.volume_name = "disk", .destination_name = initial.witness.name, .source_name = initial.mirror.name})));
    for (std::uint64_t count = 0; count < 3 * kHistoryLimit; ++count) {
      ASSERT_TRUE(update_disk({.iops_limit = 100'000 + count}));
      ASSERT_TRUE(write_text(disk, kMiB, "new"));
    }
    close_clients();
    visit_copies([](MemoryStore& store, VolumeId volume) {
      store.inject_corruption(volume, make_extent_address(0, 0), store.get_copy(volume).snapshots.sequences.at(0));
    });
  }

  Configuration initial;
};

TEST_F(RestoreOfOldSector, AwaitsNoNodeThatHasNeverBeenACopy) {
  std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& host) {
    return !has_copy_on(initial, host.get_name()) && host.get_name() != initial.witness.name;
  })->crash(false);
  const Status restored = restore("base");
  ASSERT_TRUE(restored) << restored.error().message;
  EXPECT_EQ(read_text(open_disk(), 0, 3), "corrupt");
}

TEST_F(RestoreOfOldSector, AwaitsAFormerCopyThatTheHistoryHasDropped) {
  cluster->get_host(initial.mirror.name).crash(false);
  expect_restore_to_wait_for(initial.mirror);
}

TEST_F(BlockedRestore, NodeThatWasNoCopySinceTheSectorWasWrittenIsNotAwaited) {
  for (std::uint64_t count = 0; count <= kHistoryLimit; ++count)
    ASSERT_TRUE(update_disk({.iops_limit = 100'000 + count}));
  block::DiskClient& disk = open_disk();
  ASSERT_TRUE(write_text(disk, 0, "old"));
  ASSERT_TRUE(create("base"));
  ASSERT_TRUE(write_text(disk, 0, "new"));
  close_clients();
  visit_copies([](MemoryStore& store, VolumeId volume) {
    store.inject_corruption(volume, make_extent_address(0, 0), store.get_copy(volume).snapshots.sequences.at(0));
  });
  const Configuration configuration = get_shard(0);
  std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& host) {
    return !has_copy_on(configuration, host.get_name()) && host.get_name() != configuration.witness.name;
  })->crash(false);
  const Status restored = restore("base");
  ASSERT_TRUE(restored) << restored.error().message;
  EXPECT_EQ(read_text(open_disk(), 0, 3), "corrupt");
}

}  // namespace
}  // namespace fhv::snapshot
