// After an accepted loss, each snapshot has its original content or is refused, and no shard stays in a restore.

#include "fleet/lost_shards.h"
#include "snapshot_fixture.h"

namespace fhv::snapshot {
namespace {

class SnapshotLoss : public SnapshotFixture {
 protected:
  // The disk has one shard or three, and the snapshot "intact" with counter 1.
  void create_disk_with_snapshot(bool is_sharded) {
    counter_count_ = is_sharded ? 3 : 2;
    VolumeSpec spec = make_sharded_spec(counter_count_ * kShardSize);
    if (is_sharded) spec.shard_nodes = {{"n0", "n1"}, {"n2", "n3"}, {"n4", "n5"}};
    ASSERT_TRUE(create_disk(spec));
    write_all_counters(1);
    ASSERT_TRUE(create("intact"));
    cluster->simulator.run_for(10s);
  }

  void save_disks() {
    for (const SimulatedHost& host : cluster->hosts) old_disks_[host.get_name()] = host.get_durable_image();
  }

  void restart_with_old_disk(const Member& member) {
    SimulatedHost& host = cluster->get_host(member.name);
    if (host.is_running()) host.crash(false);
    host.replace_disk(old_disks_.at(member.name));
    host.start();
  }

  bool keeps_clients = false;

  void accept_loss() {
    if (!keeps_clients) close_clients();
    cluster->simulator.run_for(120s);
    ASSERT_TRUE(caller->run_task(accept_volume_loss(get_transport(), "disk", "test")));
    cluster->simulator.run_for(60s);
  }

  void roll_back_shard(std::uint32_t index) {
    cluster->simulator.run_for(10s);
    const Configuration shard = get_shard(index);
    for (const Member& copy : {shard.owner, shard.mirror}) cluster->get_host(copy.name).crash(false);
    for (const Member& copy : {shard.owner, shard.mirror}) restart_with_old_disk(copy);
    accept_loss();
  }

  // Saves the disks when a shard's owner first receives a `Request` from the root's owner.
  template <typename Request>
  void save_disks_at_request() {
    old_disks_.clear();
    cluster->network.set_call_observer([this](const ReceivedCall& call) -> ReplyObserver {
      const std::optional<Command> command = find_snapshot_command(call);
      if (old_disks_.empty() && command && std::holds_alternative<Request>(*command)) save_disks();
      return nullptr;
    });
  }

  // Shard `index` loses the write of counter 2, and keeps the later cut of the snapshot "damaged".
  void lose_write_before_cut(std::uint32_t index) {
    const Configuration shard = get_shard(index);
    save_disks();
    write_all_counters(2);
    close_clients();
    cluster->simulator.run_for(1s);
    // The witness becomes the mirror, and gets only the mutations from then on.
    cluster->get_host(shard.owner.name).crash(false);
    const Target mirror{shard.volume, shard.mirror.id, shard.generation};
    ASSERT_TRUE(caller->call_node(shard.mirror.name, ReportUnresponsiveRequest{mirror}));
    ASSERT_TRUE(create("damaged"));
    ASSERT_FALSE(cluster->get_host(shard.witness.name).get_store().get_copy(shard.volume).gaps.empty());
    cluster->get_host(shard.mirror.name).crash(false);
    restart_with_old_disk(shard.owner);
    const Retirement retirement =
        caller
            ->run_task(prepare_retirement(get_transport(), {shard.mirror.name}, false, {.are_nodes_powered_off = true}))
            .value();
    ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));
    accept_loss();
  }

  Result<std::uint64_t> try_read_counter(std::string name, std::uint32_t index) {
    FHV_TRY_VALUE(return, disk, try_open_disk({}, std::move(name)));
    return caller->run_task(read_counter(*disk, index));
  }

  void expect_damaged_snapshot_refused(std::uint32_t index) {
    ASSERT_EQ(read_counters("disk").at(index), 1);
    const Result<std::uint64_t> counter = try_read_counter("disk@damaged", index);
    ASSERT_FALSE(counter) << "the snapshot had counter 2, and now has " << *counter;
    EXPECT_TRUE(counter.error().message.contains("accept-loss")) << counter.error().message;
    close_clients();
    cluster->simulator.run_for(10s);
    EXPECT_FALSE(restore("damaged"));
    EXPECT_EQ(read_counters("disk@intact"), Counters(counter_count_, 1));
    EXPECT_TRUE(remove("damaged"));
    write_all_counters(3);
    ASSERT_TRUE(create("later"));
    close_clients();
    for (SimulatedHost& host : cluster->hosts) {
      if (!host.is_running()) continue;
      host.crash(true);
      host.start();
    }
    cluster->simulator.run_for(60s);
    EXPECT_EQ(read_counters("disk@later"), Counters(counter_count_, 3));
  }

