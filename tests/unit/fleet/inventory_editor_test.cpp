// The fleet grows and shrinks through a published inventory, on the simulator (R36, R37).

#include "fleet/inventory_editor.h"

#include "../orchestrator/simulated_fleet.h"
#include "fleet/revocations.h"
#include "node/metadata.h"
#include "orchestrator/draining_peers.h"
#include "orchestrator/node_removal.h"

namespace fhv {
namespace {

constexpr std::size_t kHostCount = 9;
constexpr std::size_t kInitialCount = 6;

NodeEntry make_entry(std::size_t index) {
  return {fmt::format("n{}", index), fmt::format("10.0.0.{}:7400", index), fmt::format("r{}", index / 3)};
}

class PublishedFleet : public SimulatedFleet {
 protected:
  void start_fleet(std::uint64_t seed) {
    editors.clear();
    caller.reset();
    cluster.reset();
    cluster = std::make_unique<SimulatedCluster>(
        SimulatedCluster::Options{.seed = seed, .node_count = kHostCount, .rack_count = kHostCount});
    std::vector<NodeEntry> nodes;
    nodes.reserve(kInitialCount);
    for (std::size_t index = 0; index < kInitialCount; ++index) nodes.push_back(make_entry(index));
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_inventory(host.get_name(), nodes);
    for (const char* name : {"operator", "editor0", "editor1"}) cluster->network.set_inventory(name, nodes);
    for (std::size_t index = 0; index < kInitialCount; ++index) cluster->hosts[index].start();
    cluster->simulator.run_for(1s);
    caller = cluster->create_caller("operator");
    for (const char* name : {"editor0", "editor1"}) editors.push_back(cluster->create_caller(name));
    ASSERT_TRUE(caller->run_task(publish_inventory(get_transport(), [&](const PublishedInventory&) { return nodes; })));
  }
  void TearDown() override { editors.clear(); }

  static InventoryChange make_addition(NodeEntry node) {
    return [node](const PublishedInventory& base) {
      std::vector<NodeEntry> nodes = base.nodes;
      nodes.push_back(node);
      return nodes;
    };
  }
  static InventoryChange make_removal(std::string name) {
    return [name](const PublishedInventory& base) {
      std::vector<NodeEntry> nodes = base.nodes;
      std::erase_if(nodes, [&](const NodeEntry& node) { return node.name == name; });
      return nodes;
    };
  }
  Result<PublishedInventory> publish_change(InventoryChange change, bool is_forced = false) {
    return caller->run_task(publish_inventory(get_transport(), std::move(change), is_forced));
  }
  FleetStateReply read_state(const std::string& name) {
    return caller->call_node(name, SyncFleetStateRequest{0, "none"}).value();
  }

  // Adds nodes that never run, each once, and records the results.
  Task<> run_editor(Transport& transport) {
    while (true) {
      const NodeEntry node = make_entry(next_index++);
      const Result<PublishedInventory> published = co_await publish_inventory(transport, make_addition(node));
      if (published || !is_outcome_unknown(published.error().code)) outcomes[node.name] = published.has_value();
      co_await sleep_for(draw_jitter(1s));
    }
  }

  // Fails if two nodes have ever stored different inventories under one version.
  void compare_versions() {
    for (SimulatedHost& host : cluster->hosts) {
      const std::optional<Bytes> stored = host.is_running() ? host.get_store().find_metadata("fleet") : std::nullopt;
      if (!stored) continue;
      const PublishedInventory inventory = decode<FleetRecord>(*stored).value().inventory;
      ASSERT_EQ(edits_by_version.try_emplace(inventory.version, inventory.edit_ids).first->second, inventory.edit_ids);
    }
  }

  void inject_fault(bool& has_lost_disk) {
    Simulator& simulator = cluster->simulator;
    SimulatedHost& host = cluster->hosts[simulator.draw_below(kInitialCount)];
    const std::size_t editor_index = simulator.draw_below(editors.size());
    const std::string editor_name = fmt::format("editor{}", editor_index);
    const auto link =
        simulator.draw_chance(0.5) ? std::pair(editor_name, host.get_name()) : std::pair(host.get_name(), editor_name);
    if (simulator.draw_chance(0.3)) {
      editors[editor_index].reset();
      editors[editor_index] = cluster->create_caller(editor_name);
      editors[editor_index]->spawn(run_editor(editors[editor_index]->get_transport()));
    } else if (blocked_links.erase(link) > 0) {
      cluster->network.unblock_link(link.first, link.second);
    } else if (blocked_links.size() < 4 && simulator.draw_chance(0.5)) {
      blocked_links.insert(link);
      cluster->network.block_link(link.first, link.second);
    } else {
      host.crash(simulator.draw_chance(0.5));
      if (simulator.draw_chance(0.1) && !std::exchange(has_lost_disk, true)) host.replace_disk({});
      host.start();
    }
  }

