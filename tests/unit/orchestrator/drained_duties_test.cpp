// After a drain, nothing depends on its nodes, and it outlasts their disks.

#include "fleet/audit_log.h"
#include "fleet/inventory_editor.h"
#include "fleet/move.h"
#include "fleet/retirement.h"
#include "io/timeouts.h"
#include "node/metadata.h"
#include "orchestrator/drain_control.h"
#include "orchestrator/draining_peers.h"
#include "simulated_fleet.h"
#include "support/function_filter.h"

namespace fhv {
namespace {

using Names = std::vector<std::string>;

// Each node has its own rack.
class DrainedDuties : public SimulatedFleet {
 protected:
  void start_fleet(std::size_t node_count) {
    start_cluster(node_count, node_count, 1);  // The first creation builds the name index.
    ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
    cluster->network.set_call_filter(&filter);
    run_for(10s);
  }

  void run_for(Duration duration) { cluster->simulator.run_for(duration); }
  std::vector<NodeEntry> get_entries(const Names& names) { return select_nodes(get_transport(), "", names).value(); }

  void run_drain(const Names& names) {
    const Status status = caller->run_task(drain_nodes(get_transport(), get_entries(names), {}, {}));
    ASSERT_TRUE(status) << status.error().message;
  }

  void cancel_drain_of(const Names& names) {
    std::ignore = caller->run_task(cancel_existing_drain(get_transport(), get_entries(names), "the nodes"));
  }

  void stop_nodes(const Names& names) {
    for (const std::string& name : names) cluster->get_host(name).crash(true);
  }

  void start_nodes(const Names& names) {
    for (const std::string& name : names) cluster->get_host(name).start();
    run_for(5s);
  }

  void restart_with_disk(const std::string& name, StoreImage disk) {
    if (cluster->get_host(name).is_running()) stop_nodes({name});
    cluster->get_host(name).replace_disk(std::move(disk));
    start_nodes({name});
  }

  void create_disk(const std::string& owner_name, const std::string& mirror_name) {
    specs = {{make_spec("v0").properties, owner_name, mirror_name}};
    const Status status = caller->run_task(create_volume(get_transport(), specs.front(), "test"));
    ASSERT_TRUE(status) << status.error().message;
    ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  }

  bool has_failover_after_crash(const std::string& name) {
    stop_nodes({name});
    return caller->run_task(access_volumes(true)) == 1;
  }

  bool is_node_schedulable(const std::string& name) { return is_schedulable(*scan().nodes.find_node(name)); }

  Names list_keepers(const std::string& name) {
    MemoryStore store({}, cluster->get_host(name).get_image());
    const KeeperSet set = load_node_metadata(store).value().disk.keepers;
    Names names;
    for (const Member& keeper : set.keepers) names.push_back(keeper.name);
    return names;
  }

  Result<PublishedInventory> publish_same_nodes() {
    std::vector<NodeEntry> nodes = cluster->network.get_inventory();
    for (NodeEntry& node : nodes) node.address = fmt::format("10.0.0.{}:7400", node.name.substr(1));
    const auto keep_nodes = [&](const PublishedInventory&) { return nodes; };
    return caller->run_task(publish_inventory(get_transport(), keep_nodes));
  }

  Task<Status> record_event() {
    EntryWriter writer(get_transport());
    AuditRecorder recorder(writer, {.action = "event"}, {"event"});
    co_await recorder.record_start();
    co_return Status();
  }

  FunctionFilter filter;
};

TEST_F(DrainedDuties, DrainOutlastsTheErasureOfRunningNodes) {
  start_fleet(5);
  for (const char* name : {"n0", "n1"}) run_drain({name});
  for (const char* name : {"n0", "n1"}) restart_with_disk(name, {});
  const auto orchestrator = start_orchestrator("orchestrator");
  specs = {make_spec("v0")};
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.front(), "test")));
  run_for(2min);
  EXPECT_EQ(count_roles(get_entries({"n0", "n1"})), 0);
  EXPECT_FALSE(is_node_schedulable("n0"));
  ASSERT_TRUE(caller->run_task(enable_new_disks(get_transport(), {"n0"})));
  run_for(2min);
  EXPECT_TRUE(is_node_schedulable("n0"));
  EXPECT_FALSE(is_node_schedulable("n1"));
}

