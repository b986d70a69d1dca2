// A retirement takes no unlisted, unresponsive or uninformed node as evidence (R21).

#include "fleet/move.h"
#include "fleet/name_index_builder.h"
#include "fleet/names.h"
#include "ownership/successor.h"
#include "protocol/peer_messages.h"
#include "stale_inventory_fixture.h"
#include "support/function_filter.h"

namespace fhv {
namespace {

const RetirementAssertions kAllAssertions{
    .are_nodes_powered_off = true, .is_inventory_current = true, .are_volumes_undeleted = true};
const RetirementAssertions kPoweredOff{.are_nodes_powered_off = true};

// The fleet starts with n0 to n2, the members of v0 and the registrars. The other nodes are added by grow_fleet.
class RetirementEvidence : public StaleInventoryFixture {
 protected:
  void SetUp() override {
    cluster = std::make_unique<SimulatedCluster>(
        SimulatedCluster::Options{.node_count = 9, .rack_count = 3, .node = node_options});
    caller = cluster->create_caller("operator");
    grow_fleet(3);
    specs.push_back(make_spec("v0"));
    specs.front().owner_name = "n0";
    specs.front().mirror_name = "n1";
    ASSERT_TRUE(create_first_volume());
    ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
    configuration = scan().volumes.begin()->second.configuration;
  }

  void limit_inventory(const std::string& process_name, std::size_t node_count) {
    std::vector<NodeEntry> entries = cluster->network.get_inventory();
    entries.resize(node_count);
    cluster->network.set_inventory(process_name, std::move(entries));
  }

  void grow_fleet(std::size_t node_count) {
    for (const SimulatedHost& host : cluster->hosts) limit_inventory(host.get_name(), node_count);
    limit_inventory("operator", node_count);
    for (; started_count_ < node_count; ++started_count_) start_node({.name = fmt::format("n{}", started_count_)});
  }

  void extend_name_index() { ASSERT_TRUE(caller->run_task(update_name_index(get_transport(), scan().nodes))); }

  // Leaves the running nodes as a builder does that is killed after its first step.
  void interrupt_rebuild() {
    const NodeTable nodes = scan().nodes;
    const RebuildNamesRequest request{.roster = {nodes.get_name_index_status().promise + 1}};
    for (const NodeView& node : nodes) {
      if (node.status) EXPECT_TRUE(caller->call_node(node.entry.name, request));
    }
  }

  Result<Retirement> retire_nodes(std::vector<std::string> names, RetirementAssertions assertions = {}) {
    Result<Retirement> retirement = caller->run_task(prepare_retirement(get_transport(), names, false, assertions));
    if (!retirement) return retirement;
    const Status status = caller->run_task(commit_retirement(get_transport(), *retirement));
    return status ? retirement : std::unexpected(status.error());
  }

  void expect_refusal(std::vector<std::string> names, RetirementAssertions assertions, std::string_view text) {
    const Result<Retirement> retirement = retire_nodes(std::move(names), std::move(assertions));
    ASSERT_FALSE(retirement);
    EXPECT_TRUE(retirement.error().message.contains(text)) << retirement.error().message;
  }

  // Moves v0 to n3 to n5, waits until they no longer announce that, and adds n6 to n8.
  void replace_members() {
    grow_fleet(6);
    const std::vector<NodeEntry> entries = select_nodes(get_transport(), "", {"n0", "n1", "n2"}).value();
    const Status drained = caller->run_task(drain_nodes(get_transport(), entries, {}, {}, true));
    ASSERT_TRUE(drained) << drained.error().message;
    cluster->simulator.run_for(6min);
    grow_fleet(9);
  }

  // n0 returns with generation 1, whose other members are gone.
  void leave_outdated_owner() {
    stop_node(configuration.owner);
    replace_members();
    stop_nodes({configuration.mirror, configuration.witness});
    start_node(configuration.owner);
  }

  // Returns the members of the generation that n0 has after a minute.
  Configuration settle_first_node() {
    cluster->simulator.run_for(1min);
    return caller->call_node("n0", LocateRequest{.volume = configuration.volume}).value().configuration;
  }

  // Deletes v0 without its mirror, and then loses the other two members.
  void leave_mirror_of_deleted_volume(const std::function<void()>& after_deletion) {
    stop_node(configuration.mirror);
    ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
    after_deletion();
    stop_nodes({configuration.owner, configuration.witness});
    start_node(configuration.mirror);
  }

