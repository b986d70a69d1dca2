// Old residual records leave memory and ordinary scans, and still refute old disks (R13, R16).

#include "lost_disk_fixture.h"

namespace fhv {
namespace {

class ArchivedRecord : public LostDiskFixture {
 protected:
  void wait_for_archiving() { cluster->simulator.run_for(3 * NodeOptions().archive_delay); }

  void delete_and_archive() {
    ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
    wait_for_archiving();
  }

  FleetView scan_archived() { return caller->run_task(scan_fleet(get_transport(), {.includes_archived = true})); }

  std::size_t count_resident_records(const std::string& node_name) {
    return caller->call_node(node_name, ScanRequest{.includes_archived = false}).value().volumes.size();
  }

  void archive_on_other_node() {
    const auto other = std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& host) {
      return find_role(configuration, host.get_member()->id) == Role::none;
    });
    ASSERT_TRUE(caller->call_node(other->get_name(), InformRequest{configuration.volume, configuration.owner}));
    wait_for_archiving();
    ASSERT_EQ(count_resident_records(other->get_name()), 0);
  }
};

TEST_F(ArchivedRecord, DeletionLeavesScansAlthoughAnOrchestratorKeepsScanning) {
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  // The members then archive at different times.
  cluster->simulator.run_for(4min);
  restart_with_disk(configuration.witness, copy_disks()[configuration.witness.name]);
  cluster->simulator.run_for(1min);
  delete_and_archive();
  EXPECT_TRUE(scan().volumes.empty());
  EXPECT_TRUE(has_redundant_deletion(scan_archived().volumes.at(configuration.volume)));
}

TEST_F(ArchivedRecord, LastHolderOfADeletionIsAuditedWhenItsPartitionEnds) {
  delete_and_archive();
  const std::vector<RecordSummary> records = scan_archived().volumes.at(configuration.volume).records;
  const std::string holder_name = records.front().node.name;
  cluster->network.block_link("orchestrator", holder_name);
  for (const RecordSummary& record : std::span(records).subspan(1))
    restart_with_disk(record.node, initial_disks.at(record.node.name));
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(1min);
  ASSERT_FALSE(has_redundant_deletion(scan_archived().volumes.at(configuration.volume)));

  cluster->network.unblock_link("orchestrator", holder_name);
  cluster->simulator.run_for(1min);

  EXPECT_TRUE(has_redundant_deletion(scan_archived().volumes.at(configuration.volume)));
}

TEST_F(ArchivedRecord, IsNotLoadedByARestartOrByQueriesButByALookup) {
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  const std::string& name = configuration.owner.name;
  EXPECT_EQ(count_resident_records(name), 1);
  restart_with_disk(configuration.owner, copy_disks()[name]);
  EXPECT_EQ(caller->call_node(name, FindNamesRequest{{"v0"}}).value().volumes.size(), 1);
  EXPECT_EQ(caller->call_node(name, ScanRequest{{configuration.volume}}).value().volumes.size(), 1);
  EXPECT_EQ(count_resident_records(name), 0);
  EXPECT_EQ(caller->call_node(name, LocateRequest{"v0"}).value().state, LocalState::deleted);
  EXPECT_EQ(count_resident_records(name), 1);
}

TEST_F(ArchivedRecord, RefutesAnOldDisk) {
  StoreImage old_disk = copy_disks()[configuration.owner.name];
  delete_and_archive();
  restart_with_disk(configuration.owner, std::move(old_disk));
  EXPECT_EQ(caller->call_node(configuration.owner.name, LocateRequest{"v0"}).value().state, LocalState::deleted);
}

TEST_F(ArchivedRecord, OnAnotherNodeKeepsADeletedVolumeOutOfAScan) {
  StoreImage old_disk = copy_disks()[configuration.owner.name];
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  archive_on_other_node();
  for (const Member& member : {configuration.mirror, configuration.witness}) restart_with_disk(member, {});
  restart_with_disk(configuration.owner, std::move(old_disk));
  EXPECT_TRUE(list_live_volumes(scan()).empty());
}

TEST_F(ArchivedRecord, LostOneIsReplacedByARunningOrchestrator) {
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  delete_and_archive();
  restart_with_disk(configuration.mirror, initial_disks[configuration.mirror.name]);
  cluster->simulator.run_for(10s);
  EXPECT_TRUE(has_redundant_deletion(scan_archived().volumes.at(configuration.volume)));
}

TEST_F(ArchivedRecord, RevealsAVolumeWhoseMembersAreAllUnresponsive) {
  archive_on_other_node();
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness}) stop_node(member);
  EXPECT_EQ(scan().volumes.at(configuration.volume).state, VolumeState::unknown);
}

}  // namespace
}  // namespace fhv
