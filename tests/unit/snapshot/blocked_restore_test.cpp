// A restore finishes despite a lost sector or a full node.

#include "snapshot_fixture.h"

namespace fhv::snapshot {
namespace {

class BlockedRestore : public SnapshotFixture {
 protected:
  static constexpr std::uint64_t kDiskSize = 16 * kMiB;

  void SetUp() override {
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
};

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

}  // namespace
}  // namespace fhv::snapshot
