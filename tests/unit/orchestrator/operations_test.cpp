#include "fleet/maintenance.h"
#include "fleet/move.h"
#include "fleet/names.h"
#include "simulated_fleet.h"

namespace fhv {
namespace {

#define ASSERT_OK(expression)                                \
  if (const auto result = (expression); !result) {           \
    FAIL() << #expression << ": " << result.error().message; \
  }

std::set<MoveId> list_move_ids(const FleetView& view) {
  std::set<MoveId> ids;
  for (const auto& [id, volume] : view.volumes) {
    if (volume.move) ids.insert(volume.move->plan.id);
  }
  return ids;
}

template <typename T>
Future<T> start_on(SimulatedCaller& process, Task<T> task) {
  Future<T> future;
  process.spawn(
      [](Task<T> started, Future<T> result) -> Task<> { result.set_value(co_await started); }(std::move(task), future));
  return future;
}

TEST_F(SimulatedFleet, RacingCreatorsCreateEachNameOnce) {
  start_cluster(6, 3, 0);
  for (int index = 0; index < 20; ++index) specs.push_back(make_spec(fmt::format("v{}", index)));
  std::vector<std::unique_ptr<SimulatedCaller>> creators;
  std::vector<Future<std::vector<Status>>> results;
  for (int index = 0; index < 4; ++index) {
    creators.push_back(cluster->create_caller(fmt::format("creator{}", index)));
    results.push_back(start_on(*creators.back(), create_volumes(creators.back()->get_transport(), specs, "test")));
  }
  cluster->simulator.run_for(30s);
  for (std::size_t index = 0; index < specs.size(); ++index) {
    std::multiset<std::string_view> outcomes;
    for (const auto& result : results) {
      const Status& status = result.get_value()[index];
      outcomes.insert(status ? "created" : get_error_name(status.error().code));
    }
    EXPECT_EQ(outcomes, (std::multiset<std::string_view>{"created", "exists", "exists", "exists"}));
  }
  EXPECT_EQ(list_live_volumes(scan()).size(), specs.size());
}

TEST_F(SimulatedFleet, CreatorWhoseClaimWasCancelledByCompetitorReportsExists) {
  start_cluster(4, 4, 0);
  const auto creator = cluster->create_caller("creator");
  const Future<Status> result = start_on(*creator, create_volume(creator->get_transport(), make_spec("v"), "test"));
  bool has_claimed = false;
  bool is_checking_names = false;
  cluster->network.set_call_observer([&](const ReceivedCall& call) {
    has_claimed |= call.method == std::to_underlying(Method::claim);
    is_checking_names = has_claimed && call.method == std::to_underlying(Method::find_names);
    return ReplyObserver();
  });
  ASSERT_TRUE(cluster->simulator.run_until([&] { return is_checking_names; }, 1s));
  cluster->network.set_call_observer({});
  creator->get_process().freeze(true);
  cluster->simulator.run_for(1ms);
  ASSERT_OK(caller->run_task(create_volume(get_transport(), make_spec("v"), "test")));
  creator->get_process().resume();
  ASSERT_TRUE(cluster->simulator.run_until([&] { return result.is_ready(); }, 30s));
  EXPECT_EQ(result.get_value().error().code, ErrorCode::exists);
  EXPECT_EQ(list_live_volumes(scan()).size(), 1);
}

TEST_F(SimulatedFleet, CreatesNameWhoseClaimWasAbandonedOrWhoseVolumeWasDeleted) {
  start_cluster(3, 1, 1);
  const FleetView view = scan();
  Configuration claim = view.volumes.begin()->second.configuration;
  claim.volume = VolumeId{7};
  claim.generation = 0;
  claim.properties.name = "abandoned";
  for (const NodeView& node : view.nodes) ASSERT_OK(caller->call_node(node.entry.name, ClaimRequest{{claim}}));
  ASSERT_OK(caller->run_task(create_volume(get_transport(), make_spec("abandoned"), "test")));
  ASSERT_OK(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  ASSERT_OK(caller->run_task(create_volume(get_transport(), make_spec("v0"), "test")));
  EXPECT_EQ(list_live_volumes(scan()).size(), 2);
}

TEST_F(SimulatedFleet, RetiresNodeWhoseOnlyRoleIsInAnAbandonedClaim) {
  start_cluster(3, 1, 1);
  Configuration claim = scan().volumes.begin()->second.configuration;
  ASSERT_OK(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  claim.volume = VolumeId{7};
  claim.generation = 0;
  ASSERT_OK(caller->call_node(claim.mirror.name, ClaimRequest{{claim}}));
  cluster->get_host(claim.owner.name).crash(false);
  const Result<Retirement> retirement = caller->run_task(prepare_retirement(get_transport(), {claim.owner.name}, true));
  ASSERT_OK(retirement);
  EXPECT_EQ(retirement->node_ids, std::vector{claim.owner.id});
}

TEST_F(SimulatedFleet, SeparateCreationsEvenTheCopiesThatEachNodeSharesWithEachRack) {
  start_cluster(8, 4, 0);
  for (int index = 0; index < 240; ++index) {
    ASSERT_OK(caller->run_task(create_volume(get_transport(), make_spec(fmt::format("v{}", index)), "test")));
  }
  for (const NodeView& node : caller->run_task(scan_fleet(get_transport(), {.includes_rack_shares = true})).nodes) {
    ASSERT_EQ(node.status->rack_shares.size(), 3);
    for (const RackShare& share : node.status->rack_shares) EXPECT_NEAR(share.copy_count, 20, 2) << node.entry.name;
  }
}

TEST_F(SimulatedFleet, DrainsRackWithoutOrchestrator) {
  for (const auto& [node_count, rack_count] : {std::pair(4UL, 4UL), {6, 3}, {6, 2}, {20, 5}}) {
    SCOPED_TRACE(testing::Message() << node_count << " nodes in " << rack_count << " racks");
    start_cluster(node_count, rack_count, 30);
    ASSERT_GT(count_roles(get_rack("r0")), 0);
    ASSERT_OK(caller->run_task(drain_nodes(get_transport(), get_rack("r0"), {}, {}, rack_count < 4)));
    expect_drained("r0");
  }
}

TEST_F(SimulatedFleet, DrainsNodesThatHoldAllThreeRolesOfAVolume) {
  start_cluster(6, 1, 30);
  const std::vector<NodeEntry> nodes = select_nodes(get_transport(), "", {"n0", "n1", "n2"}).value();
  ASSERT_OK(caller->run_task(drain_nodes(get_transport(), nodes, {}, {})));
  EXPECT_EQ(count_roles(nodes), 0);
  expect_redundant_data();
}

TEST_F(SimulatedFleet, DrainsRackWithNodeThatLostPower) {
  start_cluster(12, 4, 40);
  cluster->get_host("n4").crash(true);
  ASSERT_OK(caller->run_task(drain_nodes(get_transport(), get_rack("r0"), {}, {})));
  expect_drained("r0");
}

TEST_F(SimulatedFleet, DrainReplansWhenDestinationDies) {
  start_cluster(12, 4, 40);
  const auto drainer = cluster->create_caller("drainer");
  const Future<Status> drain = start_on(*drainer, drain_nodes(drainer->get_transport(), get_rack("r0"), 64 * kKiB, {}));
  cluster->simulator.run_for(1s);
  const NodeTable nodes = scan().nodes;
  ASSERT_GT(nodes.get_status("n1").value().incoming_move_count, 0);
  cluster->get_host("n1").crash(true);
  ASSERT_TRUE(cluster->simulator.run_until([&] { return drain.is_ready(); }, 55s));
  ASSERT_OK(drain.get_value());
  EXPECT_EQ(count_roles(get_rack("r0")), 0);
  cluster->get_host("n1").start();
  cluster->simulator.run_for(30s);
  expect_drained("r0");
}

TEST_F(SimulatedFleet, MovePullsBehindTheCursorOfItsNewMirror) {
  data_size = 8 * kMiB;
  start_cluster(6, 6, 1);
  const Configuration first = scan().volumes.begin()->second.configuration;
  cluster->get_host(first.mirror.name).crash(false);
  ASSERT_OK(caller->call_node(first.owner.name, ReportUnresponsiveRequest{get_owner_target(first)}));
  Store& new_mirror = cluster->get_host(first.witness.name).get_store();
  const auto is_backfilling = [&] {
    const CopyState& copy = new_mirror.get_copy(first.volume);
    return !copy.gaps.empty() && copy.allocated_bytes > 0;
  };
  ASSERT_TRUE(cluster->simulator.run_until(is_backfilling, 120s));

  auto destination = std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& host) {
    return !std::set({first.owner.name, first.mirror.name, first.witness.name}).contains(host.get_name());
  });
  std::size_t early_fragment_count = 0;
  cluster->network.set_call_observer([&](const ReceivedCall& call) {
    const bool is_fragment = call.method == std::to_underlying(Method::fetch_fragment);
    if (is_fragment && call.server_name == first.witness.name && is_backfilling()) ++early_fragment_count;
    return ReplyObserver();
  });
  const auto mover = cluster->create_caller("mover");
  const auto move = start_on(*mover, move_volume(mover->get_transport(), {"v0", destination->get_name()}));
  ASSERT_TRUE(cluster->simulator.run_until([&] { return move.is_ready(); }, 60s));
  cluster->network.set_call_observer({});
  EXPECT_GT(early_fragment_count, 0);
  cluster->get_host(first.mirror.name).start();
  cluster->simulator.run_for(30s);
  expect_redundant_data();
}

TEST_F(SimulatedFleet, TwoOrchestratorsAdoptMovesOfKilledDrainAndCopyNothingTwice) {
  start_cluster(12, 4, 60);
  std::size_t copy_count = 0;
  for (const NodeEntry& node : get_rack("r0")) {
    const NodeStatus status = scan().nodes.get_status(node.name).value();
    copy_count += status.owner_count + status.mirror_count;
  }
  auto drainer = cluster->create_caller("drainer");
  static_cast<void>(start_on(*drainer, drain_nodes(drainer->get_transport(), get_rack("r0"), 64 * kKiB, {})));
  cluster->simulator.run_for(100ms);
  drainer.reset();
  const std::set<MoveId> started_ids = list_move_ids(scan());
  ASSERT_GT(started_ids.size(), 20);
  const auto first = start_orchestrator("first");
  const auto second = start_orchestrator("second");
  cluster->simulator.run_for(120s);
  std::set<MoveId> completed_ids;
  std::uint64_t sent_bytes = 0;
  const FleetView view = scan();
  for (const VolumeView* volume : list_live_volumes(view)) {
    const Configuration configuration = caller->run_task(fetch_history(get_transport(), *volume)).value();
    for (const HistoryEntry& entry : configuration.history) {
      if (entry.move) completed_ids.insert(entry.move);
    }
  }
  for (const NodeView& node : view.nodes) sent_bytes += node.status->transfer_bytes_sent;
  // The command spreads its moves over a second, so the orchestrators start the rest.
  EXPECT_TRUE(std::ranges::includes(completed_ids, started_ids));
  EXPECT_EQ(completed_ids.size(), copy_count);
  EXPECT_LT(sent_bytes, copy_count * kDataSize * 11 / 10);
  expect_drained("r0");
}

TEST_F(SimulatedFleet, DrainStartsTheMovesOfANodeGraduallyAndWithinASecond) {
  start_cluster(4, 4, 200);
  auto drainer = cluster->create_caller("drainer");
  const FleetView view = scan();
  const NodeStatus& source = *view.nodes.find_node(get_rack("r0").front().name)->status;
  static_cast<void>(start_on(*drainer, drain_nodes(drainer->get_transport(), get_rack("r0"), kKiB, {})));
  cluster->simulator.run_for(100ms);
  EXPECT_LT(list_move_ids(scan()).size(), 25);
  cluster->simulator.run_for(1s);
  EXPECT_EQ(list_move_ids(scan()).size(), source.owner_count + source.mirror_count);
}

TEST_F(SimulatedFleet, OrchestratorsDrainFromStoredIntentAlone) {
  start_cluster(12, 4, 40);
  const auto first = start_orchestrator("first");
  const auto second = start_orchestrator("second");
  caller->run_task(set_intent(get_transport(), get_rack("r0"), {.is_cordoned = true, .is_draining = true}));
  cluster->simulator.run_for(10s);
  expect_drained("r0");
}

TEST_F(SimulatedFleet, BlockedDrainFailsWithItsCause) {
  start_cluster(3, 3, 2);
  const Status status = caller->run_task(drain_nodes(get_transport(), get_rack("r0"), {}, {}));
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("uncordoned node")) << status.error().message;
  expect_redundant_data();
}

TEST_F(SimulatedFleet, OrchestratorRestoresRedundancyOfIdleVolumesAfterNodeDies) {
  start_cluster(8, 4, 30);
  const auto orchestrator = start_orchestrator("orchestrator");
  const std::vector<NodeEntry> nodes = select_nodes(get_transport(), "", {"n1"}).value();
  const std::size_t role_count = count_roles(nodes);
  cluster->get_host("n1").crash(true);
  cluster->simulator.run_for(45s);
  EXPECT_EQ(count_roles(nodes), role_count);
  cluster->simulator.run_for(45s);
  EXPECT_EQ(count_roles(nodes), 0);
  expect_redundant_data();
}

TEST_F(SimulatedFleet, RackThatIsUnresponsiveForAMinuteCausesNoGenerationChange) {
  start_cluster(12, 4, 40);
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10s);  // Lets the volumes become idle.
  for (const NodeEntry& node : get_rack("r0")) cluster->get_host(node.name).get_process().freeze(false);
  cluster->simulator.run_for(90s);
  for (const NodeEntry& node : get_rack("r0")) {
    cluster->get_host(node.name).get_process().resume();
    cluster->simulator.run_for(2s);
  }
  cluster->simulator.run_for(30s);
  for (const auto& [id, volume] : scan().volumes) EXPECT_EQ(volume.configuration.generation, 1);
  expect_redundant_data();
}

