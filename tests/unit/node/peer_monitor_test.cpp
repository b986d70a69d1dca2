// Failure detection by real nodes on a virtual clock.

#include "node/peer_monitor.h"

#include <gtest/gtest.h>

#include "client/block_client.h"
#include "fleet/volumes.h"
#include "protocol/admin_messages.h"
#include "support/simulated_cluster.h"

namespace fhv {
namespace {

// A client writes continuously to a volume with owner n0 and mirror n1.
class PeerMonitorTest : public testing::Test {
 protected:
  PeerMonitorTest() {
    cluster_.start_hosts();
    const VolumeSpec spec{{.name = "disk", .size_bytes = kMiB}, "n0", "n1"};
    EXPECT_TRUE(caller_->run_task(create_volume(caller_->get_transport(), spec, "test")));
    disk_ = caller_->run_task(block::DiskClient::open_disk(*client_, "disk", "", 1s)).value();
    caller_->spawn(write_continuously());
    cluster_.simulator.run_for(1s);
  }
  ~PeerMonitorTest() override { caller_->cancel_tasks(); }

  Task<> write_continuously() {
    while (true) {
      EXPECT_TRUE(co_await disk_->write_range(0, Bytes::copy_from("written")));
      ++write_count_;
      co_await sleep_for(10ms);
    }
  }

  std::uint64_t count_failovers_during(const NetworkOptions& options, Duration duration) {
    cluster_.network.set_options(options);
    cluster_.simulator.run_for(duration);
    cluster_.network.set_options({});
    cluster_.simulator.run_for(options.max_delay);
    std::uint64_t failover_count = 0;
    for (const SimulatedHost& host : cluster_.hosts) {
      failover_count += caller_->call_node(host.get_name(), GetNodeRequest{}, {.timeout = 1h}).value().failover_count;
    }
    return failover_count;
  }

  bool wait_for_writes(Duration timeout) {
    const std::uint64_t expected_count = write_count_ + 2;  // The first may have been acknowledged before the fault.
    return cluster_.simulator.run_until([&] { return write_count_ >= expected_count; }, timeout);
  }

  // Half of all messages are delayed, some for longer than the timeouts of a probe and of a ballot.
  NetworkOptions congestion_{.delay_probability = 0.5, .reset_probability = 0.001, .max_delay = 3s};
  SimulatedCluster cluster_{{}};
  std::unique_ptr<SimulatedCaller> caller_ = cluster_.create_caller("gateway");
  std::unique_ptr<Client> client_ = create_client(caller_->get_transport(), {.retry_timeout = 1h});
  std::unique_ptr<block::DiskClient> disk_;
  std::uint64_t write_count_ = 0;
};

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

TEST_F(PeerMonitorTest, StalledLogOfMirrorFailsOverWhileAClientWaits) {
  cluster_.get_host("n1").get_store().set_stalled(true);
  EXPECT_TRUE(wait_for_writes(4s));
}

TEST_F(PeerMonitorTest, ShortLogStallDuringAnActivationWithoutClientsCausesNoFailover) {
  caller_->cancel_tasks();
  cluster_.simulator.run_for(10s);
  cluster_.get_host("n1").get_store().set_stalled(true);
  const Configuration configuration = caller_->call_node("n0", LocateRequest{.name = "disk"}).value().configuration;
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
