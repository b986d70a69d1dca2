// Failure detection by real nodes on a virtual clock.

#include "node/health/peer_monitor.h"

#include "continuous_writer_fixture.h"
#include "protocol/client_messages.h"
#include "protocol/peer_messages.h"

namespace fhv {
namespace {

using PeerMonitorTest = ContinuousWriterFixture;

TEST_F(PeerMonitorTest, DelayedConnectionsCauseNoFailover) { EXPECT_EQ(count_failovers_during(congestion_, 2h), 0); }

TEST_F(PeerMonitorTest, DelayedConnectionsCauseFailoversWithoutEchoes) {
  congestion_.carries_datagrams = false;
  EXPECT_GT(count_failovers_during(congestion_, 2h), 0);
}

TEST_F(PeerMonitorTest, EchoesDoNotDelayTheFailoverOfAFrozenMirror) {
  cluster_.get_host("n1").get_process().freeze(false);
  EXPECT_TRUE(wait_for_writes(2500ms));
}

TEST_F(PeerMonitorTest, EchoesDoNotDelayTheFailoverAcrossAOneWayPartition) {
  cluster_.network.block_link("n0", "n1");
  EXPECT_TRUE(wait_for_writes(2500ms));
}

TEST_F(PeerMonitorTest, OwnerThatHearsNoMemberDoesNotSeal) {
  for (const char* peer : {"n1", "n2"}) cluster_.get_host(peer).get_process().freeze(false);
  cluster_.simulator.run_for(10s);
  for (const char* peer : {"n2", "n1"}) {
    cluster_.get_host(peer).get_process().resume();
    cluster_.simulator.run_for(300ms);
  }
  EXPECT_TRUE(wait_for_writes(1s));
  EXPECT_EQ(get_configuration("n0").generation, 1);
}

TEST_F(PeerMonitorTest, WitnessWithLossyPathPostponesTheVerdictWithinABound) {
  cluster_.network.block_link("n0", "n1");
  const auto lose_datagrams_for = [&](Duration duration) {
    for (int step = 0; step < duration / 200ms; ++step) {
      for (const char* peer : {"n0", "n1"}) cluster_.network.block_link("n2", peer);
      cluster_.simulator.run_for(100ms);
      for (const char* peer : {"n0", "n1"}) cluster_.network.unblock_link("n2", peer);
      cluster_.simulator.run_for(100ms);
    }
  };
  lose_datagrams_for(4s);
  EXPECT_EQ(get_configuration("n2").generation, 1);
  lose_datagrams_for(3s);
  EXPECT_GT(get_configuration("n2").generation, 1);
}

TEST_F(PeerMonitorTest, PeerWithACpuBacklogMayMissEchoesForLonger) {
  SimulatedProcess& mirror = cluster_.get_host("n1").get_process();
  cluster_.network.set_cpu_costs("n1", {.message = 2s});
  cluster_.simulator.run_for(3s);
  mirror.freeze(false);
  cluster_.simulator.run_for(3s);
  mirror.resume();
  cluster_.network.set_cpu_costs("n1", {});
  EXPECT_EQ(count_failovers_during({}, 30s), 0);
}

// The owner is checking the mirror, which answers echoes while every probe of it is lost.
class LostProbeTest : public PeerMonitorTest, private CallFilter {
 protected:
  void lose_probes_for(Duration duration) {
    cluster_.network.set_call_filter(this);
    const Configuration current = get_configuration("n0");
    ASSERT_TRUE(caller_->call_node("n0", ReportUnresponsiveRequest{{current.volume, current.owner.id, 1}}));
    cluster_.simulator.run_for(duration);
  }
  void expect_no_failover() {
    cluster_.network.set_call_filter(nullptr);
    EXPECT_EQ(count_failovers_during({}, 30s), 0);
  }

 private:
  Result<Bytes> filter_request(const ReceivedCall& call) override {
    const bool is_lost = call.server_name == "n1" && call.method == std::to_underlying(Method::probe);
    return is_lost ? Result<Bytes>(make_error(ErrorCode::unknown, "the connection was lost")) : call.body;
  }
  Result<Bytes> filter_reply(const ReceivedCall&, Result<Bytes> reply) override { return reply; }
};

TEST_F(LostProbeTest, ProbeIsRepeatedAfterItsAttemptsHaveFailed) {
  lose_probes_for(1s);
  expect_no_failover();
}

TEST_F(LostProbeTest, SaturatedPeerMayMissEchoesForLonger) {
  lose_probes_for(3s);
  cluster_.get_host("n1").get_process().freeze(false);
  cluster_.simulator.run_for(3s);
  cluster_.get_host("n1").get_process().resume();
  expect_no_failover();
}

TEST_F(PeerMonitorTest, StalledLogOfMirrorFailsOverWhileAClientWaits) {
  cluster_.get_host("n1").get_store().set_stalled(true);
  EXPECT_TRUE(wait_for_writes(4s));
}

TEST_F(PeerMonitorTest, PeerThatAnswersSlowlyGetsLongerForItsSync) {
  cluster_.network.set_options({.min_latency = 250ms, .max_latency = 300ms});
  cluster_.get_host("n1").get_store().set_stalled(true);
  cluster_.simulator.run_for(8s);
  cluster_.get_host("n1").get_store().set_stalled(false);
  EXPECT_TRUE(wait_for_writes(5s));
  EXPECT_EQ(get_configuration("n0").generation, 1);
}

TEST_F(PeerMonitorTest, OwnerThatWakesUpLateStillReplacesAFrozenMirrorInTime) {
  cluster_.get_host("n1").get_process().freeze(false);
  SimulatedProcess& owner = cluster_.get_host("n0").get_process();
  for (int step = 0; step < 17; ++step) {
    owner.freeze(false);
    cluster_.simulator.run_for(170ms);
    owner.resume();
    cluster_.simulator.run_for(5ms);
  }
  EXPECT_EQ(get_configuration("n0").mirror.name, "n2");
}

TEST_F(PeerMonitorTest, ShortLogStallDuringAnActivationWithoutClientsCausesNoFailover) {
  caller_->cancel_tasks();
  cluster_.simulator.run_for(10s);
  cluster_.get_host("n1").get_store().set_stalled(true);
  const Configuration configuration = get_configuration("n0");
  const VerbRequest update{.target = {configuration.volume, configuration.owner.id, configuration.generation},
                           .verb = Verb::update,
                           .properties = configuration.properties};
  EXPECT_TRUE(caller_->call_node("n0", update, {.timeout = 3s}));
  cluster_.simulator.run_for(4s);
  cluster_.get_host("n1").get_store().set_stalled(false);
  EXPECT_EQ(count_failovers_during({}, 10s), 0);
}

}  // namespace
}  // namespace fhv