TEST_F(DrainedDuties, DrainOutlastsAnImageFromBeforeIt) {
  start_fleet(5);
  const StoreImage image = cluster->get_host("n0").get_durable_image();
  run_drain({"n0"});
  restart_with_disk("n0", image);
  EXPECT_FALSE(is_node_schedulable("n0"));
  cancel_drain_of({"n0"});
  EXPECT_TRUE(is_node_schedulable("n0"));
}

TEST_F(DrainedDuties, NodeThatMissedACancellationDoesNotReviveTheDrainAfterManyOtherEnds) {
  start_fleet(6);
  stop_nodes({"n4"});
  run_drain({"n4"});
  stop_nodes({"n0"});
  cancel_drain_of({"n4"});
  std::set<std::string> names;
  while (names.size() < 100) names.insert(fmt::format("other{}", names.size()));
  const NodeTable nodes = scan().nodes;
  caller->spawn(add_draining_peers(get_transport(), nodes, names));
  run_for(10s);
  ASSERT_TRUE(caller->run_task(remove_draining_peers(get_transport(), scan().nodes, names)));
  // Only the reader can then tell that the version of n0 is outdated.
  filter.is_rejected = [](const ReceivedCall& call) {
    return call.method == std::to_underlying(Method::sync_drains) && call.client_name.starts_with('n');
  };
  start_nodes({"n0", "n4"});
  const auto orchestrator = start_orchestrator("orchestrator");
  EXPECT_TRUE(is_node_schedulable("n4"));
  run_for(1min);
  EXPECT_TRUE(is_node_schedulable("n4"));
}

TEST_F(DrainedDuties, NodeThatWasCutOffLearnsOfADrainWithoutAnOrchestrator) {
  start_fleet(6);
  filter.is_rejected = [](const ReceivedCall& call) { return call.server_name == "n0" || call.client_name == "n0"; };
  run_drain({"n4"});
  filter.is_rejected = nullptr;
  run_for(1min);
  const NodeTable nodes = scan().nodes;
  EXPECT_NE(nodes.get_status("n0")->drain_digest, 0);
  EXPECT_EQ(nodes.get_status("n0")->drain_digest, nodes.get_status("n1")->drain_digest);
}

TEST_F(DrainedDuties, AuditEventOutlastsTheReplacementOfEveryDeadDisk) {
  start_fleet(4);
  ASSERT_TRUE(caller->run_task(record_event()));
  for (const char* name : {"n0", "n1", "n2", "n3"}) {
    stop_nodes({name});
    run_drain({name});
    restart_with_disk(name, {});
    ASSERT_TRUE(caller->run_task(enable_new_disks(get_transport(), {name})));
  }
  EXPECT_EQ(caller->run_task(read_audit_log(get_transport(), {.subject = "event"})).value().events.size(), 1);
}

TEST_F(DrainedDuties, DrainOfADeadNodeEndsOnlyAfterTheEntriesAreCopied) {
  start_fleet(5);
  ASSERT_TRUE(caller->run_task(record_event()));
  stop_nodes({"n0"});
  filter.is_rejected = [](const ReceivedCall& call) {
    return call.method == std::to_underlying(Method::store_entries);
  };
  const Status status = caller->run_task(drain_nodes(get_transport(), get_entries({"n0"}), {}, {}));
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("audit events")) << status.error().message;
  filter.is_rejected = nullptr;
  run_for(2min);
  run_drain({"n0"});
}

