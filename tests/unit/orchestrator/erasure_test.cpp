// A drain succeeds only if its nodes can be erased.

#include "../fleet/stale_inventory_fixture.h"
#include "fleet/move.h"
#include "fleet/name_index_builder.h"
#include "orchestrator/drain_confirmations.h"
#include "orchestrator/drain_control.h"
#include "support/function_filter.h"

namespace fhv {
namespace {

class Erasure : public StaleInventoryFixture {
 protected:
  std::vector<NodeEntry> get_entries(const std::vector<Member>& nodes) {
    std::vector<NodeEntry> entries = get_transport().list_nodes();
    std::erase_if(entries,
                  [&](const NodeEntry& entry) { return std::ranges::count(nodes, entry.name, &Member::name) == 0; });
    return entries;
  }

  // Returns the error message, or an empty string.
  std::string run_drain(const std::vector<Member>& nodes) {
    const Status status = caller->run_task(drain_nodes(get_transport(), get_entries(nodes), {}, {}));
    return status ? "" : status.error().message;
  }

  DrainState get_drain_state(const std::vector<Member>& nodes) {
    return caller->run_task(inspect_drain(get_transport(), get_entries(nodes))).value().state;
  }

  void store_drain_intent(const std::vector<Member>& nodes) {
    caller->run_task(set_intent(get_transport(), get_entries(nodes), {.is_cordoned = true, .is_draining = true}));
  }

  // Returns the last members of v0. Its first owner keeps a residual record, and all records are archived.
  std::vector<Member> move_and_delete_volume() {
    EXPECT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", list_other_nodes().front().name})));
    configuration = scan().volumes.begin()->second.configuration;
    cluster->simulator.run_for(10s);
    EXPECT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
    cluster->simulator.run_for(30min);
    return list_members();
  }

  void expect_deletion_survives(const std::vector<Member>& erased_nodes) {
    stop_nodes(erased_nodes);
    for (const Member& node : erased_nodes) restart_with_disk(node, {});
    EXPECT_TRUE(list_live_volumes(caller->run_task(scan_fleet(get_transport(), {.includes_archived = true}))).empty());
    EXPECT_TRUE(create_first_volume());
  }

  bool seed_owner_copy(const Member& destination, MovePlan plan = {}) {
    plan.id = MoveId{1};
    plan.source = configuration.owner.id;
    plan.source_name = configuration.owner.name;
    plan.destination_name = destination.name;
    const SeedRequest request{
        {configuration.volume, destination.id, configuration.generation}, plan, configuration.owner};
    return caller->call_node(destination.name, request).has_value();
  }

