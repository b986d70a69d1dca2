// A copy that must be rebuilt can hold the only intact version of a sector (R6).

#include "base/try.h"
#include "client/block_client.h"
#include "damage_fixture.h"
#include "fleet/snapshots.h"

namespace fhv {
namespace {

class StaleCopy : public DamageFixture {
 protected:
  static constexpr std::uint64_t kDamagedBlock = 3;

  void fill_block(std::uint64_t index, char fill) {
    const Bytes data = Bytes::copy_from(std::string(kBlockSize, fill));
    ASSERT_TRUE(caller->run_task(execute_command(block::Write{.offset = index * kBlockSize}, data)));
  }

  // Returns the mirror's disk from before an hour in which tombstones expire.
  StoreImage expire_mirror_disk() {
    StoreImage old_disk = copy_disks()[configuration.mirror.name];
    for (int round = 0; round < 4; ++round) {
      write_block(7);
      cluster->simulator.run_for(15min);
    }
    return old_disk;
  }

  // Both copies lose a write of `lost_fill` to block 5, unnoticed. Returns the mirror's disk with that write.
  StoreImage diverge_mirror_disk(char lost_fill) {
    drop_commit_reports_and_positions();
    std::map<std::string, StoreImage> old_disks = copy_disks();
    fill_block(5, lost_fill);
    write_block(6);
    StoreImage diverged_disk = copy_disks()[configuration.mirror.name];
    roll_back_copies(old_disks);
    write_block(5);
    write_block(6);
    cluster->simulator.run_for(10s);
    return diverged_disk;
  }

  // Its writes stop the volume until their loss is accepted (R46).
  void return_diverged_disk(StoreImage disk) {
    restart_with_disk(configuration.mirror, std::move(disk));
    cluster->simulator.run_for(1min);
    ASSERT_TRUE(caller->run_task(accept_volume_loss(get_transport(), "v0", "test")));
  }

  void roll_back_copies(std::map<std::string, StoreImage>& disks) {
    for (const Member& copy : {configuration.owner, configuration.mirror}) stop_node(copy);
    for (const Member& copy : {configuration.owner, configuration.mirror}) restart_with_disk(copy, disks[copy.name]);
  }

  void damage_both_copies(std::uint64_t index) {
    const Configuration current = get_view().configuration;
    for (const Member& copy : {current.owner, current.mirror}) damage_block(copy, index);
  }

  void expect_two_stored_copies() {
    std::uint64_t copy_count = 0;
    for (const SimulatedHost& host : cluster->hosts) {
      for (const auto& [id, copy] : host.get_image().copies) copy_count += copy.state.allocated_bytes > 0 ? 1 : 0;
    }
    EXPECT_EQ(copy_count, 2);
  }

  void expect_recovery() {
    expect_original_content();
    EXPECT_EQ(get_view().damage, "");
    expect_two_stored_copies();
  }

  // The mirror returns with `old_disk`, after the owner has lost the version of a block that only v0@s sees.
  void expect_snapshot_recovery(StoreImage old_disk) {
    SimulatedHost& owner = cluster->get_host(configuration.owner.name);
    {
      const ProcessContext context(owner.get_process());
      const Sequence layer = owner.get_store().get_copy(configuration.volume).snapshots.sequences.at(0);
      owner.get_store().inject_corruption(configuration.volume, make_extent_address(0, kDamagedBlock * kBlockSize),
                                          layer);
    }
    restart_with_disk(configuration.mirror, std::move(old_disk));
    cluster->simulator.run_for(5min);
    for (const auto& [name, fill] : {std::pair<std::string, char>("v0@s", 'a' + kDamagedBlock), {"v0", 'X'}}) {
      const Result<Bytes> data = caller->run_task(read_damaged_block(name));
      ASSERT_TRUE(data) << name << ": " << data.error().message;
      EXPECT_EQ(data->view(), std::string(kBlockSize, fill));
    }
    EXPECT_EQ(get_view().damage, "");
    expect_two_stored_copies();
  }

