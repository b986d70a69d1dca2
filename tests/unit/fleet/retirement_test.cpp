// Nodes that are retired while they are only frozen or cut off (R21).

#include "lost_disk_fixture.h"
#include "support/function_filter.h"
#include "support/manual_connection.h"

namespace fhv {
namespace {

class FrozenRetirement : public LostDiskFixture {
 protected:
  void SetUp() override {
    LostDiskFixture::SetUp();
    ASSERT_TRUE(write_value("first"));
  }

  void TearDown() override { old_client.reset(); }

  bool write_value(std::string_view value) {
    return caller->run_task(execute_command(block::Write{}, Bytes::copy_from(value))).has_value();
  }

  std::string read_value() {
    const Result<IoReply> reply = caller->run_task(execute_command(block::Read{.length = 5}, {}));
    return reply ? std::string(Bytes::concatenate(reply->data).view()) : reply.error().message;
  }

  // Opens v0 through `old_client`, which keeps the route.
  void open_old_route() {
    gateway = cluster->create_caller("gateway");
    old_client = gateway->run_task([](Transport& transport) -> Task<std::shared_ptr<Client>> {
      co_return create_client(transport, {10s});
    }(gateway->get_transport()));
    old_volume = gateway->run_task(old_client->open_volume("v0")).value().get();
  }

  Result<IoReply> execute_on_old_route(block::Command command, std::string_view data = {}) {
    return gateway->run_task(old_volume->execute({encode(command), Bytes::copy_from(data), !data.empty()}));
  }

  Status retire_nodes(const std::vector<Member>& members) {
    std::vector<std::string> names;
    names.reserve(members.size());
    for (const Member& member : members) names.push_back(member.name);
    // The assertion is false, so only the bans and the recorders prevent a fork.
    const Result<Retirement> retirement =
        caller->run_task(prepare_retirement(get_transport(), names, false, {.are_nodes_powered_off = true}));
    if (!retirement) return std::unexpected(retirement.error());
    return caller->run_task(commit_retirement(get_transport(), *retirement));
  }

  void retire_while_frozen(const std::vector<Member>& members) {
    for (const Member& member : members) cluster->get_host(member.name).get_process().freeze(false);
    ASSERT_TRUE(retire_nodes(members));
  }

  void resume_nodes(const std::vector<Member>& members) {
    for (const Member& member : members) cluster->get_host(member.name).get_process().resume();
  }

  void set_blocked(const std::vector<Member>& side, const std::vector<std::string>& others, bool is_blocked) {
    const auto change_link = is_blocked ? &SimulatedNetwork::block_link : &SimulatedNetwork::unblock_link;
    for (const Member& member : side) {
      for (const std::string& other : others) {
        (cluster->network.*change_link)(member.name, other);
        (cluster->network.*change_link)(other, member.name);
      }
    }
  }

  std::vector<std::string> list_outsiders() const {
    std::vector<std::string> names;
    for (const SimulatedHost& host : cluster->hosts) {
      if (find_role(configuration, host.get_member()->id) == Role::none) names.push_back(host.get_name());
    }
    return names;
  }

  bool knows_ban(const std::string& node_name, const Member& banned) {
    return std::ranges::count(caller->call_node(node_name, GetNodeRequest{}).value().intent.banned_nodes, banned.id) >
           0;
  }

  std::vector<Member> get_pair() const { return {configuration.owner, configuration.witness}; }

  // Retires the owner and the witness while only `gateway` reaches them. Returns the hosts that are cut off from them.
  std::vector<std::string> retire_partitioned_pair() {
    open_old_route();
    std::vector<std::string> others = list_outsiders();
    others.insert(others.end(), {configuration.mirror.name, "operator"});
    set_blocked(get_pair(), others, true);
    EXPECT_TRUE(retire_nodes(get_pair()));
    return others;
  }

  // The same for the owner and the mirror.
  void retire_partitioned_copies() {
    open_old_route();
    const std::vector copies{configuration.owner, configuration.mirror};
    set_blocked(copies, list_outsiders(), true);
    set_blocked(copies, {configuration.witness.name, "operator"}, true);
    EXPECT_TRUE(retire_nodes(copies));
  }