  // The owner's disk then has the only readable copy of the first sector.
  void damage_mirror_and_stop_owner() {
    cluster->simulator.run_for(10s);  // Lets the mirror apply its log.
    cluster->get_host(configuration.mirror.name)
        .get_store()
        .inject_corruption(configuration.volume, {Address::Space::extents});
    stop_node(configuration.owner);
  }
};

#define EXPECT_CONTAINS(expression, part)                                                                    \
  EXPECT_PRED2([](const std::string& text, const std::string& expected) { return text.contains(expected); }, \
               expression, part)

TEST_F(Erasure, DrainOfAHostIsRefusedIfAnotherInventoryHasAFurtherNodeThere) {
  const Member drained = configuration.owner;
  std::vector<NodeEntry> entries = cluster->network.get_inventory();
  std::ranges::find(entries, configuration.mirror.name, &NodeEntry::name)->host =
      get_host_name(get_entries({drained}).front());
  cluster->network.set_inventory(list_other_nodes().front().name, entries);
  EXPECT_CONTAINS(run_drain({drained}), fmt::format("its node '{}'", configuration.mirror.name));
  omit_from_inventory("operator", {configuration.mirror});
  EXPECT_CONTAINS(run_drain({drained}), fmt::format("its node '{}'", configuration.mirror.name));
  EXPECT_FALSE(scan().nodes.get_status(drained.name)->intent.is_cordoned);
  EXPECT_EQ(run_drain({configuration.witness}), "");
}

TEST_F(Erasure, DrainOfADeadRackFailsIfAnEditHasPutAllMembersThere) {
  auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10s);
  orchestrator.reset();
  std::vector<NodeEntry> entries = cluster->network.get_inventory();
  for (const Member& member : list_members()) std::ranges::find(entries, member.name, &NodeEntry::name)->rack = "new";
  for (const NodeEntry& entry : entries) cluster->network.set_inventory(entry.name, entries);
  cluster->network.set_inventory("operator", entries);
  stop_nodes(list_members());
  EXPECT_CONTAINS(run_drain(list_members()), "'v0'");
  EXPECT_EQ(get_drain_state(list_members()), DrainState::blocked);
}

TEST_F(Erasure, DrainOfBothDeadCopiesFailsIfTheDeadWitnessIsUnlisted) {
  omit_from_inventory("operator", {configuration.witness});
  stop_nodes(list_members());
  EXPECT_CONTAINS(run_drain({configuration.owner, configuration.mirror}), "'v0'");
}

TEST_F(Erasure, DrainOfADeadNodeSucceedsBesideOtherDeadHosts) {
  const std::vector<Member> others = list_other_nodes();
  stop_nodes({configuration.owner, others[0], others[1], others[2]});
  EXPECT_EQ(run_drain({configuration.owner}), "");
  EXPECT_EQ(get_drain_state({configuration.owner}), DrainState::drained);
  expect_redundant_data();
}

TEST_F(Erasure, DrainWaitsForAnIncomingMoveThatOnlyItsDestinationReports) {
  const Member destination = list_other_nodes().front();
  ASSERT_TRUE(seed_owner_copy(destination));
  cluster->simulator.run_for(1s);
  const auto set_links_blocked = [&](bool is_blocked) {
    for (const Member& member : list_members()) {
      for (const auto& [from, to] : {std::pair(member.name, destination.name), {destination.name, member.name}})
        is_blocked ? cluster->network.block_link(from, to) : cluster->network.unblock_link(from, to);
    }
  };
  set_links_blocked(true);
  EXPECT_CONTAINS(run_drain({destination}), "1 incoming moves");
  EXPECT_EQ(get_drain_state({destination}), DrainState::draining);
  set_links_blocked(false);
  EXPECT_EQ(run_drain({destination}), "");
  EXPECT_EQ(scan().nodes.get_status(destination.name)->incoming_move_count, 0);
}

TEST_F(Erasure, DrainFailsUntilTheFormerCopyHasSuppliedALostSector) {
  damage_mirror_and_stop_owner();
  EXPECT_CONTAINS(run_drain({configuration.owner}), "LOST on both copies");
  // A later generation no longer lists the node as a backfill source.
  EXPECT_EQ(run_drain({scan().volumes.begin()->second.configuration.witness}), "");
  ASSERT_TRUE(scan().volumes.begin()->second.configuration.backfill_sources.empty());
  EXPECT_CONTAINS(run_drain({configuration.owner}), "LOST on both copies");
  EXPECT_EQ(get_drain_state({configuration.owner}), DrainState::blocked);

  cluster->get_host(configuration.owner.name).start();
  cluster->simulator.run_for(5ms);
  EXPECT_EQ(run_drain({configuration.owner}), "");
  stop_node(configuration.owner);
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(Erasure, LostSectorBlocksNoDrainOfARetiredOrUnrelatedNode) {
  const Member former_copy = configuration.owner;
  damage_mirror_and_stop_owner();
  EXPECT_CONTAINS(run_drain({former_copy}), "fhv node retire " + former_copy.name);
  retire_members({former_copy}, {.are_nodes_powered_off = true});
  EXPECT_EQ(run_drain({former_copy}), "");
  configuration = scan().volumes.begin()->second.configuration;
  const Member unrelated = list_other_nodes().front();
  stop_node(unrelated);
  EXPECT_EQ(run_drain({unrelated}), "");
}

TEST_F(Erasure, PlainRetirementKeepsTheFormerCopyOfALostSector) {
  const std::string name = configuration.owner.name;
  damage_mirror_and_stop_owner();
  EXPECT_CONTAINS(run_drain({configuration.owner}), "LOST on both copies");
  const Result<Retirement> retirement = caller->run_task(prepare_retirement(get_transport(), {name}, false));
  ASSERT_FALSE(retirement);
  EXPECT_CONTAINS(retirement.error().message, "--powered-off");
  cluster->get_host(name).start();
  cluster->simulator.run_for(1min);
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(Erasure, ReplacementOfARetiredNodeIsNotTakenAsErased) {
  const Member replaced = list_other_nodes().front();
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  retire_members({replaced}, {.are_nodes_powered_off = true});
  // Most nodes never hear from the replacement.
  for (const Member& node : list_other_nodes()) {
    cluster->network.block_link(node.name, replaced.name);
    cluster->network.block_link(replaced.name, node.name);
  }
  caller->run_task(set_intent(get_transport(), get_entries(list_other_nodes()), {.is_cordoned = true}));
  restart_with_disk(replaced, {});
  specs.front().owner_name = replaced.name;
  ASSERT_TRUE(create_first_volume());
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  caller->run_task(set_intent(get_transport(), get_transport().list_nodes(), {.is_cordoned = false}));
  configuration = caller->run_task(find_volume(get_transport(), "v0")).value().get_configuration();
  damage_mirror_and_stop_owner();

  EXPECT_CONTAINS(run_drain({replaced}), "LOST on both copies");

  retire_members({replaced}, {.are_nodes_powered_off = true});
  EXPECT_EQ(run_drain({replaced}), "");
}

TEST_F(Erasure, DrainFailsForAFormerCopyThatWasTrimmedFromTheMiddleOfTheHistory) {
  // The history keeps generations 1 and 2 for the mirror, so the former copy must appear after those.
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.size_bytes = kGiB + kMiB}, "test")));
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), {"v0", list_other_nodes().front().name})));
  configuration = scan().volumes.begin()->second.configuration;
  damage_mirror_and_stop_owner();
  EXPECT_CONTAINS(run_drain({configuration.owner}), "LOST on both copies");
  for (std::size_t index = 0; index < kHistoryLimit; ++index)
    ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.size_bytes = (2 + index) * kGiB}, "test")));

  EXPECT_CONTAINS(run_drain({configuration.owner}), "LOST on both copies");
}