 private:
  std::map<std::string, StoreImage> old_disks_;
  std::size_t counter_count_ = 0;
};

TEST_F(SnapshotLoss, SnapshotThatLacksAWriteOfAnUnshardedDiskIsRefused) {
  ASSERT_NO_FATAL_FAILURE(create_disk_with_snapshot(/*is_sharded=*/false));
  ASSERT_NO_FATAL_FAILURE(lose_write_before_cut(0));
  expect_damaged_snapshot_refused(0);
}

TEST_F(SnapshotLoss, SnapshotThatLacksAWriteOfAShardIsRefused) {
  ASSERT_NO_FATAL_FAILURE(create_disk_with_snapshot(/*is_sharded=*/true));
  ASSERT_NO_FATAL_FAILURE(lose_write_before_cut(1));
  expect_damaged_snapshot_refused(1);
}

TEST_F(SnapshotLoss, RootThatReturnsIntoACreationDoesNotCutTheSameIdAgain) {
  ASSERT_NO_FATAL_FAILURE(create_disk_with_snapshot(/*is_sharded=*/true));
  save_disks_at_request<Synchronize>();
  ASSERT_TRUE(create("repeated"));
  cluster->network.set_call_observer({});
  write_all_counters(2);
  ASSERT_NO_FATAL_FAILURE(roll_back_shard(0));
  ASSERT_EQ(list().snapshots.size(), 1);
  EXPECT_EQ(read_counters("disk@intact"), Counters({1, 1, 1}));
  expect_no_unused_cuts();
}

TEST_F(SnapshotLoss, ShardThatReturnsIntoAFinishedRestoreServesAgain) {
  ASSERT_NO_FATAL_FAILURE(create_disk_with_snapshot(/*is_sharded=*/true));
  write_all_counters(2);
  close_clients();
  cluster->simulator.run_for(10s);
  save_disks_at_request<EndRestore>();
  ASSERT_TRUE(restore("intact"));
  cluster->network.set_call_observer({});
  write_all_counters(3);
  ASSERT_NO_FATAL_FAILURE(roll_back_shard(1));
  EXPECT_EQ(read_counters("disk"), Counters({3, 1, 3}));
}

TEST_F(SnapshotLoss, ShardThatReturnsIntoAFinishedImportKeepsNoStagedChange) {
  ASSERT_NO_FATAL_FAILURE(create_disk_with_snapshot(/*is_sharded=*/true));
  close_clients();
  const SnapshotInfo base = list().snapshots.front();
  const SnapshotInfo next{.name = "next", .id = SnapshotId{1}, .size_bytes = base.size_bytes};
  const CutNumber number = send_to_shard(0, BeginImport{base.name, base.id, next, /*is_staged=*/true}).value();
  for (const std::uint32_t index : {1, 2}) ASSERT_TRUE(send_to_shard(index, make_shard_restore(list(), index)));
  ASSERT_TRUE(send_to_shard(0, AdvanceImport{number, ImportStage::writing}));
  ASSERT_TRUE(send_to_shard(1, WriteImport{number, {{.type = Operation::Type::punch_extent, .length = kSectorSize}}}));
  cluster->simulator.run_for(5s);
  save_disks();
  ASSERT_TRUE(send_to_shard(0, AdvanceImport{number, ImportStage::committed}));
  cluster->simulator.run_for(5s);
  ASSERT_EQ(read_counters("disk"), Counters({1, 0, 1}));
  ASSERT_NO_FATAL_FAILURE(roll_back_shard(1));
  EXPECT_EQ(read_counters("disk"), Counters({1, 1, 1}));
  const Configuration shard = get_shard(1);
  const std::string prefix = make_key(KeyType::staged_change);
  Store& store = cluster->get_host(shard.owner.name).get_store();
  EXPECT_TRUE(store.scan_keys(shard.volume, prefix, prefix + '\xff', 1).value().empty());
}