  std::unique_ptr<SimulatedCaller> gateway;
  std::shared_ptr<Client> old_client;
  VolumeClient* old_volume = nullptr;
};

TEST_F(FrozenRetirement, GatewayWithAnOldRouteReachesTheSurvivor) {
  open_old_route();
  retire_while_frozen(get_pair());
  ASSERT_TRUE(write_value("later"));
  resume_nodes(get_pair());
  const Result<IoReply> reply = execute_on_old_route(block::Read{.length = 5});
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(Bytes::concatenate(reply->data).view(), "later");
  ASSERT_TRUE(execute_on_old_route(block::Write{}, "third"));
  EXPECT_EQ(read_value(), "third");
}

// The pair chooses a generation of its own, which has the number of the survivor's.
using FrozenRetirementWithoutKeepers = WithoutKeepers<FrozenRetirement>;

TEST_F(FrozenRetirementWithoutKeepers, PairThatReachesOnlyItsGatewayServesNothing) {
  const std::vector<std::string> others = retire_partitioned_pair();
  ASSERT_TRUE(write_value("later"));
  for (const std::string& other : others) cluster->network.block_link("gateway", other);
  EXPECT_FALSE(execute_on_old_route(block::Read{.length = 5}));
  EXPECT_FALSE(execute_on_old_route(block::Write{}, "stale"));
  ASSERT_EQ(old_volume->get_configuration().mirror, configuration.witness);

  for (const std::string& other : others) cluster->network.unblock_link("gateway", other);
  const Result<IoReply> reply = execute_on_old_route(block::Read{.length = 5});
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(Bytes::concatenate(reply->data).view(), "later");
}

// R11: the pair's generation starts after an unacknowledged write, whose sequence the survivor assigns again.
TEST_F(FrozenRetirementWithoutKeepers, ClosedConnectionTakesNoBaseFromAnUnrecordedGeneration) {
  open_old_route();
  std::vector<std::string> others = list_outsiders();
  others.insert(others.end(), {configuration.mirror.name, "operator"});
  set_blocked(get_pair(), others, true);
  for (const std::string& other : others) cluster->network.block_link("gateway", other);
  ASSERT_FALSE(execute_on_old_route(block::Write{}, "stale"));
  ASSERT_EQ(old_volume->get_configuration().mirror, configuration.witness);
  ASSERT_TRUE(retire_nodes(get_pair()));
  ASSERT_EQ(read_value(), "first");

  const ProcessContext context(gateway->get_process());
  ManualConnection connection(/*is_pipelined=*/true);
  old_volume->record_base(connection);
  connection.is_closed = true;
  for (const std::string& other : others) cluster->network.unblock_link("gateway", other);
  ASSERT_TRUE(execute_on_old_route(block::Read{.length = 5}));
  ASSERT_TRUE(write_value("later"));

  const Result<IoReply> reply =
      gateway->run_task(old_volume->execute({.command = encode(block::Command(block::Write{})),
                                             .data = Bytes::copy_from("stale"),
                                             .is_mutation = true,
                                             .connection = &connection}));
  EXPECT_EQ(read_value(), "later");
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::conflict);
}

TEST_F(FrozenRetirement, NodeWithANewDiskRefusesThePair) {
  const std::vector<std::string> others = retire_partitioned_pair();
  ASSERT_TRUE(write_value("later"));
  const Configuration latest = scan().volumes.begin()->second.configuration;
  const std::string& new_name = others[has_copy_on(latest, others[0]) ? 1 : 0];
  restart_with_disk({.name = new_name}, {});
  set_blocked(get_pair(), {new_name}, false);
  for (const std::string& other : others) cluster->network.block_link("gateway", other);
  EXPECT_FALSE(execute_on_old_route(block::Write{}, "stale"));
}

// The pair has served by itself, so the outdated mirror must not.
TEST_F(FrozenRetirement, RetirementFindsAGenerationThatThePairServed) {
  stop_node(configuration.mirror);
  ASSERT_TRUE(write_value("later"));
  for (const Member& member : get_pair()) stop_node(member);
  start_node(configuration.mirror);
  const Retirement retirement =
      caller
          ->run_task(prepare_retirement(get_transport(), {configuration.owner.name, configuration.witness.name}, false,
                                        {.are_nodes_powered_off = true}))
          .value();
  ASSERT_EQ(retirement.volumes.size(), 1);
  EXPECT_EQ(retirement.volumes.front().surviving_copies, std::vector<std::string>{});
  ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));
  EXPECT_NE(read_value(), "first");
}

TEST_F(FrozenRetirement, OrchestratorStopsTwoRetiredCopies) {
  retire_partitioned_copies();
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(3s);
  EXPECT_FALSE(execute_on_old_route(block::Read{.length = 5}));
}

TEST_F(FrozenRetirement, GatewayThatHasHeardOfTheBanRefusesTwoRetiredCopies) {
  retire_partitioned_copies();
  EXPECT_FALSE(gateway->run_task(old_client->open_volume("absent")));
  EXPECT_FALSE(execute_on_old_route(block::Read{.length = 5}));
}

TEST_F(FrozenRetirement, RetiredNodeRemembersItsBan) {
  retire_while_frozen(get_pair());
  stop_node(configuration.owner);
  start_node(configuration.owner);
  cluster->simulator.run_for(2s);
  for (SimulatedHost& host : cluster->hosts) host.crash(false);
  start_node(configuration.owner);
  EXPECT_TRUE(knows_ban(configuration.owner.name, configuration.owner));
}