  // Cuts `names`, which include n1 and n2, off from the other nodes, writes to v0, and then cuts the operator off too.
  void fail_over_behind_partition(const std::set<std::string>& names) {
    const auto block_links = [&](const std::string& other_name) {
      for (const std::string& name : names) {
        cluster->network.block_link(name, other_name);
        cluster->network.block_link(other_name, name);
      }
    };
    for (const SimulatedHost& host : cluster->hosts) {
      if (!names.contains(host.get_name())) block_links(host.get_name());
    }
    ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
    block_links("operator");
  }

  std::size_t count_live_volumes() {
    cluster->simulator.run_for(10s);
    const FleetView view = scan();
    return list_live_volumes(view).size();
  }

  FunctionFilter filter;

 private:
  std::size_t started_count_ = 0;
};

TEST_F(RetirementEvidence, UnresponsiveUnlistedNodesAreMissed) {
  leave_outdated_owner();
  const std::vector<Member> members{{.name = "n3"}, {.name = "n4"}, {.name = "n5"}};
  stop_nodes(members);
  omit_from_inventory("operator", members);
  expect_refusal({"n1", "n2"}, kAllAssertions, "n3, n4, n5 may hold a later generation");
}

TEST_F(RetirementEvidence, LastMemberAsksTheNodesThatTheScanDidNotCover) {
  leave_outdated_owner();
  limit_inventory("n0", 3);
  limit_inventory("operator", 3);
  expect_refusal({"n1", "n2"}, kPoweredOff, "--current-inventory");
  ASSERT_TRUE(retire_nodes({"n1", "n2"}, kAllAssertions));

  // It finds a spare, but none of the current members in its own file.
  omit_from_inventory("n0", {{.name = "n3"}, {.name = "n4"}, {.name = "n5"}});

  EXPECT_FALSE(has_copy_on(settle_first_node(), "n0"));
}

TEST_F(RetirementEvidence, RefusedInformFailsTheRetirement) {
  leave_outdated_owner();
  cluster->network.set_identity("n0", {.name = "tenant"});
  expect_refusal({"n1", "n2"}, kAllAssertions, "node n0 did not learn generation");
  EXPECT_TRUE(scan().nodes.get_status("n0").value().intent.retired_nodes.empty());
}

TEST_F(RetirementEvidence, OldDiskWithAnOldInventoryAsksTheNodesThatItsPeersList) {
  const StoreImage old_disk = copy_disks().at("n1");
  cluster->get_host("n0").get_process().freeze(false);
  std::vector<std::string> others{"operator"};
  for (const SimulatedHost& host : cluster->hosts) others.push_back(host.get_name());
  for (const std::string& name : others) cluster->network.block_link(name, "n0");
  replace_members();
  for (const char* name : {"n1", "n2"}) cluster->get_host(name).crash(true);
  restart_with_disk(configuration.witness, {});
  limit_inventory("n1", 3);
  restart_with_disk(configuration.mirror, old_disk);
  for (const char* name : {"operator", "n0", "n1", "n2"}) cluster->network.unblock_link(name, "n0");
  cluster->get_host("n0").get_process().resume();

  cluster->simulator.run_for(1min);

  const VolumeStatus status = caller->call_node("n1", LocateRequest{.volume = configuration.volume}).value();
  EXPECT_FALSE(has_copy_on(status.configuration, "n1"));
}

TEST_F(RetirementEvidence, UnreachableReplacementOfARetiredNodeMustBeNamed) {
  grow_fleet(9);
  extend_name_index();
  stop_node({.name = "n8"});
  ASSERT_TRUE(retire_nodes({"n8"}));
  stop_nodes({configuration.mirror, configuration.witness});

  expect_refusal({"n1", "n2"}, kAllAssertions, "replacements of the retired nodes n8");

  ASSERT_TRUE(retire_nodes({"n1", "n2", "n8"}, kPoweredOff));
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(RetirementEvidence, PairThatNeedsNoRecorderMustBePoweredOff) {
  grow_fleet(4);
  extend_name_index();
  stop_nodes({configuration.mirror, configuration.witness});

  expect_refusal({"n1", "n2"}, {.is_inventory_current = true}, "--powered-off");
  EXPECT_TRUE(scan().nodes.get_status("n0").value().intent.banned_nodes.empty());

  ASSERT_TRUE(retire_nodes({"n1", "n2"}, kAllAssertions));
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

using RetirementEvidenceWithoutKeepers = WithoutKeepers<RetirementEvidence>;

TEST_F(RetirementEvidenceWithoutKeepers, PairThatServesWithItsRecorderBehindAPartitionIsNotRetired) {
  grow_fleet(9);
  extend_name_index();
  fail_over_behind_partition({"n1", "n2", "n4"});
  expect_refusal({"n1", "n2", "n4"}, {}, "--powered-off");
}

TEST_F(RetirementEvidence, GrowthOfTheFleetIsNoEvidenceOfARecorder) {
  fail_over_behind_partition({"n1", "n2"});
  grow_fleet(9);
  const std::unique_ptr<SimulatedCaller> builder = cluster->create_caller("builder");
  Transport& transport = builder->get_transport();
  ASSERT_TRUE(builder->run_task(update_name_index(transport, builder->run_task(scan_fleet(transport)).nodes)));
  expect_refusal({"n1", "n2"}, {}, "--powered-off");
}

TEST_F(RetirementEvidence, PairWithAnOldInventoryUsesARegistrarAsItsRecorder) {
  grow_fleet(9);
  extend_name_index();
  for (const char* name : {"n1", "n2"}) limit_inventory(name, 3);
  stop_node(configuration.owner);
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  stop_nodes({configuration.mirror, configuration.witness});
  start_node(configuration.owner);

  EXPECT_TRUE(retire_nodes({"n1", "n2"}, kPoweredOff).value().volumes.at(0).surviving_copies.empty());
}

TEST_F(RetirementEvidence, BothCopiesAreRetiredOnlyIfPoweredOff) {
  grow_fleet(9);
  extend_name_index();
  stop_nodes({configuration.owner, configuration.mirror});

  expect_refusal({"n0", "n1"}, {}, "--powered-off");

  EXPECT_TRUE(scan().nodes.get_status("n2").value().intent.banned_nodes.empty());
  EXPECT_TRUE(retire_nodes({"n0", "n1"}, kPoweredOff).value().volumes.at(0).surviving_copies.empty());
}

TEST_F(RetirementEvidence, LastCompleteCopyIsRetiredOnlyIfPoweredOff) {
  grow_fleet(9);
  extend_name_index();
  filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::pull_changes); };
  cluster->network.set_call_filter(&filter);
  stop_node(configuration.mirror);
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  const Configuration degraded = scan().volumes.begin()->second.configuration;
  const VerbRequest replacement{.target = get_owner_target(degraded), .verb = Verb::replace_witness, .node_name = "n4"};
  ASSERT_TRUE(caller->call_node("n0", replacement));
  cluster->simulator.run_for(100ms);
  ASSERT_EQ(scan().volumes.begin()->second.complete_copies.size(), 1);
  stop_node(configuration.owner);

  expect_refusal({"n0", "n1"}, {}, "--powered-off");

  EXPECT_TRUE(scan().nodes.get_status("n2").value().intent.banned_nodes.empty());
  EXPECT_TRUE(retire_nodes({"n0", "n1"}, kPoweredOff).value().volumes.at(0).may_lose_backfill);
}

TEST_F(RetirementEvidence, SourceOfAResynchronizingMirrorIsRetiredOnlyIfPoweredOff) {
  grow_fleet(9);
  extend_name_index();
  const StoreImage old_disk = copy_disks()["n1"];
  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);
  cluster->simulator.run_for(10s);
  filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::pull_changes); };
  cluster->network.set_call_filter(&filter);
  restart_with_disk(configuration.mirror, old_disk);
  cluster->simulator.run_for(2s);
  const VolumeView volume = scan().volumes.begin()->second;
  ASSERT_EQ(volume.complete_copies, std::vector<std::string>{"n0"});
  ASSERT_TRUE(volume.configuration.backfill_sources.empty());
  stop_node(configuration.owner);

  expect_refusal({"n0"}, {}, "--powered-off");

  EXPECT_TRUE(scan().nodes.get_status("n2").value().intent.banned_nodes.empty());
  EXPECT_TRUE(retire_nodes({"n0"}, kPoweredOff).value().volumes.at(0).may_lose_backfill);
}

