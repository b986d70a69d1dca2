// Open leases: what they cost, and that the check before a deletion finds them.

#include "fleet/usage.h"
#include "gateway_fixture.h"
#include "io/timeouts.h"
#include "protocol/lease_messages.h"

namespace fhv {
namespace {

constexpr std::uint64_t kCut = 1;

// The gateway has a snapshot of each disk open. Nothing but the lease records that.
class LeaseTest : public GatewayFixture {
 protected:
  LeaseTest() : GatewayFixture(8) {
    open_disks(3);
    const ProcessContext context(gateway->get_process());
    for (const auto& disk : disks) holds.push_back(disk->hold_snapshot_open(kCut, HoldMode::open));
  }
  void SetUp() override { cluster.simulator.run_for(1s); }

  std::string_view check_usage(const std::string& name = "d0") {
    const LocatedVolume located = admin->run_task(find_volume(admin->get_transport(), name)).value();
    const Status status = admin->run_task(check_snapshot_unused(admin->get_transport(), located, kCut, name));
    return status ? "unused" : get_error_name(status.error().code);
  }

  void drain_members(bool erases_nodes) {
    for (const char* name : {"n0", "n1", "n2"}) drain_node(name, erases_nodes);
  }
};

TEST_F(LeaseTest, IdleClientSendsNothingAndStillCounts) {
  transport.reset_counts();
  cluster.simulator.run_for(1h);
  EXPECT_EQ(transport.count_control_calls(), 0);
  EXPECT_EQ(check_usage(), "busy");
}

TEST_F(LeaseTest, ClosedVolumeIsUnusedAtOnceAndTheOthersStayOpen) {
  const Instant start_time = cluster.simulator.get_time();
  holds.front().reset();
  EXPECT_EQ(check_usage(), "unused");
  EXPECT_LT(cluster.simulator.get_time() - start_time, 1s);
  EXPECT_EQ(check_usage("d1"), "busy");
}

TEST_F(LeaseTest, DestroyedClientEndsItsLeasesAlthoughItsConnectionsStay) {
  close_client();
  EXPECT_EQ(check_usage(), "unused");
}

TEST_F(LeaseTest, LeaseOutlastsItsConnectionOnlyByTheGracePeriod) {
  gateway->get_process().freeze(false);
  cluster.simulator.run_for(1min);
  EXPECT_EQ(check_usage(), "busy");
  gateway->get_process().resume();
  transport.is_offline = true;
  for (const char* name : {"n0", "n1", "n2"}) transport.disconnect(name);
  const Instant start_time = cluster.simulator.get_time();
  EXPECT_EQ(check_usage(), "unused");
  EXPECT_GE(cluster.simulator.get_time() - start_time, kLeaseDuration);
  transport.is_offline = false;
  cluster.simulator.run_for(kLeaseDuration);
  EXPECT_EQ(check_usage(), "busy");
}

TEST_F(LeaseTest, IdleClientFollowsThreeQuickDrains) {
  drain_members(/*erases_nodes=*/true);
  EXPECT_EQ(check_usage(), "busy");
  EXPECT_EQ(transport.call_counts[Method::locate] + transport.call_counts[Method::find_names], 0);
  cluster.simulator.run_for(1min);
  EXPECT_EQ(check_usage(), "busy");
}

TEST_F(LeaseTest, FrozenClientCountsAtTheFormerMembers) {
  gateway->get_process().freeze(false);
  drain_members(/*erases_nodes=*/false);
  cluster.simulator.run_for(1h);
  // The search for the volume ends before these answer.
  for (const char* name : {"n0", "n1", "n2"}) cluster.network.block_link(name, "operator");
  const LocatedVolume located = admin->run_task(find_volume(admin->get_transport(), "d0")).value();
  for (const char* name : {"n0", "n1", "n2"}) cluster.network.unblock_link(name, "operator");
  EXPECT_FALSE(admin->run_task(check_snapshot_unused(admin->get_transport(), located, kCut, "d0")));
}

TEST_F(LeaseTest, IdleClientThatMissedEveryMoveSearchesForTheNewMembers) {
  transport.is_offline = true;
  for (const char* name : {"n0", "n1", "n2"}) transport.disconnect(name);
  drain_members(/*erases_nodes=*/true);
  transport.is_offline = false;
  cluster.simulator.run_for(10s);
  EXPECT_EQ(check_usage(), "busy");
}

TEST_F(LeaseTest, RebootedHostsGiveNoEvidenceUntilClientsHaveNoticed) {
  for (SimulatedHost& host : cluster.hosts) {
    host.crash(/*loses_power=*/true);
    host.node_options.host_uptime = 5s;
    cluster.network.block_link(host.get_name(), "gateway");  // Only a keepalive probe would cause a reset.
  }
  cluster.start_hosts();
  cluster.simulator.run_for(10s);
  EXPECT_EQ(check_usage(), "busy");
  close_client();
  cluster.simulator.run_for(kConnectionLossDetectionTime);
  EXPECT_EQ(check_usage(), "unused");
}

TEST_F(LeaseTest, LeaseSurvivesRepeatedRestartsOfItsNodes) {
  for (int restart_index = 0; restart_index < 2; ++restart_index) {
    for (SimulatedHost& host : cluster.hosts) host.crash(/*loses_power=*/false);
    cluster.simulator.run_for(1min);
    cluster.start_hosts();
    EXPECT_EQ(check_usage(), "busy");
    cluster.simulator.run_for(1min);
    EXPECT_EQ(check_usage(), "busy");
  }
}

TEST_F(LeaseTest, TenantLeasesOnlyItsOwnVolumesAndOutdatedUpdatesAreRefused) {
  const Lease own{{1}, disks[0]->get_configuration().volume, {kCut}};
  const Lease foreign{{2}, disks[1]->get_configuration().volume, {kCut}};
  close_client();
  cluster.simulator.run_for(1s);
  cluster.network.set_identity("gateway", {.name = "tenant", .volumes = {"d0"}});
  const LeaseSessionReply reply = gateway->call_node("n0", UpdateLeasesRequest{{1}, 5, 0, {own, foreign}}).value();
  EXPECT_EQ(reply.rejected_ids, std::vector{foreign.id});
  EXPECT_EQ(reply.statuses.size(), 1);
  EXPECT_FALSE(gateway->call_node("n0", UpdateLeasesRequest{{1}, 4, 0}));
  EXPECT_FALSE(gateway->call_node("n0", UpdateLeasesRequest{{1}, 7, 6}));
  EXPECT_EQ(check_usage("d0"), "busy");
  EXPECT_EQ(check_usage("d1"), "unused");
}

}  // namespace
}  // namespace fhv