TEST_F(SimulatedFleet, OrchestratorRepairsDeadRack) {
  start_cluster(12, 4, 40);
  const auto orchestrator = start_orchestrator("orchestrator");
  for (const NodeEntry& node : get_rack("r0")) cluster->get_host(node.name).crash(true);
  cluster->simulator.run_for(300s);
  expect_drained("r0");
}

TEST_F(SimulatedFleet, MaintenanceKeepsRolesAcrossOrchestratorRestartAndLongOutage) {
  start_cluster(6, 3, 20);
  const NodeEntry node = get_rack("r0").front();
  const NodeStatus before = scan().nodes.get_status(node.name).value();
  ASSERT_OK(caller->run_task(set_maintenance(get_transport(), {node}, true)));
  EXPECT_EQ(caller->run_task(set_maintenance(get_transport(), {get_rack("r1").front()}, true)).error().code,
            ErrorCode::busy);
  cluster->get_host(node.name).crash(true);
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(600s);
  cluster->get_host(node.name).start();
  cluster->simulator.run_for(1s);
  ASSERT_OK(caller->run_task(set_maintenance(get_transport(), {node}, false)));
  const NodeStatus after = scan().nodes.get_status(node.name).value();
  EXPECT_EQ(std::tie(after.owner_count, after.mirror_count, after.witness_count),
            std::tie(before.owner_count, before.mirror_count, before.witness_count));
  expect_redundant_data();
}

