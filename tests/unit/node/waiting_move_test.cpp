// An offline move that is queued or paused outlasts a network fault that has ended.

#include "volume_fixture.h"

namespace fhv {
namespace {

// The parameter lists the nodes that the destination n3 cannot call during the fault.
class WaitingOfflineMove : public VolumeFixture, public testing::WithParamInterface<std::set<std::string>> {
 protected:
  void reject_calls_for(Duration duration) {
    filter.is_rejected = [](const ReceivedCall& call) {
      return call.client_name == "n3" && GetParam().contains(std::string(call.server_name));
    };
    run_for(duration);
    filter.is_rejected = [](const ReceivedCall&) { return false; };
  }
};

TEST_P(WaitingOfflineMove, CompletesAfterAPause) {
  start_slow_move(true);
  set_node_intent("n1", {.is_drain_paused = true});
  reject_calls_for(8s);
  run_for(5min);
  ASSERT_TRUE(get_view().move);
  EXPECT_EQ(get_view().move->last_error, "");
  set_node_intent("n1", {.is_drain_paused = false});
  run_for(1min);
  EXPECT_EQ(format_members(), "n0 n3 n2");
}

TEST_P(WaitingOfflineMove, CompletesAfterTheQueue) {
  // A destination runs 16 transfers at a time.
  while (specs.size() < 24) {
    specs.push_back({make_spec(fmt::format("v{}", specs.size())).properties, "n0", "n1"});
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.back(), "test")));
  }
  ASSERT_EQ(caller->run_task(access_volumes(true)), specs.size());
  for (const FleetView view = scan(); const auto& [id, volume] : view.volumes) {
    const Configuration& configuration = volume.configuration;
    const MovePlan plan{.id = parse_move_id("slow"),
                        .source = configuration.mirror.id,
                        .source_name = "n1",
                        .destination_name = "n3",
                        .hands_off_when_ready = true,
                        .is_offline = true,
                        .rate_limit = kDataSize / 128};
    const Target target{id, get_node("n3").id, configuration.generation};
    ASSERT_TRUE(caller->call_node("n3", SeedRequest{target, plan, configuration.owner}));
  }
  run_for(2s);
  reject_calls_for(20s);
  run_for(10min);
  for (const FleetView view = scan(); const auto& [id, volume] : view.volumes)
    EXPECT_EQ(volume.configuration.mirror.name, "n3") << volume.configuration.properties.name;
}

INSTANTIATE_TEST_SUITE_P(Faults, WaitingOfflineMove,
                         testing::Values(std::set<std::string>{"n0"}, std::set<std::string>{"n0", "n1"}));

}  // namespace
}  // namespace fhv