  std::vector<std::unique_ptr<SimulatedCaller>> editors;
  std::size_t next_index = kHostCount;
  std::map<std::string, bool> outcomes;  // By node name: whether its addition has succeeded or was refused.
  std::map<std::uint64_t, std::vector<InventoryEditId>> edits_by_version;
  std::set<std::pair<std::string, std::string>> blocked_links;
};

TEST_F(PublishedFleet, ConcurrentEditorsLoseNoChangeThroughFaults) {
  std::size_t success_count = 0;
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    start_fleet(seed);
    next_index = kHostCount;
    outcomes.clear();
    edits_by_version.clear();
    for (const auto& editor : editors) editor->spawn(run_editor(editor->get_transport()));
    bool has_lost_disk = false;
    for (int step = 0; step < 120; ++step) {
      // Most faults follow the previous one within a ballot, which a restarted editor begins at once.
      cluster->simulator.run_for(
          cluster->simulator.draw_duration(step % 6 == 0 ? 500ms : 100us, step % 6 == 0 ? 4s : 3ms));
      compare_versions();
      inject_fault(has_lost_disk);
    }
    editors.clear();
    for (const auto& [from, to] : std::exchange(blocked_links, {})) cluster->network.unblock_link(from, to);
    cluster->simulator.run_for(5s);
    const Result<PublishedInventory> last = publish_change(make_removal("none"));
    ASSERT_TRUE(last) << last.error().message;
    compare_versions();
    for (const auto& [name, has_succeeded] : outcomes) {
      EXPECT_EQ(std::ranges::count(last->nodes, name, &NodeEntry::name), has_succeeded ? 1 : 0) << name;
      success_count += has_succeeded ? 1 : 0;
    }
  }
  EXPECT_GT(success_count, 100U);
}

// Its editor has stopped before any node learned that it was chosen.
TEST_F(PublishedFleet, ChosenEditOutlastsItsEditorAndALostDisk) {
  start_fleet(1);
  const InventoryEdit chosen{InventoryEditId{1}, {make_entry(kHostCount)}, {}, {make_entry(kHostCount).name}};
  for (const char* name : {"n0", "n1", "n2", "n3"})
    ASSERT_TRUE(caller->call_node(name, VoteOnInventoryRequest{2, 1, chosen}).value().is_granted);
  for (const char* name : {"n0", "n1", "n2", "n3"}) cluster->get_host(name).crash(true);
  cluster->get_host("n2").replace_disk({});
  for (const char* name : {"n2", "n3"}) cluster->get_host(name).start();
  cluster->simulator.run_for(5s);
  const Result<PublishedInventory> published = publish_change(make_addition(make_entry(kHostCount + 1)));
  ASSERT_TRUE(published) << published.error().message;
  EXPECT_EQ(published->version, 3U);
  EXPECT_EQ(published->edit_ids.at(1), chosen.id);
  EXPECT_EQ(published->nodes.size(), kInitialCount + 2);
}

class InterruptedRemoval : public PublishedFleet {
 protected:
  void accept_removal(const std::vector<std::string>& voter_names) {
    const std::uint64_t version = read_state("n0").inventory_version + 1;
    for (const char* name : {"n0", "n1", "n2", "n3"})
      ASSERT_TRUE(caller->call_node(name, VoteOnInventoryRequest{version, 1}).value().is_granted);
    const InventoryEdit removal{InventoryEditId{1}, {}, {"n5"}, {}};
    for (const std::string& name : voter_names)
      ASSERT_TRUE(caller->call_node(name, VoteOnInventoryRequest{version, 1, removal}).value().is_granted);
  }
  NodeTable query_fleet() { return caller->run_task(query_nodes(get_transport(), get_transport().list_nodes())); }
  Status end_drain() { return caller->run_task(remove_draining_peers(get_transport(), query_fleet(), {"n5"})); }
  Result<PublishedInventory> remove_node(InventoryChange change) {
    return caller->run_task(publish_removal(get_transport(), "n5", std::move(change)));
  }
  bool is_listed_after_next_edit() {
    return std::ranges::count(publish_change(make_removal("none")).value().nodes, "n5", &NodeEntry::name) > 0;
  }
};

TEST_F(InterruptedRemoval, IsCompletedBeforeItsNodeReturnsToService) {
  start_fleet(1);
  accept_removal({"n0", "n1", "n2", "n3"});
  EXPECT_FALSE(end_drain());
  EXPECT_FALSE(is_listed_after_next_edit());
}

TEST_F(InterruptedRemoval, ThatOnlyAStoppedVoterHasAcceptedIsNotRevived) {
  start_fleet(1);
  accept_removal({"n0"});
  cluster->get_host("n0").crash(true);
  ASSERT_TRUE(end_drain());
  EXPECT_EQ(read_state("n1").inventory_version, 2U);
  cluster->get_host("n1").crash(true);
  cluster->get_host("n0").start();
  cluster->simulator.run_for(5s);
  EXPECT_TRUE(is_listed_after_next_edit());
}

TEST_F(InterruptedRemoval, KeepsItsNodeOutOfServiceWithoutAQuorum) {
  start_fleet(1);
  accept_removal({"n0"});
  for (const char* name : {"n0", "n1", "n2"}) cluster->get_host(name).crash(true);
  const Status status = end_drain();
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::unreachable);
}