TEST_F(SimulatedFleet, RetireListsUncheckedVolumesFirstAndLetsSurvivorsContinue) {
  start_cluster(5, 5, 20);
  const auto orchestrator = start_orchestrator("orchestrator");
  EXPECT_EQ(caller->run_task(prepare_retirement(get_transport(), {"n0"}, false)).error().code, ErrorCode::wrong_state);
  // Volumes whose two copies are both on these nodes are lost by definition.
  std::erase_if(specs, [&](const VolumeSpec& spec) {
    const std::vector<std::string> copies =
        caller->run_task(inspect_volume(get_transport(), spec.properties.name)).value().get_volume().complete_copies;
    return std::ranges::max(copies) == "n1" &&
           caller->run_task(delete_volume(get_transport(), spec.properties.name, "test"));
  });
  cluster->simulator.run_for(1s);
  for (const char* name : {"n0", "n1"}) cluster->get_host(name).crash(false);
  EXPECT_EQ(caller->run_task(prepare_retirement(get_transport(), {"n0"}, false)).error().code, ErrorCode::unreachable);
  const Retirement retirement =
      caller->run_task(prepare_retirement(get_transport(), {"n0", "n1"}, false, {.are_nodes_powered_off = true}))
          .value();
  EXPECT_FALSE(retirement.volumes.front().is_cross_checked);
  EXPECT_TRUE(retirement.volumes.back().is_cross_checked);
  ASSERT_OK(caller->run_task(commit_retirement(get_transport(), retirement)));
  cluster->simulator.run_for(30s);
  expect_redundant_data();
}