TEST_F(Erasure, RetiredMajorityOfTheRegistrarsCanBeDrained) {
  const NodeTable nodes = scan().nodes;
  std::vector<Member> registrars = caller->run_task(fetch_roster(get_transport(), nodes)).registrars;
  std::erase_if(registrars, [&](const Member& node) { return find_role(configuration, node.id) != Role::none; });
  retire_members(registrars, {.are_nodes_powered_off = true});
  EXPECT_EQ(run_drain(registrars), "");
  expect_redundant_data();
}

TEST_F(Erasure, AbortedIncomingMoveEndsAfterAllOfItsMembersWereErased) {
  const Member destination = list_other_nodes().front();
  ASSERT_TRUE(seed_owner_copy(destination));
  stop_node(destination);
  ASSERT_EQ(run_drain(list_members()), "");
  for (const Member& member : list_members()) restart_with_disk(member, {});
  cluster->simulator.run_for(6min);
  start_node(destination);
  ASSERT_EQ(scan().nodes.get_status(destination.name)->incoming_move_count, 1);

  cluster->simulator.run_for(20s);

  EXPECT_EQ(scan().nodes.get_status(destination.name)->incoming_move_count, 0);
  EXPECT_EQ(run_drain({destination}), "");
}

TEST_F(Erasure, DrainReplacesADestinationThatStaysInMaintenance) {
  const Member destination = list_other_nodes().front();
  const auto set_paused = [&](bool is_paused) {
    const SetIntentRequest request{.is_cordoned = true, .is_draining = true, .is_drain_paused = is_paused};
    return caller->call_node(configuration.owner.name, request).has_value();
  };
  ASSERT_TRUE(set_paused(true));
  ASSERT_TRUE(seed_owner_copy(destination, {.hands_off_when_ready = true, .initiator = std::string(kDrainInitiator)}));
  ASSERT_TRUE(caller->call_node(destination.name, SetIntentRequest{.is_in_maintenance = true}));
  ASSERT_TRUE(set_paused(false));
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10s);
  ASSERT_EQ(scan().nodes.get_status(destination.name)->incoming_move_count, 1);

  cluster->simulator.run_for(16min);

  EXPECT_EQ(get_drain_state({configuration.owner}), DrainState::drained);
}

Task<bool> is_confirmed_after_damage(Transport& transport, FleetView view, std::set<std::string> names) {
  DrainConfirmations confirmations(transport);
  for (int attempt = 0; attempt < 60 && !confirmations.get_result(view, {names}); ++attempt) co_await sleep_for(1s);
  EXPECT_TRUE(confirmations.get_result(view, {names}));
  view.volumes.begin()->second.damage = "a lost sector";
  co_return confirmations.get_result(view, {names}).has_value();
}

TEST_F(Erasure, ConfirmationOfADrainEndsWithTheReportOfALostSector) {
  stop_node(configuration.owner);
  ASSERT_EQ(run_drain({configuration.owner}), "");
  EXPECT_FALSE(caller->run_task(is_confirmed_after_damage(get_transport(), scan(), {configuration.owner.name})));
}

