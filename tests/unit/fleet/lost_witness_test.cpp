// Proofs of absence, when a volume has lost a record with an erased or a removed member.

#include "fleet/erasure.h"
#include "fleet/name_index_builder.h"
#include "fleet/names.h"
#include "lost_disk_fixture.h"

namespace fhv {
namespace {

class LostWitness : public LostDiskFixture {
 protected:
  void SetUp() override { start_fleet(16); }

  void start_fleet(std::size_t node_count) {
    start_cluster(node_count, node_count, 1);
    configuration = scan().volumes.begin()->second.configuration;
    inventory = cluster->network.get_inventory();
  }

  void distribute_inventory() {
    for (const NodeEntry& entry : inventory) cluster->network.set_inventory(entry.name, inventory);
    cluster->network.set_inventory("operator", inventory);
  }

  FleetView scan_for_absence() { return caller->run_task(scan_fleet(get_transport(), {.proves_absence = true})); }

  Status prepare_removal(const Member& node) {
    const FleetView view = scan_for_absence();
    return caller->run_task(prepare_erasure(get_transport(), view, {.node_names = {node.name}, .is_removal = true}));
  }

  void retire_and_remove(const Member& node, const RetirementAssertions& assertions = {}) {
    retire_members({node}, assertions);
    const Status status = prepare_removal(node);
    ASSERT_TRUE(status) << status.error().message;
    std::erase_if(inventory, [&](const NodeEntry& entry) { return entry.name == node.name; });
    distribute_inventory();
  }

  // Returns the registrars that are no members of v0.
  std::vector<Member> list_other_registrars() {
    const FleetView view = scan();
    std::vector<Member> nodes = caller->run_task(fetch_roster(get_transport(), view.nodes)).registrars;
    std::erase_if(nodes, [&](const Member& node) { return find_role(configuration, node.id) != Role::none; });
    return nodes;
  }

  void reject_index_queries() {
    index_filter.is_rejected = [](const ReceivedCall& call) {
      return call.method == std::to_underlying(Method::query_names) &&
             decode<QueryNamesRequest>(call.body).value().roster.epoch != 0;
    };
    cluster->network.set_call_filter(&index_filter);
  }

  // Stops both copies of v0, and makes the name index unreadable without stopping further nodes.
  void expect_no_proof_of_absence() {
    stop_node(configuration.owner);
    stop_node(configuration.mirror);
    reject_index_queries();

    const FleetView view = scan_for_absence();
    ASSERT_TRUE(view.volumes.empty());
    EXPECT_TRUE(view.nodes.can_hide_all_members());
    EXPECT_FALSE(prepare_removal(configuration.owner));
    EXPECT_FALSE(caller->run_task(list_volumes(get_transport())));
    EXPECT_FALSE(caller->run_task(list_tenant_buckets(get_transport(), "acme")));
    EXPECT_EQ(caller->run_task(find_volume(get_transport(), "v0")).error().code, ErrorCode::unreachable);
    EXPECT_EQ(caller->run_task(execute_command(block::Read{.length = 512}, {})).error().code, ErrorCode::unreachable);
    EXPECT_FALSE(caller->run_task(prepare_retirement(get_transport(), view.nodes.list_unreachable(), false, {})));
  }

  // Precondition: `node_names` are stopped, and have the only records of v0.
  void expect_refused_erasure(const std::vector<std::string>& node_names) {
    const std::vector<NodeEntry> nodes = select_nodes(get_transport(), "", node_names).value();
    ASSERT_TRUE(list_live_volumes(scan_for_absence()).empty());
    EXPECT_FALSE(caller->run_task(prepare_retirement(get_transport(), node_names, false, {})));
    EXPECT_FALSE(caller->run_task(drain_nodes(get_transport(), nodes, {}, {})));
    EXPECT_FALSE(prepare_removal({.name = node_names.front()}));
  }