TEST_F(SimulatedFleet, ReplacedMirrorKeepsItsAcknowledgedTailAfterManyGenerations) {
  for (const std::size_t update_count : {1UL, 2 * kHistoryLimit}) {
    SCOPED_TRACE(testing::Message() << update_count << " updates");
    start_cluster(5, 5, 1);
    const Configuration first = scan().volumes.begin()->second.configuration;
    SimulatedHost& mirror = cluster->get_host(first.mirror.name);
    ASSERT_FALSE(mirror.get_store().get_copy(first.volume).tail.empty());
    mirror.crash(false);
    ASSERT_OK(caller->call_node(first.owner.name, ReportUnresponsiveRequest{get_owner_target(first)}));
    cluster->simulator.run_for(1s);
    for (std::size_t index = 1; index <= update_count; ++index) {
      ASSERT_OK(caller->call_node(first.owner.name,
                                  VerbRequest{.target = {first.volume, first.owner.id, first.generation + index},
                                              .verb = Verb::update,
                                              .properties = first.properties}));
      cluster->simulator.run_for(10ms);
    }

    // The new mirror is still in its grace period, so the replaced mirror's tail becomes the write's only copy.
    cluster->get_host(first.owner.name).crash(false);
    mirror.start();
    cluster->simulator.run_for(1s);
    const Retirement retirement =
        caller
            ->run_task(prepare_retirement(get_transport(), {first.owner.name}, false, {.are_nodes_powered_off = true}))
            .value();
    ASSERT_OK(caller->run_task(commit_retirement(get_transport(), retirement)));
    const auto orchestrator = start_orchestrator("orchestrator");
    cluster->simulator.run_for(120s);
    expect_redundant_data();
  }
}