TEST_F(RetirementEvidence, PlainRetirementOfACopyNeedsTwoCompleteCopiesOnOtherNodes) {
  grow_fleet(9);
  extend_name_index();
  stop_node(configuration.mirror);
  expect_refusal({"n1"}, {}, "fhv drain --node n1");

  ASSERT_EQ(caller->run_task(access_volumes(true)), 1);  // The failover makes n1 a backfill source.
  expect_refusal({"n1"}, {}, "fhv drain --node n1");
  EXPECT_TRUE(scan().nodes.get_status("n0").value().intent.banned_nodes.empty());

  cluster->simulator.run_for(2min);
  EXPECT_TRUE(retire_nodes({"n1"}));
}

TEST_F(RetirementEvidence, ListingFailsIfUnknownReplacementsOfRetiredNodesHideAVolume) {
  grow_fleet(9);
  extend_name_index();
  stop_nodes(list_members());
  // The state of nodes that have not heard from the replacements.
  for (int index = 3; index < 9; ++index)
    ASSERT_TRUE(caller->call_node(fmt::format("n{}", index), SetIntentRequest{.vacant_names = {"n0", "n1", "n2"}}));
  ASSERT_TRUE(scan().nodes.list_missing_names().empty());

  EXPECT_FALSE(caller->run_task(list_volumes(get_transport())));
}

