// The command, the API and the dashboard agree on the drain of a rack that has an unresponsive node.

#include <nlohmann/json.hpp>

#include "fleet/erasure.h"
#include "fleet/name_index_builder.h"
#include "orchestrator/dashboard_data.h"
#include "simulated_fleet.h"

namespace fhv {
namespace {

// Rack r0 has the nodes n0 and n4.
class RackDrainState : public SimulatedFleet {
 protected:
  void SetUp() override { start_cluster(8, 4, 0); }

  void run_drain(const std::vector<NodeEntry>& nodes) {
    const Status status = caller->run_task(drain_nodes(get_transport(), nodes, {}, {}));
    ASSERT_TRUE(status) << status.error().message;
  }

  std::string_view get_api_state(const std::set<std::string>& last_seen_draining_names = {}) {
    return get_state_name(
        caller->run_task(inspect_drain(get_transport(), get_rack("r0"), last_seen_draining_names)).value().state);
  }

  // Yields the state and the nodes that the dashboard of a new orchestrator shows for r0, once its check has ended.
  Task<std::string> describe_dashboard_drain() {
    Reconciler reconciler(get_transport(), {.is_background = true});
    DrainConfirmations confirmations(get_transport());
    co_await reconciler.update_view();
    format_dashboard_drains(reconciler, confirmations);
    co_await sleep_for(4s);
    const Json drain = format_dashboard_drains(reconciler, confirmations).at("r0");
    co_return fmt::format("{} {}", drain.at("state").get<std::string>(), drain.at("nodes").dump());
  }
};

TEST_F(RackDrainState, OmitsAStoppedNodeThatWasNeverDrained) {
  run_drain(select_nodes(get_transport(), "", {"n0"}).value());
  cluster->get_host("n4").crash(false);

  EXPECT_EQ(get_api_state({"n0"}), "none");
  EXPECT_EQ(caller->run_task(describe_dashboard_drain()), R"(drained ["n0"])");
}

TEST_F(RackDrainState, NewOrchestratorWaitsForAStoppedNodeOfTheRack) {
  run_drain(get_rack("r0"));
  cluster->get_host("n4").crash(false);

  EXPECT_EQ(get_api_state(), "blocked");
  EXPECT_EQ(caller->run_task(describe_dashboard_drain()), R"(blocked ["n0","n4"])");

  run_drain(get_rack("r0"));
  EXPECT_EQ(get_api_state(), "drained");
  EXPECT_EQ(caller->run_task(describe_dashboard_drain()), R"(drained ["n0","n4"])");
}

TEST_F(RackDrainState, StaysDrainedWhileItIsSwitchedOffUntilACancellation) {
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("disk"), "test")));
  run_drain(get_rack("r0"));
  for (const char* name : {"n0", "n4"}) cluster->get_host(name).crash(false);
  EXPECT_EQ(get_api_state({"n0", "n4"}), "drained");

  EXPECT_FALSE(caller->run_task(cancel_existing_drain(get_transport(), get_rack("r0"), "rack r0")));
  EXPECT_EQ(get_api_state({"n0", "n4"}), "none");
}

Task<Status> rebuild_index_after(Transport& transport, NodeTable nodes, Duration delay) {
  co_await sleep_for(delay);
  const auto roster =
      co_await update_name_index(transport, std::move(nodes), {.scanned_entries = std::vector<NameEntry>()});
  co_return roster ? Status() : std::unexpected(roster.error());
}

Task<DrainState> inspect_during_rebuild(Transport& transport, std::vector<NodeEntry> rack, NodeTable nodes,
                                        Duration delay) {
  TaskScope scope;
  const Future<Status> rebuilt = start_task(scope, rebuild_index_after(transport, std::move(nodes), delay));
  const Result<DrainStatus> status = co_await inspect_drain(transport, rack, get_node_names(rack));
  EXPECT_TRUE(co_await rebuilt);
  co_return status.value().state;
}

TEST_F(RackDrainState, StaysDrainedDuringARebuildOfTheNameIndex) {
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), make_spec("disk"), "test")));
  run_drain(get_rack("r0"));
  cluster->get_host("n4").crash(false);
  for (Duration delay = 0us; delay < 10ms; delay += 250us) {
    const DrainState state =
        caller->run_task(inspect_during_rebuild(get_transport(), get_rack("r0"), scan().nodes, delay));
    EXPECT_EQ(get_state_name(state), "drained") << delay.count();
  }
}

TEST_F(RackDrainState, CancellationEndsTheScope) {
  run_drain(get_rack("r0"));
  ASSERT_TRUE(caller->run_task(cancel_drain(get_transport(), get_rack("r0"))));
  run_drain(select_nodes(get_transport(), "", {"n0"}).value());
  cluster->get_host("n4").crash(false);

  EXPECT_EQ(get_api_state(), "none");
}

}  // namespace
}  // namespace fhv