// The witness of the only volume is down and cannot be replaced, so no audit confirms the restarted owner.
class IncompleteAudit : public SimulatedFleet {
 protected:
  void SetUp() override {
    start_cluster(3, 3, 1);
    configuration = scan().volumes.begin()->second.configuration;
    orchestrator = start_orchestrator("orchestrator");
    cluster->network.set_call_observer([this](const ReceivedCall& call) {
      if (call.method == std::to_underlying(Method::scan) && call.server_name == configuration.mirror.name) {
        const ScanRequest request = decode<ScanRequest>(call.body).value();
        if (request.volumes.empty() && request.includes_archived) ++archive_scan_count;
      }
      return ReplyObserver();
    });
    cluster->get_host(configuration.witness.name).crash(false);
    restart_owner();
    cluster->simulator.run_for(1000s);
    archive_scan_count = 0;
  }

  void restart_owner() {
    cluster->get_host(configuration.owner.name).crash(false);
    cluster->get_host(configuration.owner.name).start();
  }

  bool wait_for_archive_scan(Duration timeout) {
    archive_scan_count = 0;
    return cluster->simulator.run_until([&] { return archive_scan_count > 0; }, timeout);
  }

  Configuration configuration;
  std::unique_ptr<SimulatedCaller> orchestrator;
  int archive_scan_count = 0;
};