TEST_F(RetirementEvidence, VolumeThatNoNodeReportsIsProtectedAndListed) {
  grow_fleet(9);
  extend_name_index();
  stop_nodes(list_members());

  expect_refusal({"n0", "n1"}, kAllAssertions, "volume 'v0' would keep fewer than two members");
  expect_refusal({"n0", "n1", "n2"}, {}, "--powered-off");

  EXPECT_EQ(retire_nodes({"n0", "n1", "n2"}, kPoweredOff).value().volumes.at(0).name, "v0");
}

TEST_F(RetirementEvidence, NameIndexRefutesACopyAfterAnInterruptedRebuild) {
  leave_mirror_of_deleted_volume([&] {
    grow_fleet(9);
    extend_name_index();
  });
  interrupt_rebuild();
  expect_refusal({"n0", "n2"}, kPoweredOff, "--deleted v0");
}

TEST_F(RetirementEvidence, InterruptedRebuildDoesNotPreventARetirement) {
  grow_fleet(9);
  extend_name_index();
  stop_node(configuration.witness);
  interrupt_rebuild();
  const Result<Retirement> retirement = retire_nodes({"n2"});
  EXPECT_TRUE(retirement) << retirement.error().message;
}

TEST_F(RetirementEvidence, InterruptedRebuildWithoutAQuorumIsNoEvidenceAgainstADeletion) {
  leave_mirror_of_deleted_volume([&] { grow_fleet(9); });
  interrupt_rebuild();
  expect_refusal({"n0", "n2"}, {.are_nodes_powered_off = true, .is_inventory_current = true}, "--not-deleted");
}

TEST_F(RetirementEvidence, UnreadableNameIndexIsNoEvidenceAgainstAnUnreportedVolume) {
  grow_fleet(9);
  stop_nodes(list_members());

  expect_refusal({"n0", "n1", "n2"}, {}, "--powered-off");

  EXPECT_TRUE(scan().nodes.get_status("n3").value().intent.banned_nodes.empty());
  EXPECT_TRUE(retire_nodes({"n0", "n1", "n2"}, kPoweredOff).value().may_omit_volumes);
}

TEST_F(RetirementEvidence, CopyThatBecomesTheLastMemberAfterTheScanWaitsForTheAssertion) {
  grow_fleet(9);
  extend_name_index();
  const Record record{caller->run_task(fetch_history(get_transport(), scan().volumes.begin()->second)).value()};
  const Sequence last_sequence = cluster->get_host("n0").get_image().get_copy(configuration.volume).state.applied;
  Configuration successor = draft_successor(record, last_sequence);
  successor.mirror = cluster->get_host("n3").get_member().value();
  successor.witness = cluster->get_host("n4").get_member().value();
  finish_successor(successor, {Cause::failover});
  stop_nodes({successor.mirror, successor.witness});
  const Retirement retirement = caller->run_task(prepare_retirement(get_transport(), {"n3", "n4"}, false)).value();

  ASSERT_TRUE(caller->call_node("n0", ExchangeRequest{successor.owner.id, configuration.mirror, successor}));
  ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));

  EXPECT_EQ(settle_first_node().generation, successor.generation);
  ASSERT_TRUE(retire_nodes({"n3", "n4"}, kPoweredOff));
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(RetirementEvidence, NameOnUnresponsiveUnlistedNodesIsNotReleased) {
  grow_fleet(9);
  extend_name_index();
  stop_nodes(list_members());
  omit_from_inventory("operator", list_members());

  const Status deleted = caller->run_task(delete_volume(get_transport(), "v0", "test"));

  ASSERT_FALSE(deleted);
  EXPECT_EQ(deleted.error().code, ErrorCode::unreachable);
  EXPECT_FALSE(caller->run_task(create_volume(get_transport(), make_spec("v0"), "test")));
}

