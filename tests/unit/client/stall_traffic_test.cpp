// What a gateway sends while many of its volumes are stalled.

#include "gateway_fixture.h"
#include "naming/hint_holders.h"
#include "protocol/poll_messages.h"

namespace fhv {
namespace {

constexpr std::size_t kNodeCount = 40, kDiskCount = 100;

class StallTrafficTest : public GatewayFixture {
 protected:
  StallTrafficTest() : GatewayFixture(kNodeCount) { open_disks(kDiskCount); }

  std::size_t count_control_calls(Duration period) {
    transport.reset_counts();
    cluster.simulator.run_for(period);
    return transport.count_control_calls();
  }
};

TEST_F(StallTrafficTest, OnlyMembersArePolledWhileOneAnswersAndTheRateFalls) {
  for (const char* name : {"n0", "n1"}) cluster.get_host(name).crash(/*loses_power=*/false);
  start_writes(1s);
  EXPECT_LT(count_control_calls(5s), 2 * kDiskCount);
  const std::size_t early_poll_count = transport.call_counts[Method::poll_volumes];
  cluster.simulator.run_for(15s);
  EXPECT_EQ(transport.call_counts[Method::find_names] + transport.call_counts[Method::locate], 0);
  const std::size_t late_count = count_control_calls(5s);
  const std::size_t late_poll_count = transport.call_counts[Method::poll_volumes];
  EXPECT_LT(late_poll_count, early_poll_count / 3);
  EXPECT_LE(late_count - late_poll_count, 3 * kHintHolderCount);  // The lookups of hints are at least 2 s apart.

  cluster.start_hosts();
  EXPECT_LT(wait_for_writes(), 5s);
}

TEST_F(StallTrafficTest, OutageOfAllNodesCausesFewSweeps) {
  for (SimulatedHost& host : cluster.hosts) host.crash(/*loses_power=*/false);
  start_writes(3s);
  EXPECT_LT(count_control_calls(60s), 20 * kNodeCount);
  EXPECT_LE(transport.call_counts[Method::find_names] + transport.call_counts[Method::locate], 8 * kNodeCount);
  cluster.start_hosts();
  EXPECT_LT(wait_for_writes(), 10s);
}

TEST_F(StallTrafficTest, FrozenMembersGetNoCallWhileOneIsOverdue) {
  for (const char* name : {"n0", "n1", "n2"}) cluster.get_host(name).get_process().freeze(false);
  start_writes(4s);
  cluster.simulator.run_for(2s);
  count_control_calls(2s);
  EXPECT_EQ(transport.call_counts[Method::poll_volumes] + transport.call_counts[Method::report_unresponsive], 0);
}

TEST_F(StallTrafficTest, CongestionThatDelaysEveryWriteCausesFewPolls) {
  cluster.network.set_link_rate("n0", kGiB);  // Without any rate, the latency limits the throughput too.
  cluster.network.set_options({.min_latency = 150ms, .max_latency = 200ms});
  std::size_t poll_count = 0;
  cluster.network.set_call_observer([&](const ReceivedCall& call) {
    if (call.method == std::to_underlying(Method::poll_volumes))
      poll_count += decode<PollVolumesRequest>(call.body)->polls.size();
    return nullptr;
  });
  for (int second = 0; second < 30; ++second) {
    start_writes(1s);
    cluster.simulator.run_for(1s);
  }
  wait_for_writes();
  EXPECT_EQ(transport.call_counts[Method::io], 30 * kDiskCount);
  EXPECT_LT(transport.count_control_calls(), 3 * kDiskCount);
  EXPECT_LT(poll_count, 10 * kDiskCount);
}

TEST_F(StallTrafficTest, AllVolumesOfAnUnreachableOwnerFindARelay) {
  cluster.network.block_link("gateway", "n0");
  start_writes();
  EXPECT_LT(wait_for_writes(), 2s);
  EXPECT_EQ(disks.back()->get_configuration().owner.name, "n0");
}

class DroppedLargePacketTest : public GatewayFixture {
 protected:
  DroppedLargePacketTest() : GatewayFixture(4) { open_disks(1); }
};

TEST_F(DroppedLargePacketTest, MemberWithAnIntactPathRelaysUntilTheDirectOneIsRepaired) {
  for (const char* name : {"n0", "n1"}) cluster.network.limit_message_size("gateway", name, 1500);
  start_writes();
  EXPECT_LT(wait_for_writes(), 20s);
  const auto write_for_two_minutes = [&] {
    for (int count = 0; count < 120 && !HasFailure(); ++count) {
      cluster.simulator.run_for(1s);
      transport.reset_counts();
      start_writes();
      EXPECT_LT(wait_for_writes(), 10ms);
    }
  };
  write_for_two_minutes();
  EXPECT_EQ(transport.call_counts[Method::relay_io], 1);

  cluster.network.limit_message_size("gateway", "n0", SIZE_MAX);
  transport.disconnect("n0");  // The simulated connections do not retransmit.
  write_for_two_minutes();
  EXPECT_EQ(transport.call_counts[Method::relay_io], 0);
  EXPECT_EQ(disks[0]->get_configuration().generation, 1);
}

TEST_F(StallTrafficTest, CrashedOwnerIsReplacedWithinHalfASecond) {
  cluster.get_host("n0").crash(/*loses_power=*/false);
  start_writes();
  EXPECT_LT(wait_for_writes(), 500ms);
}

TEST_F(StallTrafficTest, FrozenOwnerIsReplacedWithinThreeSeconds) {
  cluster.get_host("n0").get_process().freeze(false);
  start_writes();
  EXPECT_LT(wait_for_writes(), 3s);
  EXPECT_LT(transport.count_control_calls(), 2 * kDiskCount);
}

}  // namespace
}  // namespace fhv
