// Names and deletions, when nodes lose their records with their disks.

#include "fleet/names.h"
#include "lost_disk_fixture.h"
#include "node/metadata.h"
#include "protocol/peer_messages.h"

namespace fhv {
namespace {

class LostRecord : public LostDiskFixture {
 protected:
  Task<ErrorCode> get_open_error(std::string name) {
    const std::unique_ptr<Client> client = create_client(get_transport(), {});
    co_return (co_await client->open_volume(name)).error().code;
  }

  void expect_hidden_name() {
    stop_node(configuration.owner);
    stop_node(configuration.mirror);
    EXPECT_TRUE(scan().nodes.can_hide_volume());
    const Status status = create_first_volume();
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::unreachable);
    EXPECT_EQ(caller->run_task(find_volume(get_transport(), "v0")).error().code, ErrorCode::unreachable);
    EXPECT_EQ(caller->run_task(get_open_error("v0")), ErrorCode::unreachable);
  }

  // Returns the disk that the owner had while v0 existed.
  StoreImage delete_first_volume() {
    StoreImage old_disk = copy_disks()[configuration.owner.name];
    EXPECT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
    cluster->simulator.run_for(5s);
    return old_disk;
  }
};

TEST_F(LostRecord, NameIsRefusedWhileBothCopiesAreDownAndTheWitnessHasAnEmptyDisk) {
  restart_with_disk(configuration.witness, {});
  expect_hidden_name();
}

TEST_F(LostRecord, AuditDoesNotConfirmAWitnessWithAnOldDisk) {
  restart_with_disk(configuration.witness, initial_disks[configuration.witness.name]);
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("other"), "test")));
  EXPECT_TRUE(scan().nodes.get_status(configuration.witness.name).value().may_lack_records);
  expect_hidden_name();
}

TEST_F(LostRecord, NewNameIsCreatedWithTwoUnresponsiveNodesOnceTheOrchestratorHasRestoredTheRecords) {
  const auto orchestrator = start_orchestrator("orchestrator");
  restart_with_disk(configuration.witness, {});
  cluster->simulator.run_for(120s);
  stop_node(configuration.owner);
  stop_node(configuration.mirror);
  EXPECT_EQ(caller->run_task(get_open_error("other")), ErrorCode::not_found);
  EXPECT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("other"), "test")));
  EXPECT_FALSE(create_first_volume());
}

TEST_F(LostRecord, WitnessCancelsAClaimWhoseCopiesAreRetired) {
  Configuration claim = configuration;
  claim.volume = VolumeId{7};
  claim.generation = 0;
  claim.properties.name = "claimed";
  ASSERT_TRUE(caller->call_node(claim.witness.name, ClaimRequest{{claim}}));
  stop_node(claim.owner);
  stop_node(claim.mirror);
  cluster->simulator.run_for(300s);
  EXPECT_FALSE(scan().volumes.at(claim.volume).configuration.is_deleted);
  retire_members({claim.owner, claim.mirror}, {.are_nodes_powered_off = true});
  cluster->simulator.run_for(70s);
  EXPECT_TRUE(scan().volumes.at(claim.volume).configuration.is_deleted);
  EXPECT_FALSE(scan().volumes.at(configuration.volume).configuration.is_deleted);
}

TEST_F(LostRecord, OutdatedRecordIsNotDeletedWhileTheWitnessThatOutlivedItsCopiesIsUnresponsive) {
  retire_members({configuration.owner, configuration.mirror}, {.are_nodes_powered_off = true});
  const auto outsider = std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& host) {
    return host.is_running() && host.get_name() != configuration.witness.name;
  });
  ASSERT_TRUE(caller->call_node(outsider->get_name(), InformRequest{configuration.volume, configuration.witness}));
  stop_node(configuration.witness);
  const Status status = caller->run_task(delete_volume(get_transport(), "v0", "test"));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::unreachable);
}

TEST_F(LostRecord, DetachedOwnerThatMissedItsSuccessorLearnsItFromARefusedClient) {
  const Target owner = get_owner_target(configuration);
  ASSERT_TRUE(caller->call_node(configuration.owner.name, VerbRequest{.target = owner, .verb = Verb::detach}));
  SimulatedHost& host = cluster->get_host(configuration.owner.name);
  const std::array peers{configuration.mirror, configuration.witness};
  for (const Member& peer : peers) cluster->network.block_link(peer.name, host.get_name());
  const Target mirror{configuration.volume, configuration.mirror.id, configuration.generation};
  cluster->simulator.run_for(600s);
  // An open connection would deliver the announcements late.
  for (const Member& peer : peers) {
    SimulatedHost& sender = cluster->get_host(peer.name);
    const ProcessContext context(sender.get_process());
    sender.get_transport().disconnect(host.get_name());
  }
  ASSERT_TRUE(caller->call_node(configuration.mirror.name, VerbRequest{.target = mirror, .verb = Verb::failover}));
  // A witness is told of its generation until it answers, and any other node for a few minutes.
  const auto outsider = std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& other) {
    return find_role(configuration, other.get_member()->id) == Role::none;
  });
  const VerbRequest replacement{.target = {mirror.volume, mirror.node, mirror.generation + 1},
                                .verb = Verb::replace_witness,
                                .node_name = outsider->get_name()};
  ASSERT_TRUE(caller->call_node(configuration.mirror.name, replacement));
  cluster->simulator.run_for(600s);
  for (const Member& peer : peers) cluster->network.unblock_link(peer.name, host.get_name());
  cluster->simulator.run_for(60s);
  const auto get_generation = [&] {
    return find_record(scan().volumes.at(configuration.volume), owner.node)->generation;
  };
  ASSERT_EQ(get_generation(), configuration.generation);

  EXPECT_FALSE(caller->call_node(host.get_name(), IoRequest{.target = owner}));
  cluster->simulator.run_for(1s);
  EXPECT_GT(get_generation(), configuration.generation);
}