TEST_F(InterruptedRemoval, ThatLackedAQuorumFromItsStartBlocksNothing) {
  start_fleet(1);
  for (const char* name : {"n0", "n1", "n2"}) cluster->get_host(name).crash(true);
  ASSERT_FALSE(publish_change(make_removal("n5")));
  EXPECT_TRUE(end_drain());
}

TEST_F(InterruptedRemoval, LeavesAnUndrainedNodeCordoned) {
  for (const bool is_running : {true, false}) {
    SCOPED_TRACE(is_running);
    start_fleet(1);
    if (!is_running) cluster->get_host("n5").crash(true);
    const Result<PublishedInventory> published =
        remove_node([](const PublishedInventory&) -> Result<std::vector<NodeEntry>> {
          return make_error(ErrorCode::io_error, "stop");
        });
    ASSERT_FALSE(published);
    EXPECT_EQ(published.error().message, "node 'n5' stays cordoned until 'fhv node uncordon': stop");
    if (!is_running) cluster->get_host("n5").start();
    cluster->simulator.run_for(5s);
    EXPECT_TRUE(query_fleet().get_status("n5").value().intent.is_cordoned);
  }
}

TEST_F(InterruptedRemoval, ThatHasPassedItsCheckIsVoidedByTheEndOfAnUncordon) {
  start_fleet(1);
  std::optional<Result<PublishedInventory>> removal;
  int check_count = 0;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const ProposalCheck check = [&]() -> Task<Status> {
    if (++check_count > 1) co_return make_error(ErrorCode::wrong_state, "n5 is in service");
    co_await sleep_for(5s);
    co_return Status();
  };
  editors[0]->spawn([](Task<Result<PublishedInventory>> task, auto& result) -> Task<> {
    result = co_await task;
  }(publish_inventory(editors[0]->get_transport(), make_removal("n5"), false, check), removal));
  cluster->simulator.run_for(1s);
  ASSERT_EQ(check_count, 1);
  ASSERT_TRUE(caller->run_task(confirm_return_to_service(get_transport(), {"n5"})));
  cluster->simulator.run_for(10s);
  EXPECT_FALSE(removal.value());
  EXPECT_TRUE(is_listed_after_next_edit());
}

TEST_F(InterruptedRemoval, ThatAnotherProcessHasCompletedFailsAnUncordon) {
  start_fleet(1);
  ASSERT_TRUE(end_drain());
  ASSERT_TRUE(editors[0]->run_task(publish_inventory(editors[0]->get_transport(), make_removal("n5"))));
  EXPECT_FALSE(caller->run_task(confirm_return_to_service(get_transport(), {"n5"})));
}

TEST_F(InterruptedRemoval, CompletedOneLeavesNoDrainForTheNextNodeOfThatName) {
  start_fleet(1);
  cluster->get_host("n5").crash(true);
  ASSERT_TRUE(remove_node(make_removal("n5")));
  ASSERT_TRUE(publish_change(make_addition(make_entry(5))));
  cluster->get_host("n5").replace_disk({});
  cluster->get_host("n5").start();
  cluster->simulator.run_for(5s);
  const NodeTable nodes = query_fleet();
  EXPECT_FALSE(nodes.get_status("n5").value().intent.is_cordoned);
  EXPECT_FALSE(nodes.find_node("n5")->has_peer_drain);
}

