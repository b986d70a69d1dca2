// A node becomes a spare mirror or a new witness only if its drain notices that, and its version supports the volume.

#include "fleet/erasure.h"
#include "fleet/snapshots.h"
#include "protocol/peer_messages.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

class NewMember : public VolumeFixture {
 protected:
  // Its reply tells that n3 is not cordoned.
  static bool is_reservation_of_n3(const ReceivedCall& call) {
    return call.method == std::to_underlying(Method::exchange) && call.client_name == "n0" && call.server_name == "n3";
  }

  void cordon_nodes(std::initializer_list<const char*> names) {
    for (const char* name : names) set_node_intent(name, {.is_cordoned = true});
  }

  void expect_drain_of_n3_to_wait() {
    set_node_intent("n3", {.is_cordoned = true, .is_draining = true});
    const FleetView view = caller->run_task(scan_fleet(get_transport(), {.proves_absence = true}));
    ASSERT_EQ(view.volumes.at(volume_id).configuration.generation, 1);
    EXPECT_TRUE(depends_on_nodes(view, view.volumes.at(volume_id), {"n3"}));
    EXPECT_FALSE(depends_on_nodes(view, view.volumes.at(volume_id), {"n4"}));
  }

  Task<> attempt_write() { co_await access_volumes(true); }

  Task<> replace_witness() {
    const VerbRequest request{
        .target = {volume_id, get_node("n0").id, 1}, .verb = Verb::replace_witness, .node_name = "n3"};
    witness_result = co_await get_transport().call("n0", request);
  }

  Result<VolumeStatus> witness_result;
};

TEST_F(NewMember, LastMemberTakesASlowSpareIfNoOtherExists) {
  for (const char* name : {"n3", "n4", "n5"}) set_node_intent(name, {.slow_cause = SlowCause::cpu});
  for (const char* name : {"n1", "n2"}) stop_node(name);
  const Retirement retirement =
      caller->run_task(prepare_retirement(get_transport(), {"n1", "n2"}, false, {.are_nodes_powered_off = true}))
          .value();
  ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));
  run_for(10s);
  EXPECT_TRUE(has_expected_data());
  EXPECT_TRUE(write_data());
}

TEST_F(NewMember, DrainOfASpareWaitsForADelayedVote) {
  cordon_nodes({"n2", "n4", "n5"});
  filter.is_rejected = [](const ReceivedCall& call) {
    return call.method == std::to_underlying(Method::exchange) &&
           decode<ExchangeRequest>(call.body).value().action == Action::accept;
  };
  stop_node("n1");
  caller->spawn(attempt_write());
  run_for(5s);

  expect_drain_of_n3_to_wait();

  filter.is_rejected = nullptr;
  run_for(5s);
  EXPECT_EQ(format_members(), "n0 n3 n2");
}

TEST_F(NewMember, DrainOfANewWitnessWaitsForItsDelayedAnswer) {
  bool has_answered = false;
  filter.rewrite_reply = [&](const ReceivedCall& call, const Bytes& reply) {
    if (is_reservation_of_n3(call) && !std::exchange(has_answered, true)) cluster->network.block_link("n3", "n0");
    return reply;
  };
  caller->spawn(replace_witness());
  ASSERT_TRUE(cluster->simulator.run_until([&] { return has_answered; }, 1s));

  expect_drain_of_n3_to_wait();

  filter.rewrite_reply = nullptr;
  cluster->network.unblock_link("n3", "n0");
  run_for(5s);
  EXPECT_EQ(format_members(), "n0 n1 n3");
}

TEST_F(NewMember, WitnessThatIsCordonedAfterItsProbeIsRefused) {
  bool has_answered = false;
  filter.rewrite_reply = [&](const ReceivedCall& call, const Bytes& reply) {
    const bool is_probe = call.method == std::to_underlying(Method::probe) && call.server_name == "n3";
    if (is_probe && !std::exchange(has_answered, true)) cluster->network.block_link("n3", "n0");
    return reply;
  };
  caller->spawn(replace_witness());
  ASSERT_TRUE(cluster->simulator.run_until([&] { return has_answered; }, 1s));

  cordon_nodes({"n3"});

  filter.rewrite_reply = nullptr;
  cluster->network.unblock_link("n3", "n0");
  run_for(5s);
  EXPECT_EQ(get_error_code(witness_result), ErrorCode::wrong_state);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

}  // namespace
}  // namespace fhv