TEST_F(DrainedDuties, CopyingManyEntriesDoesNotWaitForSilentNodes) {
  constexpr std::size_t kEventCount = 900;  // Nearly every group then has one.
  start_fleet(5);
  for (std::size_t count = 0; count < kEventCount; ++count) ASSERT_TRUE(caller->run_task(record_event()));
  run_drain({"n4"});
  stop_nodes({"n3", "n4"});
  run_drain({"n3"});
  // Each of the remaining nodes has every event.
  for (const char* name : {"n0", "n1", "n2"}) {
    MemoryStore store({}, cluster->get_host(name).get_image());
    EXPECT_GE(load_node_metadata(store).value().entry_slots.size(), kEventCount) << name;
  }
}

TEST_F(DrainedDuties, DestinationFreesACopyThatIsMovedBackToTheDrainedNode) {
  start_fleet(5);
  create_disk("n0", "n1");
  run_drain({"n1"});
  cancel_drain_of({"n1"});
  const Configuration drained = list_live_volumes(scan()).front()->configuration;
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", "n1", drained.mirror.name})));
  run_for(10s);
  EXPECT_EQ(cluster->get_host(drained.mirror.name).get_store().get_copy(drained.volume).allocated_bytes, 0);
}

TEST_F(DrainedDuties, FailoverNeedsNoDeadKeeperAfterItsDrain) {
  start_fleet(4);
  stop_nodes({"n3"});
  create_disk("n0", "n1");
  run_drain({"n3"});
  EXPECT_TRUE(has_failover_after_crash("n0"));
}

TEST_F(DrainedDuties, NewDiskNeedsNoRecorderOnADrainedOrRetiredHost) {
  for (const bool is_retired : {false, true}) {
    SCOPED_TRACE(is_retired);
    start_fleet(4);
    if (!is_retired) run_drain({"n3"});
    stop_nodes({"n3"});
    if (is_retired) {
      const Result<Retirement> retirement = caller->run_task(prepare_retirement(get_transport(), {"n3"}, false));
      ASSERT_TRUE(retirement) << retirement.error().message;
      ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), *retirement)));
    }
    restart_with_disk("n1", {});
    run_for(1min);
    create_disk("n0", "n1");
    EXPECT_TRUE(has_failover_after_crash("n0"));
  }
}

TEST_F(DrainedDuties, NodeReplacesKeepersThatWereDrainedInItsAbsence) {
  start_fleet(13);
  Names drained_names = list_keepers("n0");
  drained_names.resize(7);
  stop_nodes({"n0"});
  run_drain(drained_names);
  stop_nodes(drained_names);
  start_nodes({"n0"});
  run_for(30s);
  const Names keeper_names = list_keepers("n0");
  EXPECT_EQ(std::ranges::find_first_of(keeper_names, drained_names), keeper_names.end());
  create_disk(keeper_names.front(), "n0");
  EXPECT_TRUE(has_failover_after_crash(keeper_names.front()));
}

TEST_F(DrainedDuties, DrainOfDeadNodesDoesNotEndWhileAnAbsentNodeMayNeedThemAsKeepers) {
  for (const std::size_t dead_count : {6, 7}) {
    SCOPED_TRACE(dead_count);
    start_fleet(24);
    Names dead_names = list_keepers("n0");
    dead_names.resize(dead_count);
    stop_nodes({"n0"});
    Status status;
    for (const std::string& name : dead_names) {
      ASSERT_TRUE(status) << status.error().message;
      stop_nodes({name});
      status = caller->run_task(drain_nodes(get_transport(), get_entries({name}), {}, {}));
    }
    if (dead_count == 7) {
      ASSERT_FALSE(status);
      EXPECT_TRUE(status.error().message.contains("node n0 does not answer")) << status.error().message;
      run_drain({"n0", dead_names.back()});
      continue;
    }
    ASSERT_TRUE(status) << status.error().message;
    start_nodes({"n0"});
    run_for(10min);
    const std::string owner_name = list_keepers("n0").front();
    create_disk(owner_name, "n0");
    EXPECT_TRUE(has_failover_after_crash(owner_name));
  }
}

