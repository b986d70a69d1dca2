// The calls between nodes that a role change costs, and the further ones if a peer does not answer.

#include "protocol/method_names.h"
#include "protocol/peer_messages.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

using CallCounts = std::map<std::string_view, int>;

class MoveCalls : public VolumeFixture {
 protected:
  // Omits the calls that depend on the volume's size, and those that idle nodes make too.
  CallCounts count_calls(const std::function<void()>& change_role) {
    CallCounts counts;
    cluster->network.set_call_observer([&](const ReceivedCall& call) {
      if (call.client_name != "operator") ++counts[get_method_name(call.method)];
      return ReplyObserver();
    });
    change_role();
    run_for(1s);
    cluster->network.set_call_observer({});
    for (const char* name : {"split_changes", "pull_changes", "fetch_fragment", "compare_index", "keep_position",
                             "publish_hints", "sync_fleet_state"})
      counts.erase(name);
    return counts;
  }

  void reject_exchanges(std::string client_name, std::string server_name) {
    filter.is_rejected = [=](const ReceivedCall& call) {
      return call.client_name == client_name && call.server_name == server_name &&
             call.method == std::to_underlying(Method::exchange);
    };
  }

  VolumeStatus get_local_status(const std::string& node_name) {
    return caller->call_node(node_name, LocateRequest{.volume = volume_id, .includes_history = true}).value();
  }

  void expect_informed_nodes(std::initializer_list<const char*> node_names) {
    const Generation generation = get_configuration().generation;
    for (const char* name : node_names) EXPECT_EQ(get_local_status(name).configuration.generation, generation) << name;
  }
};

// The exchanges are the move's id for the mirror, two votes, and the announcements to the witness and one copy.
const CallCounts kMoveCallCounts{{"locate", 1},      {"subscribe", 2}, {"forward", 2},          {"probe", 1},
                                 {"verb", 1},        {"get_node", 1},  {"start_generation", 1}, {"exchange", 5},
                                 {"release_copy", 2}};

TEST_F(MoveCalls, MoveOfTheOwnerRepeatsNoCall) {
  CallCounts expected = kMoveCallCounts;
  ++expected["locate"];  // The former owner measures the interruption.
  EXPECT_EQ(count_calls([&] { move_copy("n0", "n3"); }), expected);
  expect_informed_nodes({"n0", "n1", "n2", "n3"});
  EXPECT_FALSE(get_local_status("n0").has_data);
}

TEST_F(MoveCalls, MoveOfTheMirrorRepeatsNoCall) {
  EXPECT_EQ(count_calls([&] { move_copy("n1", "n3"); }), kMoveCallCounts);
  expect_informed_nodes({"n0", "n1", "n2", "n3"});
  EXPECT_FALSE(get_local_status("n1").has_data);
}

TEST_F(MoveCalls, ReplacementOfTheWitnessRepeatsNoCall) {
  const Target target{volume_id, get_node("n0").id, get_configuration().generation};
  const VerbRequest request{.target = target, .verb = Verb::replace_witness, .node_name = "n3"};
  const CallCounts expected{{"probe", 1}, {"get_node", 1}, {"start_generation", 1}, {"exchange", 5}};
  EXPECT_EQ(count_calls([&] { ASSERT_TRUE(caller->call_node("n0", request)); }), expected);
  expect_informed_nodes({"n0", "n1", "n2", "n3"});
}

TEST_F(MoveCalls, CopyReleasesAnotherOnlyAfterASync) {
  const ReleaseCopyRequest request{{volume_id, get_node("n1").id, get_configuration().generation}, get_node("n3")};
  SimulatedHost& mirror = cluster->get_host("n1");
  {
    const ProcessContext context(mirror.get_process());
    mirror.get_store().set_stalled(true);
    mirror.get_store().set_gaps(volume_id, {});
  }
  EXPECT_FALSE(caller->call_node("n1", request, {.timeout = 500ms}));
  {
    const ProcessContext context(mirror.get_process());
    mirror.get_store().set_stalled(false);
  }
  EXPECT_TRUE(caller->call_node("n1", request).value().is_synced);
}

TEST_F(MoveCalls, WitnessStoresTheIdOfAMoveThatTheMirrorMisses) {
  reject_exchanges("n0", "n1");
  start_slow_move();
  EXPECT_EQ(get_local_status("n2").started_moves, std::vector{parse_move_id("slow")});
}

TEST_F(MoveCalls, FormerOwnerInformsTheMembersIfItsSuccessorIsCutOff) {
  cluster->network.set_call_observer([&](const ReceivedCall& call) {
    if (call.method == std::to_underlying(Method::exchange) &&
        decode<ExchangeRequest>(call.body)->action == Action::accept) {
      for (const char* name : {"n0", "n1", "n2"}) cluster->network.block_link(name, "n3");
    }
    return ReplyObserver();
  });
  const Configuration configuration = get_configuration();
  const MovePlan plan{.id = parse_move_id("move"),
                      .source = configuration.owner.id,
                      .source_name = "n0",
                      .destination_name = "n3",
                      .hands_off_when_ready = true};
  const Target target{volume_id, get_node("n3").id, configuration.generation};
  ASSERT_TRUE(caller->call_node("n3", SeedRequest{target, plan, configuration.owner}));
  run_for(300ms);
  cluster->network.set_call_observer({});
  for (const char* name : {"n1", "n2"}) EXPECT_EQ(get_local_status(name).configuration.owner.name, "n3") << name;
}

}  // namespace
}  // namespace fhv