TEST_F(RetirementEvidence, AuditReplacesTheDeletionRecordOfAnUnresponsiveMember) {
  leave_mirror_of_deleted_volume([&] {
    grow_fleet(9);
    const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
    cluster->simulator.run_for(3min);
  });
  ASSERT_TRUE(retire_nodes({"n0", "n2"}));
  EXPECT_EQ(count_live_volumes(), 0);
}

TEST_F(RetirementEvidence, NameIndexRefutesACopyWhoseDeletionRecordsAreLost) {
  leave_mirror_of_deleted_volume([&] {
    grow_fleet(9);
    extend_name_index();
  });
  expect_refusal({"n0", "n2"}, kPoweredOff, "--deleted v0");
  ASSERT_TRUE(retire_nodes({"n0", "n2"}, {.are_nodes_powered_off = true, .deleted_names = {"v0"}}));
  EXPECT_EQ(count_live_volumes(), 0);
}

TEST_F(RetirementEvidence, UnreadableNameIndexIsNoEvidenceAgainstADeletion) {
  leave_mirror_of_deleted_volume([] {});
  expect_refusal({"n0", "n2"}, {.are_nodes_powered_off = true, .is_inventory_current = true}, "--not-deleted");
}

TEST_F(RetirementEvidence, ReusedNameRefutesACopyWithoutTheNameIndex) {
  leave_mirror_of_deleted_volume([&] {
    cluster->simulator.run_for(10s);
    grow_fleet(6);
    for (const char* name : {"n0", "n2"}) ASSERT_TRUE(caller->call_node(name, SetIntentRequest{.is_cordoned = true}));
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("v0"), "test")));
  });
  report_filter.is_rejected = [](const ReceivedCall& call) {
    return call.method == std::to_underlying(QueryNamesRequest::kMethod);
  };
  cluster->network.set_call_filter(&report_filter);
  RetirementAssertions assertions = kAllAssertions;
  expect_refusal({"n0", "n2"}, assertions, "the reuse of its name");
  assertions.deleted_names = {"v0"};
  ASSERT_TRUE(retire_nodes({"n0", "n2"}, assertions));
  EXPECT_EQ(count_live_volumes(), 1);
  EXPECT_TRUE(scan().volumes.at(configuration.volume).configuration.is_deleted);
}

TEST_F(RetirementEvidence, RegisteredVolumeIsNotDiscarded) {
  grow_fleet(9);
  extend_name_index();
  stop_nodes({configuration.owner, configuration.witness});
  ASSERT_TRUE(retire_nodes({"n0", "n2"}, {.are_nodes_powered_off = true, .deleted_names = {"v0"}}));
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(RetirementEvidence, NodeThatNoRecordListsIsBanned) {
  grow_fleet(9);
  const Member node = cluster->get_host("n8").get_member().value();
  stop_node(node);
  EXPECT_EQ(retire_nodes({"n8"}).value().node_ids, std::vector{node.id});
  start_node(node);
  EXPECT_FALSE(scan().nodes.get_status("n8"));
}

TEST_F(RetirementEvidence, RestartedSurvivorDoesNotWaitForRetiredNodes) {
  stop_nodes({configuration.mirror, configuration.witness});
  ASSERT_TRUE(retire_nodes({"n1", "n2"}, kAllAssertions));
  stop_node(configuration.owner);
  start_node(configuration.owner);
  grow_fleet(6);
  cluster->simulator.run_for(20s);
  EXPECT_EQ(caller->run_task(access_volumes(false)), 1);
}

TEST_F(RetirementEvidence, RetiredRegistrarsThatReturnServeNoNames) {
  grow_fleet(9);
  const NodeTable nodes = scan().nodes;
  const NameRoster old_roster = caller->run_task(fetch_roster(get_transport(), nodes));
  stop_nodes(list_members());
  ASSERT_TRUE(retire_nodes({"n0", "n1", "n2"}, kPoweredOff));
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("v1"), "test")));
  for (const Member& member : list_members()) start_node(member);

  EXPECT_FALSE(caller->run_task(query_names(get_transport(), {.roster = old_roster, .names = {"v1"}})));
  EXPECT_EQ(
      caller->run_task(query_current_index(get_transport(), {.roster = old_roster, .names = {"v1"}})).value().size(),
      1);
}

}  // namespace
}  // namespace fhv
