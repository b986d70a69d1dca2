// A deleted volume stays deleted, whatever becomes of the nodes that recorded its deletion.

#include "fleet/move.h"
#include "fleet/record_audit.h"
#include "fleet/snapshots.h"
#include "stale_inventory_fixture.h"

namespace fhv {
namespace {

class DeletionRecord : public StaleInventoryFixture {
 protected:
  Status delete_first_volume(VolumeId id = {}) {
    return caller->run_task(delete_volume(get_transport(), "v0", "test", id, DeletionMode::forced));
  }

  // Returns the id of a second volume v0. The witness of the first has missed its deletion, whose holders are stopped.
  VolumeId reuse_name_beside_outdated_record() {
    stop_node(configuration.witness);
    EXPECT_TRUE(delete_first_volume());
    cluster->simulator.run_for(1s);
    const FleetView view = scan();
    for (const RecordSummary& record : view.volumes.at(configuration.volume).records) stop_node(record.node);
    EXPECT_TRUE(create_first_volume());
    EXPECT_EQ(caller->run_task(access_volumes(true)), 1);
    EXPECT_TRUE(caller->run_task(snapshot::create_snapshot(get_transport(), {"v0", "first"})));
    const VolumeId id = caller->run_task(find_volume(get_transport(), "v0")).value().id;
    start_node(configuration.witness);
    EXPECT_EQ(list_live_volumes(scan()).size(), 2);
    return id;
  }
};

// Node i is on host i / 4, in rack i / 8.
NodeTable make_answering_nodes(std::size_t node_count) {
  NodeTable nodes;
  for (std::size_t index = 0; index < node_count; ++index) {
    const std::string name = fmt::format("n{}", index);
    NodeView& node = nodes.add_node({name, name, fmt::format("r{}", index / 8), fmt::format("h{}", index / 4)});
    node.status = NodeStatus{.node = {.id = NodeId{index + 1}, .name = name}};
  }
  return nodes;
}

TEST(AddDeletionCopies, SpreadsTheRecordsOfOneHostOverThreeRacks) {
  const NodeTable nodes = make_answering_nodes(32);
  for (std::uint64_t id = 1; id <= nodes.size(); ++id) {
    VolumeView volume{.configuration = {.volume = VolumeId{id}}};
    for (const char* name : {"n0", "n1", "n2"})
      volume.records.push_back({.node = nodes.get_status(name)->node, .state = LocalState::deleted});
    DeletionCopies copies;
    add_deletion_copies(volume, nodes, copies);
    std::set<std::string> racks{"r0"};
    for (const auto& [name, request] : copies) racks.insert(nodes.find_node(name)->entry.rack);
    EXPECT_EQ(copies.size(), 2) << id;
    EXPECT_EQ(racks.size(), 3) << id;
  }
}

TEST(AddDeletionCopies, CountsNoRecordOnAHungDisk) {
  NodeTable nodes = make_answering_nodes(32);
  VolumeView volume{.configuration = {.volume = VolumeId{1}}};
  for (const char* name : {"n0", "n8", "n16"})
    volume.records.push_back({.node = nodes.get_status(name)->node, .state = LocalState::deleted});
  nodes.find_node("n8")->status->disk_stall_ms = kHungDiskStallMs;
  DeletionCopies copies;
  EXPECT_EQ(add_deletion_copies(volume, nodes, copies), 3);
  EXPECT_EQ(copies.size(), 1);
}

TEST_F(DeletionRecord, ScanOfArchivedRecordsWaitsUntilADeletionIsDurableOrTheDiskIsHung) {
  ASSERT_TRUE(delete_first_volume());
  cluster->simulator.run_for(1s);
  const std::vector<Member> other_nodes = list_other_nodes();
  const auto has_no_record = [&](const Member& node) {
    return caller->call_node(node.name, ScanRequest{}).value().volumes.empty();
  };
  const std::string name = std::ranges::find_if(other_nodes, has_no_record)->name;
  cluster->get_host(name).get_store().set_stalled(true);
  ASSERT_FALSE(caller->call_node(name, InformRequest{configuration.volume, configuration.owner}, {.timeout = 1s}));
  EXPECT_FALSE(caller->call_node(name, ScanRequest{}, {.timeout = 1s}));

  cluster->simulator.run_for(std::chrono::milliseconds(kHungDiskStallMs));
  EXPECT_TRUE(has_hung_disk(caller->call_node(name, ScanRequest{}).value().node));
  cluster->get_host(name).get_store().set_stalled(false);
  EXPECT_EQ(caller->call_node(name, ScanRequest{}).value().volumes.size(), 1);
}

TEST_F(DeletionRecord, NameIndexRefutesAResidualRecordAfterTheLossOfAllOthers) {
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", list_other_nodes().front().name})));
  configuration = scan().volumes.begin()->second.configuration;
  cluster->simulator.run_for(10s);
  ASSERT_TRUE(delete_first_volume());
  stop_nodes(list_members());

  EXPECT_TRUE(list_live_volumes(scan()).empty());
  EXPECT_EQ(caller->run_task(find_volume(get_transport(), "v0")).error().code, ErrorCode::not_found);
  const std::vector<NodeEntry> nodes = select_nodes(get_transport(), "", {configuration.owner.name}).value();
  EXPECT_TRUE(caller->run_task(await_with_timeout(drain_nodes(get_transport(), nodes, {}, {}), 1min))
                  .value_or(make_error(ErrorCode::timeout, "no end")));
}

TEST_F(DeletionRecord, ResidualRecordStillShowsARegisteredVolume) {
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", list_other_nodes().front().name})));
  configuration = scan().volumes.begin()->second.configuration;
  cluster->simulator.run_for(10s);
  stop_nodes(list_members());

  EXPECT_EQ(scan().volumes.at(configuration.volume).state, VolumeState::unknown);
}

TEST_F(DeletionRecord, DeletionAndRestoreRefuseANameThatTwoVolumesHave) {
  const VolumeId id = reuse_name_beside_outdated_record();

  for (const Status& status :
       {caller->run_task(snapshot::restore_snapshot(get_transport(), {"v0", "first"})), delete_first_volume()}) {
    ASSERT_FALSE(status);
    EXPECT_TRUE(status.error().message.contains(fmt::format("{:016x} (attached", id.value))) << status.error().message;
  }
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(DeletionRecord, IdSelectsOneOfTwoVolumesWithAName) {
  const VolumeId id = reuse_name_beside_outdated_record();

  EXPECT_EQ(delete_first_volume(VolumeId{7}).error().code, ErrorCode::not_found);
  EXPECT_TRUE(delete_first_volume(configuration.volume).error().message.contains("fhv node retire"));
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
  EXPECT_TRUE(delete_first_volume(id));
  EXPECT_TRUE(scan().volumes.at(id).configuration.is_deleted);
}

}  // namespace
}  // namespace fhv