  std::vector<NodeEntry> inventory;
  FunctionFilter index_filter;
};

TEST_F(LostWitness, ErasedWitnessDoesNotProveAbsenceOfCopiesInOneRack) {
  for (NodeEntry& entry : inventory) {
    if (entry.name == configuration.owner.name || entry.name == configuration.mirror.name) entry.rack = "shared";
  }
  distribute_inventory();
  restart_with_disk(configuration.witness, {});
  expect_no_proof_of_absence();
}

TEST_F(LostWitness, RemovedWitnessCountsAsALostRecord) {
  retire_and_remove(configuration.witness);
  expect_no_proof_of_absence();
}

TEST_F(LostWitness, RemovedWitnessAndMirrorCountAsTwoLostRecords) {
  retire_and_remove(configuration.witness);
  retire_and_remove(configuration.mirror, {.are_nodes_powered_off = true});
  expect_no_proof_of_absence();
}

TEST_F(LostWitness, RemovedWitnessAndErasedMirrorCountAsTwoLostRecords) {
  retire_and_remove(configuration.witness);
  stop_node(configuration.owner);
  restart_with_disk(configuration.mirror, {});
  reject_index_queries();

  const FleetView view = scan_for_absence();
  ASSERT_TRUE(view.volumes.empty());
  EXPECT_TRUE(view.nodes.can_hide_all_members());
  EXPECT_FALSE(prepare_removal(configuration.owner));
  EXPECT_EQ(caller->run_task(find_volume(get_transport(), "v0")).error().code, ErrorCode::unreachable);
}

TEST_F(LostWitness, EarlierRemovalsAndErasuresDoNotBlockOperationsWithDeadHosts) {
  for (int index = 0; index < 3; ++index) retire_and_remove(list_other_registrars().at(0));
  const std::vector<Member> registrars = list_other_registrars();
  restart_with_disk(registrars.at(0), {});
  stop_node(registrars.at(1));
  stop_node(registrars.at(2));

  EXPECT_FALSE(scan().nodes.can_hide_all_members());
  EXPECT_TRUE(caller->run_task(list_volumes(get_transport())));
  EXPECT_TRUE(caller->run_task(list_tenant_buckets(get_transport(), "acme")));
  EXPECT_EQ(caller->run_task(find_volume(get_transport(), "other")).error().code, ErrorCode::not_found);
  retire_members({registrars[1]});
  const std::vector<NodeEntry> drained_nodes = select_nodes(get_transport(), "", {registrars[2].name}).value();
  EXPECT_TRUE(caller->run_task(drain_nodes(get_transport(), drained_nodes, {}, {})));
  EXPECT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("other"), "test")));
}

TEST_F(LostWitness, DrainOfADeadHostRebuildsAnUnreadableIndex) {
  start_fleet(6);
  for (int index = 0; index < 2; ++index) retire_and_remove(list_other_registrars().at(0));
  restart_with_disk(list_other_registrars().at(0), {});
  stop_node(configuration.witness);
  ASSERT_FALSE(scan_for_absence().nodes.get_unreported_volumes());

  const std::vector<NodeEntry> drained_nodes = select_nodes(get_transport(), "", {configuration.witness.name}).value();
  EXPECT_TRUE(caller->run_task(drain_nodes(get_transport(), drained_nodes, {}, {})));
  expect_redundant_data();
}

TEST_F(LostWitness, DrainOfTheLastCopyFailsAfterTwoErasures) {
  start_fleet(4);
  stop_node(configuration.owner);
  restart_with_disk(configuration.mirror, {});
  restart_with_disk(configuration.witness, {});
  expect_refused_erasure({configuration.owner.name});
}

TEST_F(LostWitness, DrainOfTheLastCopyFailsIfOnlyItAndErasedRegistrarsHadTheName) {
  start_fleet(4);
  const std::string other_name = list_other_registrars().at(0).name;
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  ASSERT_TRUE(caller->call_node(other_name, SetIntentRequest{.is_cordoned = true}));
  index_filter.is_rejected = [&](const ReceivedCall& call) {
    return call.server_name == other_name && call.method == std::to_underlying(Method::query_names);
  };
  cluster->network.set_call_filter(&index_filter);
  ASSERT_TRUE(create_first_volume());
  cluster->simulator.run_for(1s);
  cluster->network.set_call_filter(nullptr);
  configuration = caller->run_task(find_volume(get_transport(), "v0")).value().get_configuration();
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness}) stop_node(member);
  restart_with_disk(configuration.mirror, {});
  restart_with_disk(configuration.witness, {});
  expect_refused_erasure({configuration.owner.name});
}

TEST_F(LostWitness, DrainOfBothCopiesFailsAfterAForcedRemoval) {
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness}) stop_node(member);
  std::erase_if(inventory, [&](const NodeEntry& entry) { return entry.name == configuration.witness.name; });
  distribute_inventory();
  reject_index_queries();
  expect_refused_erasure({configuration.owner.name, configuration.mirror.name});
}

TEST_F(LostWitness, PartitionDoesNotProveAbsenceOfAVolumeThatADrainHasConfinedToTwoRacks) {
  start_cluster(6, 3, 1);
  ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), get_rack("r0"), {}, {}, /*allows_shared_rack=*/true)));
  for (const char* name : {"n0", "n3"}) restart_with_disk({.name = name}, {});
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("other"), "test")));  // This audits both.
  for (const char* name : {"n1", "n2", "n4", "n5"}) stop_node({.name = name});

  EXPECT_EQ(caller->run_task(find_volume(get_transport(), "v0")).error().code, ErrorCode::unreachable);
  EXPECT_EQ(caller->run_task(delete_volume(get_transport(), "v0", "test")).error().code, ErrorCode::unreachable);
  EXPECT_FALSE(caller->run_task(list_volumes(get_transport())));
}

}  // namespace
}  // namespace fhv