TEST_F(PublishedFleet, RackIsAddedAndAnotherRemovedWithItsVolumes) {
  start_fleet(1);
  for (int index = 0; index < 12; ++index) specs.push_back(make_spec(fmt::format("v{}", index)));
  for (const Status& status : caller->run_task(create_volumes(get_transport(), specs, "test"))) ASSERT_TRUE(status);
  ASSERT_EQ(caller->run_task(access_volumes(true)), specs.size());
  cluster->get_host("n3").crash(true);
  for (std::size_t index = kInitialCount; index < kHostCount; ++index) {
    ASSERT_TRUE(publish_change(make_addition(make_entry(index))));
    cluster->hosts[index].start();
  }
  cluster->get_host("n3").start();
  cluster->simulator.run_for(30s);
  const Status drained =
      caller->run_task(drain_nodes(get_transport(), get_rack("r0"), std::nullopt, [](const Progress&) {}, true));
  ASSERT_TRUE(drained) << drained.error().message;
  for (const char* name : {"n0", "n1", "n2"}) {
    ASSERT_TRUE(publish_change(make_removal(name)));
    cluster->get_host(name).crash(true);
  }
  for (std::size_t index = 3; index < kHostCount; ++index)
    EXPECT_EQ(cluster->hosts[index].get_transport().list_nodes(), get_transport().list_nodes());
  EXPECT_EQ(get_transport().list_nodes().size(), 6U);
  expect_redundant_data();
}

TEST_F(PublishedFleet, MinorityPublishesNothingUnlessForced) {
  start_fleet(1);
  for (const char* name : {"n3", "n4", "n5"}) cluster->get_host(name).crash(true);
  EXPECT_EQ(publish_change(make_removal("n5")).error().code, ErrorCode::unreachable);
  EXPECT_EQ(read_state("n0").inventory_version, 1U);
  ASSERT_TRUE(publish_change(make_removal("n5"), /*is_forced=*/true));
  EXPECT_EQ(publish_change(make_removal("n4")).value().version, 3U);
}

// While the editor waits for n0, three nodes that have failed its query start and become voters.
TEST_F(PublishedFleet, EditorAsksNewVotersAgain) {
  start_fleet(1);
  for (std::size_t index = kInitialCount; index < kHostCount; ++index)
    ASSERT_TRUE(publish_change(make_addition(make_entry(index))));
  cluster->network.set_inventory("editor0", get_transport().list_nodes());
  cluster->network.block_link("editor0", "n0");
  const Future<Result<PublishedInventory>> published;
  editors[0]->spawn([](Task<Result<PublishedInventory>> task, Future<Result<PublishedInventory>> result) -> Task<> {
    result.set_value(co_await task);
  }(publish_inventory(editors[0]->get_transport(), make_removal("none")), published));
  cluster->simulator.run_for(500ms);
  for (std::size_t index = kInitialCount; index < kHostCount; ++index) cluster->hosts[index].start();
  cluster->simulator.run_for(1s);
  ASSERT_TRUE(publish_change(make_removal("none")).value().non_voters.empty());
  ASSERT_FALSE(published.is_ready());
  cluster->simulator.run_for(30s);
  ASSERT_TRUE(published.is_ready());
  ASSERT_TRUE(published.get_value()) << published.get_value().error().message;
  EXPECT_EQ(published.get_value()->non_voters, std::vector<std::string>{"n0"});
}

TEST_F(PublishedFleet, RevocationsOfBothSidesOfAPartitionReachEveryNode) {
  start_fleet(1);
  for (std::size_t index = 1; index < kInitialCount; ++index)
    cluster->network.block_link("editor0", make_entry(index).name);
  EXPECT_EQ(editors[0]->run_task(spread_revocations(editors[0]->get_transport(), {{"first"}, {}}))->stored_count, 1U);
  ASSERT_TRUE(caller->call_node("n5", SyncFleetStateRequest{.revocations = {{"second"}, {"token"}}}));
  editors.clear();
  cluster->simulator.run_for(2min);
  for (std::size_t index = 0; index < kInitialCount; ++index) {
    const Revocations stored = read_state(make_entry(index).name).revocations.value();
    EXPECT_EQ(stored.credential_names, (std::vector<std::string>{"first", "second"}));
    EXPECT_EQ(stored.token_names, std::vector<std::string>{"token"});
  }
}

TEST(InventoryQuorum, AnyTwoShareTwoVotersAndTwoRacksOfThreeSuffice) {
  for (std::size_t count = 2; count <= 8000; ++count) {
    EXPECT_GE(2 * get_inventory_quorum(count), count + 2) << count;
    if (count >= 6 && count % 3 == 0) EXPECT_LE(get_inventory_quorum(count), count / 3 * 2) << count;
  }
}

}  // namespace
}  // namespace fhv