TEST_F(LostRecord, SuccessiveOldDisksDoNotReviveADeletedVolume) {
  const auto orchestrator = start_orchestrator("orchestrator");
  const StoreImage old_disk = delete_first_volume();
  for (const Member& member : {configuration.mirror, configuration.witness}) {
    restart_with_disk(member, initial_disks[member.name]);
    cluster->simulator.run_for(10s);
  }
  restart_with_disk(configuration.owner, old_disk);
  cluster->simulator.run_for(60s);
  EXPECT_TRUE(list_live_volumes(scan()).empty());
}

TEST_F(LostRecord, SuccessiveOldDisksDoNotReviveAGenerationWhoseMembersWereAllReplaced) {
  const StoreImage old_disk = copy_disks()[configuration.owner.name];
  const std::vector<std::string> names{configuration.owner.name, configuration.mirror.name, configuration.witness.name};
  ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), select_nodes(get_transport(), "", names).value(), {}, {})));
  cluster->simulator.run_for(10s);
  const Generation generation = scan().volumes.begin()->second.configuration.generation;
  for (const Member& member : {configuration.mirror, configuration.witness}) {
    restart_with_disk(member, initial_disks[member.name]);
  }
  restart_with_disk(configuration.owner, old_disk);
  cluster->simulator.run_for(60s);
  const VolumeView volume = scan().volumes.begin()->second;
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness}) {
    EXPECT_EQ(find_record(volume, member.id)->generation, generation) << member.name;
    EXPECT_EQ(find_record(volume, member.id)->state, LocalState::superseded) << member.name;
  }
}

// The new witness is cut off throughout its generation, so no orchestrator finds an outdated record on it.
TEST_F(LostRecord, SuccessiveOldDisksDoNotReviveAGenerationThatItsWitnessNeverLearned) {
  std::vector<Member> others;
  for (const SimulatedHost& host : cluster->hosts) {
    if (find_role(configuration, host.get_member()->id) == Role::none) others.push_back(*host.get_member());
  }
  Record record{configuration =
                    caller->run_task(fetch_history(get_transport(), scan().volumes.begin()->second)).value()};
  const auto choose_members = [&](const Member& owner, const Member& mirror, const Member& witness) {
    Configuration successor = draft_successor(record, 0);
    std::tie(successor.owner, successor.mirror, successor.witness) = std::tie(owner, mirror, witness);
    finish_successor(successor, {Cause::witness_change});
    return record.configuration = successor;
  };
  const Configuration missed = choose_members(configuration.owner, configuration.mirror, others[0]);
  const Configuration latest = choose_members(others[1], others[2], configuration.witness);
  for (const Member& member : {latest.owner, latest.mirror, latest.witness})
    ASSERT_TRUE(caller->call_node(member.name, ExchangeRequest{member.id, missed.owner, latest}));
  stop_node(missed.owner);
  restart_with_disk(missed.mirror, initial_disks[missed.mirror.name]);
  MemoryStore old_disk({}, initial_disks[missed.owner.name]);
  save_record(old_disk, {missed});
  // A single query of the fleet finds no later record.
  for (const Member& member : {latest.owner, latest.mirror, latest.witness}) stop_node(member);
  restart_with_disk(missed.owner, old_disk.get_image());
  cluster->simulator.run_for(10s);
  cluster->start_hosts();
  cluster->simulator.run_for(60s);
  const LocateRequest request{.volume = latest.volume};
  EXPECT_EQ(caller->call_node(missed.owner.name, request).value().configuration.owner.id, latest.owner.id);
  EXPECT_EQ(caller->call_node(missed.mirror.name, request).value().configuration.owner.id, latest.owner.id);
}

TEST_F(LostRecord, RebuildRestoresANameThatSuccessiveOldDisksHaveRemovedFromEveryRegistrar) {
  for (SimulatedHost& host : cluster->hosts) {
    StoreImage disk = host.get_durable_image();
    std::erase_if(disk.metadata, [](const auto& entry) { return entry.first.starts_with("names/"); });
    restart_with_disk(*host.get_member(), std::move(disk));
    cluster->simulator.run_for(10s);
  }
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("other"), "test")));

  const Result<NameEntries> entries = caller->run_task(query_current_index(get_transport(), {.names = {"v0"}}));
  EXPECT_TRUE(entries.value().contains(configuration.volume));
}

}  // namespace
}  // namespace fhv