TEST_F(SnapshotLoss, ShardThatReturnsIntoARestoreOfADeletedSnapshotServesAgain) {
  ASSERT_NO_FATAL_FAILURE(create_disk_with_snapshot(/*is_sharded=*/true));
  write_all_counters(2);
  close_clients();
  cluster->simulator.run_for(10s);
  save_disks_at_request<EndRestore>();
  ASSERT_TRUE(restore("intact"));
  cluster->network.set_call_observer({});
  ASSERT_TRUE(remove("intact"));
  ASSERT_NO_FATAL_FAILURE(roll_back_shard(1));
  EXPECT_EQ(read_counters("disk"), Counters({1, 1, 1}));
  EXPECT_TRUE(create("later"));
  expect_no_unused_cuts();
}

TEST_F(SnapshotLoss, ShardWhoseCopiesAreRetiredDuringARestoreResumesEmpty) {
  ASSERT_NO_FATAL_FAILURE(create_disk_with_snapshot(/*is_sharded=*/true));
  write_all_counters(2);
  close_clients();
  cluster->simulator.run_for(10s);
  ASSERT_TRUE(caller->run_task(begin_restore(get_transport(), {"disk", "intact"})));
  for (const char* name : {"n2", "n3"}) cluster->get_host(name).crash(false);
  const Retirement retirement =
      caller->run_task(prepare_retirement(get_transport(), {"n2", "n3"}, false, {.are_nodes_powered_off = true}))
          .value();
  ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));
  ASSERT_TRUE(list().state.restore);
  ASSERT_TRUE(caller->run_task(restart_lost_shards(get_transport(), "disk", "test")));
  ASSERT_NO_FATAL_FAILURE(accept_loss());
  ASSERT_FALSE(list().state.restore);
  EXPECT_EQ(read_counters("disk"), Counters({1, 0, 1}));
  EXPECT_TRUE(create("later"));
}

TEST_F(SnapshotLoss, SnapshotThatLacksAWriteDoesNotReplaceABlockedRestore) {
  ASSERT_NO_FATAL_FAILURE(create_disk_with_snapshot(/*is_sharded=*/true));
  ASSERT_NO_FATAL_FAILURE(lose_write_before_cut(1));
  MemoryStore& store = cluster->get_host(get_shard(2).owner.name).get_store();
  const auto fill_store = [&](std::string_view) { store.set_full(true); };
  ASSERT_FALSE(caller->run_task(restore_snapshot(get_transport(), make_path("intact"), fill_store)));
  ASSERT_TRUE(list().state.restore);
  const Status refused = restore("damaged");
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::not_found) << refused.error().message;
  store.set_full(false);
  cluster->simulator.run_for(10s);
  EXPECT_EQ(read_counters("disk"), Counters({1, 1, 1}));
}

TEST_F(SnapshotLoss, NewReaderReadsEveryShardAfterTheRootLostARestore) {
  create_disk_with_snapshot(/*is_sharded=*/true);
  save_disks();
  ASSERT_TRUE(restore("intact"));
  write_all_counters(2);
  roll_back_shard(0);
  EXPECT_EQ(read_counters("disk"), (Counters{1, 2, 2}));
}

TEST_F(SnapshotLoss, FencedHolderStaysFencedOnAShardThatLostTheTakeover) {
  create_disk_with_snapshot(/*is_sharded=*/true);
  block::DiskClient& fenced = open_disk("h1");
  ASSERT_TRUE(caller->run_task(write_counter(fenced, 1, 2)));
  save_disks();
  ASSERT_TRUE(caller->run_task(open_disk("h2").take_volume()));
  block::DiskClient& holder = open_disk("h2");
  ASSERT_TRUE(caller->run_task(write_counter(holder, 1, 3)));
  keeps_clients = true;
  roll_back_shard(1);
  const Status status = caller->run_task(write_counter(fenced, 1, 4));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::fenced);
  EXPECT_EQ(read_counters("disk"), (Counters{1, 2, 1}));
  EXPECT_TRUE(caller->run_task(write_counter(holder, 1, 5)));
}

}  // namespace
}  // namespace fhv::snapshot