TEST_F(FrozenRetirement, RefusesANodeThatAPeerReaches) {
  set_blocked({configuration.owner}, {"operator"}, true);
  const Status status = retire_nodes({configuration.owner});
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::wrong_state);
  EXPECT_FALSE(knows_ban(configuration.mirror.name, configuration.owner));
}

TEST_F(FrozenRetirement, MoveToTheWitnessNeedsNoOtherNode) {
  for (const std::string& name : list_outsiders()) stop_node({.name = name});
  const MovePlan plan{.id = {1},
                      .source = configuration.mirror.id,
                      .source_name = configuration.mirror.name,
                      .destination_name = configuration.witness.name,
                      .hands_off_when_ready = true};
  ASSERT_TRUE(caller->call_node(configuration.owner.name, SeedRequest{get_owner_target(configuration), plan}));
  cluster->simulator.run_for(1s);
  EXPECT_EQ(scan().volumes.begin()->second.configuration.mirror, configuration.witness);
  EXPECT_TRUE(write_value("later"));
}

// R12 and R13: the old mirror has the older data, and the new one has the later writes.
TEST_F(FrozenRetirement, OldMirrorRestartsAfterTheOwnerLostItsDisk) {
  stop_node(configuration.mirror);
  ASSERT_TRUE(write_value("la"));
  cluster->simulator.run_for(10s);
  restart_with_disk(configuration.owner, {});
  start_node(configuration.mirror);
  EXPECT_EQ(read_value(), "larst");
}

class SmallFleetFailover : public SimulatedFleet {
 protected:
  // Starts four nodes with one volume, and retires the only node that could be its recorder.
  void start_with_retired_outsider() {
    start_cluster(4, 4, 1);
    configuration = scan().volumes.begin()->second.configuration;
    outsider = &*std::ranges::find_if(cluster->hosts, [&](const SimulatedHost& host) {
      return find_role(configuration, host.get_member()->id) == Role::none;
    });
    outsider->crash(true);
    const Retirement retirement =
        caller->run_task(prepare_retirement(get_transport(), {outsider->get_name()}, false)).value();
    ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));
  }

  FunctionFilter filter;
  Configuration configuration;
  SimulatedHost* outsider = nullptr;
};

Task<bool> write_volume(Transport& transport, std::string name) {
  const std::unique_ptr<Client> client = create_client(transport, {10s});
  const auto volume = co_await client->open_volume(std::move(name));
  co_return volume&& co_await (*volume)->execute({encode(block::Command(block::Write{})), Bytes::copy_from("x"), true});
}

TEST_F(SmallFleetFailover, DoesNotWaitForARetiredRecorder) {
  ASSERT_NO_FATAL_FAILURE(start_with_retired_outsider());
  cluster->get_host(configuration.mirror.name).crash(true);
  EXPECT_TRUE(caller->run_task(write_volume(get_transport(), "v0")));
}

TEST_F(SmallFleetFailover, WaitsForARecorderThatReplacedARetiredOne) {
  ASSERT_NO_FATAL_FAILURE(start_with_retired_outsider());
  outsider->replace_disk({});
  outsider->start();
  cluster->simulator.run_for(15s);
  outsider->get_process().freeze(false);
  cluster->get_host(configuration.mirror.name).crash(true);
  EXPECT_FALSE(caller->run_task(write_volume(get_transport(), "v0")));
  outsider->get_process().resume();
  EXPECT_TRUE(caller->run_task(write_volume(get_transport(), "v0")));
}

TEST_F(SmallFleetFailover, OwnerThatReachesOnlyItsWitnessIsRecordedThroughIt) {
  start_cluster(6, 6, 1);
  configuration = scan().volumes.begin()->second.configuration;
  filter.is_rejected = [&](const ReceivedCall& call) {
    return call.client_name == configuration.owner.name && call.server_name != configuration.witness.name;
  };
  cluster->network.set_call_filter(&filter);
  EXPECT_TRUE(caller->run_task(write_volume(get_transport(), "v0")));
  const Configuration successor = scan().volumes.begin()->second.configuration;
  EXPECT_EQ(successor.owner, configuration.owner);
  EXPECT_EQ(successor.mirror, configuration.witness);
}

TEST_F(SmallFleetFailover, SurvivesAnyRackWithoutARecorder) {
  for (const std::size_t node_count : {3, 4}) {
    for (const char* rack : {"r0", "r1", "r2"}) {
      start_cluster(node_count, 3, 6);
      for (const NodeEntry& entry : get_rack(rack)) cluster->get_host(entry.name).crash(true);
      for (const VolumeSpec& spec : specs) {
        EXPECT_TRUE(caller->run_task(write_volume(get_transport(), spec.properties.name)))
            << node_count << " nodes without " << rack;
      }
    }
  }
}

}  // namespace
}  // namespace fhv