  Task<Result<Bytes>> read_damaged_block(std::string name) {
    const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
    FHV_TRY_VALUE(co_return, disk, co_await block::DiskClient::open_disk(*client, name, {}, 10s));
    co_return co_await disk->read_range(kDamagedBlock * kBlockSize, kBlockSize);
  }
};

TEST_F(StaleCopy, MirrorThatMissedTombstonesSuppliesABlockWhoseDamageOnlyItsRebuildFinds) {
  StoreImage old_disk = expire_mirror_disk();
  damage_block(configuration.owner, kDamagedBlock);
  restart_with_disk(configuration.mirror, std::move(old_disk));
  expect_recovery();
}

TEST_F(StaleCopy, OwnerThatMissedTombstonesKeepsABlockThatItsBackfillSourceHasLost) {
  StoreImage old_disk = expire_mirror_disk();
  damage_block(configuration.owner, kDamagedBlock);
  stop_node(configuration.mirror);
  write_block(7);
  restart_with_disk(configuration.mirror, std::move(old_disk));
  stop_node(configuration.owner);
  EXPECT_FALSE(read_blocks(0, 1));
  ASSERT_EQ(get_view().configuration.owner.id, configuration.mirror.id);
  start_node(configuration.owner);
  expect_recovery();
}

TEST_F(StaleCopy, DivergedCopySuppliesABlockFromBeforeTheBranchPoint) {
  StoreImage diverged_disk = diverge_mirror_disk('X');
  damage_both_copies(kDamagedBlock);
  return_diverged_disk(std::move(diverged_disk));
  expect_recovery();
}

TEST_F(StaleCopy, DivergedCopyDoesNotSupplyABlockWhoseStampWasReused) {
  StoreImage diverged_disk = diverge_mirror_disk('X');
  const auto get_stamp = [&](const StoreImage& disk) {
    return disk.get_copy(configuration.volume)
        .content.get_entries()
        .at(make_extent_address(0, 5 * kBlockSize))
        .change.sequence;
  };
  ASSERT_EQ(get_stamp(diverged_disk), get_stamp(copy_disks()[configuration.owner.name]));
  damage_both_copies(5);
  return_diverged_disk(std::move(diverged_disk));
  cluster->simulator.run_for(5min);
  const Result<IoReply> reply = read_blocks(5, 1);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::corrupt);
  expect_two_stored_copies();
}

TEST_F(StaleCopy, CopyWithDiscardedWritesSuppliesAnEarlierBlock) {
  std::map<std::string, StoreImage> old_disks = copy_disks();
  fill_block(5, 'X');
  cluster->simulator.run_for(10s);
  StoreImage current_disk = copy_disks()[configuration.mirror.name];
  roll_back_copies(old_disks);
  cluster->simulator.run_for(2min);
  ASSERT_TRUE(caller->run_task(accept_volume_loss(get_transport(), "v0", "test")));
  cluster->simulator.run_for(2min);
  damage_both_copies(kDamagedBlock);
  restart_with_disk(configuration.mirror, std::move(current_disk));
  expect_recovery();
}

TEST_F(StaleCopy, CopyFromBeforeASnapshotSuppliesABlockOfItsLayer) {
  StoreImage old_disk = expire_mirror_disk();
  ASSERT_TRUE(caller->run_task(snapshot::create_snapshot(get_transport(), {"v0", "s"})));
  fill_block(kDamagedBlock, 'X');
  cluster->simulator.run_for(10s);
  expect_snapshot_recovery(std::move(old_disk));
}

TEST_F(StaleCopy, CopySuppliesABlockFromItsOwnLayer) {
  ASSERT_TRUE(caller->run_task(snapshot::create_snapshot(get_transport(), {"v0", "s"})));
  fill_block(kDamagedBlock, 'X');
  cluster->simulator.run_for(10s);
  expect_snapshot_recovery(expire_mirror_disk());
}

TEST_F(StaleCopy, BlockSurvivesRestartsDuringTheRebuild) {
  StoreImage old_disk = expire_mirror_disk();
  damage_block(configuration.owner, kDamagedBlock);
  cluster->network.set_link_rate(configuration.mirror.name, 16 * kKiB);
  restart_with_disk(configuration.mirror, std::move(old_disk));
  SimulatedHost& mirror = cluster->get_host(configuration.mirror.name);
  const auto has_lost_block = [&] {
    const auto& entries = mirror.get_durable_image().get_copy(configuration.volume).content.get_entries();
    return std::ranges::any_of(entries, [](const auto& entry) { return entry.second.is_corrupt; });
  };
  ASSERT_TRUE(cluster->simulator.run_until(has_lost_block, 5min));
  for (SimulatedHost& host : cluster->hosts) host.crash(true);
  cluster->network.set_link_rate(configuration.mirror.name, kGiB);
  cluster->start_hosts();
  expect_recovery();
}

TEST_F(StaleCopy, NodeWithoutSpaceForASecondCopySuppliesAKnownLostBlockAndIsRebuilt) {
  StoreImage old_disk = expire_mirror_disk();
  damage_both_copies(kDamagedBlock);
  EXPECT_FALSE(read_blocks(kDamagedBlock, 1));
  cluster->simulator.run_for(10s);
  ASSERT_NE(get_view().damage, "");
  cluster->get_host(configuration.mirror.name).store_options.capacity_bytes = kBlockCount * kBlockSize * 3 / 2;
  restart_with_disk(configuration.mirror, std::move(old_disk));
  expect_recovery();
  EXPECT_TRUE(has_copy_on(get_view().configuration, configuration.mirror.name));
}

TEST_F(StaleCopy, NodeWithoutSpaceForASecondCopySuppliesABlockWhoseDamageIsNotKnownYet) {
  StoreImage old_disk = expire_mirror_disk();
  damage_block(configuration.owner, kBlockCount - 1);
  cluster->get_host(configuration.mirror.name).store_options.capacity_bytes = kBlockCount * kBlockSize * 3 / 2;
  cluster->network.set_link_rate(configuration.mirror.name, 64 * kKiB);
  restart_with_disk(configuration.mirror, std::move(old_disk));
  expect_recovery();
  EXPECT_TRUE(has_copy_on(get_view().configuration, configuration.mirror.name));
}

TEST_F(StaleCopy, DeletionOfTheVolumeDuringTheRebuildFreesEverything) {
  StoreImage old_disk = expire_mirror_disk();
  cluster->network.set_link_rate(configuration.mirror.name, 16 * kKiB);
  restart_with_disk(configuration.mirror, std::move(old_disk));
  cluster->simulator.run_for(5s);
  ASSERT_FALSE(is_redundant(get_view()));
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  cluster->simulator.run_for(1min);
  EXPECT_TRUE(cluster->get_host(configuration.mirror.name).get_image().copies.empty());
}

}  // namespace
}  // namespace fhv