TEST_F(IncompleteAudit, IsRepeatedEveryFiveMinutes) {
  cluster->simulator.run_for(900s);
  EXPECT_GE(archive_scan_count, 2);
  EXPECT_LE(archive_scan_count, 3);
}

TEST_F(IncompleteAudit, IsRepeatedImmediatelyAfterARestart) {
  ASSERT_TRUE(wait_for_archive_scan(400s));
  restart_owner();
  EXPECT_TRUE(wait_for_archive_scan(5s));
}

TEST_F(IncompleteAudit, CompletesImmediatelyAfterTheUnresponsiveNodeReturns) {
  ASSERT_TRUE(wait_for_archive_scan(400s));
  ASSERT_TRUE(scan().nodes.get_status(configuration.owner.name).value().may_lack_records);
  cluster->get_host(configuration.witness.name).start();
  cluster->simulator.run_for(5s);
  for (const NodeView& node : scan().nodes) EXPECT_FALSE(node.status->may_lack_records) << node.entry.name;
}

class LostVolume : public SimulatedFleet {
 protected:
  void SetUp() override {
    node_options.backfill_delay = node_options.backfill_grace;  // A new mirror stays incomplete.
    start_cluster(6, 6, 1);
    configuration = scan().volumes.begin()->second.configuration;
  }

  void retire_copies() {
    const std::vector<std::string> names{configuration.owner.name, configuration.mirror.name};
    for (const std::string& name : names) {
      if (cluster->get_host(name).is_running()) cluster->get_host(name).crash(false);
    }
    const Retirement retirement =
        caller->run_task(prepare_retirement(get_transport(), names, false, {.are_nodes_powered_off = true})).value();
    ASSERT_OK(caller->run_task(commit_retirement(get_transport(), retirement)));
    cluster->simulator.run_for(30s);
  }

  Status delete_lost_volume() { return caller->run_task(delete_volume(get_transport(), "v0", "test")); }

  void expect_deletion_frees_name_and_witness() {
    ASSERT_OK(delete_lost_volume());
    EXPECT_TRUE(list_live_volumes(scan()).empty());
    const std::vector<NodeEntry> witness = select_nodes(get_transport(), "", {configuration.witness.name}).value();
    ASSERT_OK(caller->run_task(drain_nodes(get_transport(), witness, {}, {})));
    // The records of the disk's clients are lost too, so its name is reserved.
    const Status refusal = caller->run_task(create_volume(get_transport(), make_spec("v0"), "test"));
    EXPECT_TRUE(!refusal && refusal.error().code == ErrorCode::wrong_state);
    EXPECT_EQ(caller->run_task(release_reserved_name(get_transport(), "v0")).value_or(false), true);
    ASSERT_OK(caller->run_task(create_volume(get_transport(), make_spec("v0"), "test")));
  }

  Configuration configuration;
};