TEST_F(Erasure, DrainsCopyArchivedDeletionRecordsToNodesThatAreNotDrained) {
  const std::vector<Member> members = move_and_delete_volume();
  for (const Member& member : members) EXPECT_EQ(run_drain({member}), "");
  expect_deletion_survives(members);
}

TEST_F(Erasure, OrchestratorCopiesTheDeletionRecordsOfADrainThatItAdopts) {
  const auto orchestrator = start_orchestrator("orchestrator");
  const std::vector<Member> members = move_and_delete_volume();
  store_drain_intent(members);
  EXPECT_EQ(get_drain_state(members), DrainState::draining);
  cluster->simulator.run_for(10s);
  EXPECT_EQ(get_drain_state(members), DrainState::drained);
  expect_deletion_survives(members);
}

TEST_F(Erasure, SeparateDrainsLeaveAMajorityOfTheRegistrars) {
  std::vector<Member> nodes = list_other_nodes();
  nodes.resize(7);
  for (const Member& node : nodes) EXPECT_EQ(run_drain({node}), "");
  stop_nodes(nodes);
  EXPECT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("later"), "test")));
}

TEST_F(Erasure, SeparateDrainsLeaveAMajorityOfTheRegistrarsOutsideEachRack) {
  std::vector<Member> nodes = list_other_nodes();
  nodes.resize(6);
  for (const Member& node : std::span(nodes).first(5)) {
    EXPECT_EQ(run_drain({node}), "");
    stop_node(node);
  }
  stop_node(nodes.back());
  const auto created = caller->run_task(create_volume(get_transport(), make_spec("later"), "test"));
  EXPECT_TRUE(created) << created.error().message;
}

// Five nodes in one rack, all of which are registrars.
class SmallFleetErasure : public Erasure {
 protected:
  void SetUp() override {
    start_cluster(5, 1, 1);
    configuration = scan().volumes.begin()->second.configuration;
    cluster->simulator.run_for(10s);
  }
};

TEST_F(SmallFleetErasure, DrainLeavesRegistrarsThatTolerateARestartAndAFailure) {
  const std::vector<Member> others = list_other_nodes();
  stop_node(others[0]);
  EXPECT_EQ(run_drain({others[0]}), "");
  stop_node(configuration.witness);
  start_node(configuration.witness);
  cluster->simulator.run_for(10s);
  stop_node(others[1]);
  const auto created = caller->run_task(create_volume(get_transport(), make_spec("later"), "test"));
  EXPECT_TRUE(created) << created.error().message;
  EXPECT_EQ(run_drain({others[1]}), "");
}

TEST_F(SmallFleetErasure, NodeIsARegistrarAgainAfterItsDrainIsCancelled) {
  const std::vector<Member> others = list_other_nodes();
  EXPECT_EQ(run_drain({others[0]}), "");
  EXPECT_TRUE(caller->run_task(cancel_existing_drain(get_transport(), get_entries({others[0]}), "a node")));
  stop_nodes({others[1], configuration.witness});
  const auto created = caller->run_task(create_volume(get_transport(), make_spec("later"), "test"));
  EXPECT_TRUE(created) << created.error().message;
}

TEST_F(Erasure, NodesAreNotDrainedWhileTheyAreAMajorityOfTheRegistrars) {
  std::vector<Member> nodes = list_other_nodes();
  nodes.resize(7);
  store_drain_intent(nodes);
  EXPECT_EQ(get_drain_state(nodes), DrainState::draining);
  const auto orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10s);
  EXPECT_EQ(get_drain_state(nodes), DrainState::drained);
}

TEST_F(Erasure, DrainCordonsNodesThatOnlyPeersReach) {
  const std::vector<Member> drained = {list_other_nodes()[0], list_other_nodes()[1]};
  for (const Member& node : drained) cluster->network.block_link("operator", node.name);
  EXPECT_NE(get_drain_state(drained), DrainState::drained);
  EXPECT_EQ(run_drain(drained), "");
  EXPECT_EQ(get_drain_state(drained), DrainState::drained);
  const auto observer = cluster->create_caller("observer");
  for (const Member& node : drained) EXPECT_TRUE(observer->call_node(node.name, GetNodeRequest{})->intent.is_cordoned);
}

TEST_F(Erasure, DrainFailsWhileANodeAnswersScansWithoutItsCordon) {
  FunctionFilter filter;
  filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::set_intent); };
  cluster->network.set_call_filter(&filter);
  EXPECT_CONTAINS(run_drain({list_other_nodes().front()}), "has not stored its cordon");
  cluster->network.set_call_filter(nullptr);
}

}  // namespace
}  // namespace fhv
