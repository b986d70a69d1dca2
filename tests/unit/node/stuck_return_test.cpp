// A drain ends although a host is slow or fails while it takes its roles back.

#include "volume_fixture.h"

namespace fhv {
namespace {

// The 40 copies of n1 have missed a write. Without n1's returns, the drain of r0 takes 3 s.
class StuckReturns : public SimulatedFleet {
 protected:
  void SetUp() override {
    data_size = 512 * kKiB;
    start_cluster(/*node_count=*/12, /*rack_count=*/6, /*volume_count=*/240);
  }

  void set_host_intent(const SetIntentRequest& request) {
    const std::vector<NodeEntry> entries = select_nodes(get_transport(), "", {"n1"}).value();
    ASSERT_TRUE(require_answers(caller->run_task(set_intent(get_transport(), entries, request))));
  }

  void write_and_limit_links() {
    cluster->simulator.run_for(5s);
    ASSERT_EQ(caller->run_task(access_volumes(true)), specs.size());
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), 2 * kMiB);
    cluster->network.set_link_rate("n1", 100 * kKiB);
  }

  void start_returns_after(const SetIntentRequest& absence, const SetIntentRequest& presence) {
    set_host_intent(absence);
    write_and_limit_links();
    set_host_intent(presence);
    cluster->simulator.run_for(5s);
  }

  void start_returns_after_crash() {
    cluster->get_host("n1").crash(/*loses_power=*/false);
    write_and_limit_links();
    cluster->get_host("n1").start();
    cluster->simulator.run_for(20s);
  }

  void expect_prompt_drain() {
    const std::unique_ptr<SimulatedCaller> command = cluster->create_caller("command");
    const Future<Status> result;
    command->spawn([](Task<Status> drain, Future<Status> future) -> Task<> {
      future.set_value(co_await drain);
    }(drain_nodes(command->get_transport(), get_rack("r0"), {}, {}), result));
    ASSERT_TRUE(cluster->simulator.run_until([&] { return result.is_ready(); }, 30s));
    ASSERT_TRUE(result.get_value()) << result.get_value().error().message;
    cluster->network.set_link_rate("n1", kGiB);
    cluster->network.set_cpu_costs("n1", {});
    EXPECT_EQ(count_roles(get_rack("r0")), 0);
    EXPECT_EQ(caller->run_task(access_volumes(false)), specs.size());
  }
};

TEST_F(StuckReturns, DrainEndsAfterASlowMark) {
  start_returns_after({.slow_cause = SlowCause::link}, {.slow_cause = SlowCause::none});
  expect_prompt_drain();
}

TEST_F(StuckReturns, DrainEndsIfTheReturningHostStaysUnreachable) {
  start_returns_after({.slow_cause = SlowCause::link}, {.slow_cause = SlowCause::none});
  cluster->get_host("n1").get_process().freeze(/*stops_clock=*/false);
  expect_prompt_drain();
}

// As those of 0.5 do.
TEST_F(StuckReturns, DrainEndsIfOwnersRefuseToEndADisplacementDuringAReturn) {
  start_returns_after({.slow_cause = SlowCause::link}, {.slow_cause = SlowCause::none});
  cluster->get_host("n1").get_process().freeze(/*stops_clock=*/false);
  const FleetView view = scan();
  std::set<VolumeId> returning_ids;
  for (const auto& [id, volume] : view.volumes) {
    if (volume.move) returning_ids.insert(id);
  }
  ASSERT_FALSE(returning_ids.empty());
  FunctionFilter filter;
  filter.is_rejected = [&](const ReceivedCall& call) {
    if (call.method != std::to_underlying(VerbRequest::kMethod)) return false;
    const VerbRequest request = decode<VerbRequest>(call.body).value();
    if (request.verb == Verb::abort) returning_ids.erase(request.target.volume);
    return request.verb == Verb::end_displacement && returning_ids.contains(request.target.volume);
  };
  cluster->network.set_call_filter(&filter);
  expect_prompt_drain();
  cluster->network.set_call_filter(nullptr);
}

TEST_F(StuckReturns, DrainEndsIfTheHostFailsAfterItsMaintenance) {
  start_returns_after({.is_in_maintenance = true}, {.is_in_maintenance = false});
  cluster->get_host("n1").get_process().freeze(/*stops_clock=*/false);
  expect_prompt_drain();
}

TEST_F(StuckReturns, DrainGivesUpOutdatedCopiesBehindASlowLink) {
  start_returns_after_crash();
  expect_prompt_drain();
}

TEST_F(StuckReturns, DrainGivesUpOutdatedCopiesOnAStarvedHost) {
  start_returns_after_crash();
  cluster->network.set_cpu_costs("n1", {10ms, 40ms});
  expect_prompt_drain();
}

}  // namespace
}  // namespace fhv