// The node has published positions without them, so their own are outdated.
TEST_F(DrainedDuties, UncordonedKeepersDoNotConfirmADiskFromBeforeTheirDrain) {
  start_fleet(13);
  Names drained_names = list_keepers("n0");
  drained_names.resize(7);
  Names other_names;
  for (const SimulatedHost& host : cluster->hosts) {
    if (host.get_name() != "n0" && std::ranges::count(drained_names, host.get_name()) == 0)
      other_names.push_back(host.get_name());
  }
  stop_nodes({"n0"});
  const StoreImage image = cluster->get_host("n0").get_durable_image();
  run_drain(drained_names);
  stop_nodes(drained_names);
  start_nodes({"n0"});
  run_for(30s);
  stop_nodes({"n0"});
  start_nodes(drained_names);
  cancel_drain_of(drained_names);
  stop_nodes(other_names);
  restart_with_disk("n0", image);
  run_for(1min);
  MemoryStore store({}, cluster->get_host("n0").get_image());
  EXPECT_TRUE(load_node_metadata(store).value().disk.boots.front().is_unchecked);
}

TEST_F(DrainedDuties, InventoryChangesWithoutTheDrainedMajorityAndWithItAfterItsReturn) {
  start_fleet(13);
  ASSERT_TRUE(publish_same_nodes());
  const Names drained_names{"n0", "n1", "n2", "n3", "n4", "n5", "n6"};
  run_drain(drained_names);
  ASSERT_TRUE(publish_same_nodes());
  stop_nodes(drained_names);
  EXPECT_TRUE(publish_same_nodes());

  start_nodes(drained_names);
  cancel_drain_of(drained_names);
  const auto orchestrator = start_orchestrator("orchestrator");
  run_for(30s);
  stop_nodes({"n7", "n8", "n9"});
  EXPECT_TRUE(publish_same_nodes());
}

TEST_F(DrainedDuties, DeadNodesAreDrainedAlthoughTheInventoryLacksAQuorum) {
  start_fleet(7);
  ASSERT_TRUE(publish_same_nodes());
  stop_nodes({"n0", "n1", "n2"});
  ASSERT_FALSE(publish_same_nodes());
  run_drain({"n0", "n1", "n2"});
}

// Version 0.5 reads only the statuses, and knows no other open state.
TEST_F(DrainedDuties, NewDiskReportsItsDrainAsRequested) {
  start_fleet(5);
  run_drain({"n0"});
  restart_with_disk("n0", {});
  const std::vector<PeerDrain> drains = list_requested_drains(scan().nodes.get_status("n0")->intent);
  EXPECT_EQ(std::ranges::count(drains, "n0", &PeerDrain::node_name), 1);
}

TEST_F(DrainedDuties, DrainOfAStoppedVolumeFailsWithItsCause) {
  start_fleet(6);
  create_disk("n0", "n1");
  const std::array images{cluster->get_host("n0").get_durable_image(), cluster->get_host("n1").get_durable_image()};
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  run_for(10s);
  stop_nodes({"n0", "n1"});
  for (std::size_t index = 0; index < images.size(); ++index) cluster->hosts[index].replace_data_disk(images[index]);
  start_nodes({"n0", "n1"});
  const std::optional<Status> status =
      caller->run_task(await_with_timeout(drain_nodes(get_transport(), get_entries({"n0"}), {}, {}), 1min));
  ASSERT_TRUE(status && !*status);
  EXPECT_TRUE(status->error().message.contains("accept-loss")) << status->error().message;
  EXPECT_EQ(caller->run_task(inspect_drain(get_transport(), get_entries({"n0"})))->state, DrainState::blocked);
}

}  // namespace
}  // namespace fhv