TEST_F(LostVolume, IsDeletedOnlyAfterBothCopiesAreRetired) {
  for (const Member& copy : {configuration.owner, configuration.mirror}) cluster->get_host(copy.name).crash(false);
  EXPECT_FALSE(delete_lost_volume());
  const VerbRequest erase{.target = {configuration.volume, configuration.witness.id, 1}, .verb = Verb::erase};
  EXPECT_EQ(caller->call_node(configuration.witness.name, erase).error().code, ErrorCode::wrong_state);
  retire_copies();
  EXPECT_EQ(scan().volumes.begin()->second.state, VolumeState::unknown);
  expect_deletion_frees_name_and_witness();
}

TEST_F(LostVolume, IsKeptWhileAnotherNodeIsUnresponsive) {
  retire_copies();
  const auto other = std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& host) {
    return host.is_running() && host.get_name() != configuration.witness.name;
  });
  other->crash(false);
  EXPECT_EQ(delete_lost_volume().error().code, ErrorCode::unreachable);
  other->start();
  // Beside two unresponsive nodes, the restarted one could not prove that the name is free.
  cluster->get_host(configuration.mirror.name).replace_disk({});
  cluster->get_host(configuration.mirror.name).start();
  cluster->simulator.run_for(1s);
  expect_deletion_frees_name_and_witness();
}

TEST_F(LostVolume, NewMirrorWithoutTheOlderDataNeverServesAndIsDeleted) {
  cluster->simulator.run_for(1s);
  cluster->get_host(configuration.owner.name).crash(false);
  const Target mirror{configuration.volume, configuration.mirror.id, configuration.generation};
  ASSERT_OK(caller->call_node(configuration.mirror.name, ReportUnresponsiveRequest{mirror}));
  cluster->simulator.run_for(5s);
  retire_copies();
  const VolumeView volume = scan().volumes.begin()->second;
  ASSERT_EQ(volume.configuration.owner.id, configuration.witness.id);
  EXPECT_EQ(volume.state, VolumeState::degraded);
  const IoRequest read{.target = get_owner_target(volume.configuration),
                       .command = encode(block::Command(block::Read{.length = kDataSize}))};
  const Result<IoReply> reply = caller->call_node(configuration.witness.name, read);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::wrong_state);
  expect_deletion_frees_name_and_witness();
}

TEST_F(SimulatedFleet, RebalanceRefillsDrainedRack) {
  start_cluster(8, 4, 64);
  ASSERT_OK(caller->run_task(drain_nodes(get_transport(), get_rack("r0"), {}, {})));
  caller->run_task(set_intent(get_transport(), get_rack("r0"), make_drain_cancellation()));
  ASSERT_OK(caller->run_task(rebalance_fleet(get_transport(), 0, {})));
  for (const NodeView& node : scan().nodes) EXPECT_NEAR(node.status->owner_count + node.status->mirror_count, 16, 1);
  expect_redundant_data();
}

TEST_F(SimulatedFleet, MoveReportsAbortByAnotherCaller) {
  start_cluster(4, 4, 1);
  const Configuration configuration = scan().volumes.begin()->second.configuration;
  const NodeTable nodes = scan().nodes;
  const auto destination = std::ranges::find_if(
      nodes, [&](const NodeView& node) { return find_role(configuration, node.status->node.id) == Role::none; });
  ASSERT_OK(caller->call_node(configuration.owner.name, SetIntentRequest{.is_drain_paused = true}));
  const auto mover = cluster->create_caller("mover");
  const auto move = start_on(*mover, move_volume(mover->get_transport(), {"v0", destination->entry.name}));
  cluster->simulator.run_for(600s);
  ASSERT_FALSE(move.is_ready());
  ASSERT_OK(caller->run_task(send_raw_verb(get_transport(), {"abort", "v0", configuration.owner.name, 1})));
  ASSERT_TRUE(cluster->simulator.run_until([&] { return move.is_ready(); }, 10s));
  EXPECT_TRUE(move.get_value().error().message.contains("aborted"));
}

}  // namespace
}  // namespace fhv
