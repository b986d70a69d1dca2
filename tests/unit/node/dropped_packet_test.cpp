// A link that drops only large packets.

#include "volume_fixture.h"

namespace fhv {
namespace {

class DroppedLargePackets : public VolumeFixture {
 protected:
  void drop_large_packets(const std::string& node_name, bool is_symmetric) {
    for (const char* peer : {"n0", "n1", "n2", "n3", "n4", "n5", "operator"}) {
      cluster->network.limit_message_size(peer, node_name, kMtu);
      if (is_symmetric) cluster->network.limit_message_size(node_name, peer, kMtu);
    }
  }

  void report_owner() {
    ASSERT_TRUE(caller->call_node("n1", ReportUnresponsiveRequest{{volume_id, get_node("n1").id, /*generation=*/1}}));
  }

  // Returns true if a write is acknowledged within `timeout`.
  bool write_within(Duration timeout) {
    bool is_acknowledged = false;
    caller->spawn(repeat_write(is_acknowledged));
    cluster->simulator.run_until([&] { return is_acknowledged; }, timeout);
    caller->cancel_tasks();
    return is_acknowledged;
  }

  Task<> repeat_write(bool& is_acknowledged) {
    while (!is_acknowledged) is_acknowledged = co_await access_volumes(true) == 1;
  }

  static constexpr std::size_t kMtu = 1500;
};

TEST_F(DroppedLargePackets, OwnerIsReplaced) {
  drop_large_packets("n0", /*is_symmetric=*/false);
  ASSERT_TRUE(write_within(40s));
  run_for(2min);
  EXPECT_EQ(format_members(), "n1 n2 n0");
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DroppedLargePackets, NodeThatMissedNoWriteDoesNotTakeItsRoleBack) {
  drop_large_packets("n0", /*is_symmetric=*/false);
  report_owner();
  run_for(1min);
  {
    // TCP's timeout closes the connections that the probes have blocked.
    SimulatedHost& owner = cluster->get_host("n1");
    const ProcessContext context(owner.get_process());
    owner.get_transport().disconnect("n0");
  }
  run_for(2min);
  EXPECT_EQ(format_members(), "n1 n2 n0");
}

TEST_F(DroppedLargePackets, OwnerThatSendsOnlySmallPacketsIsReplacedForGood) {
  for (const char* peer : {"n1", "n2", "n3", "n4", "n5", "operator"})
    cluster->network.limit_message_size("n0", peer, kMtu);
  ASSERT_TRUE(write_within(90s));
  run_for(2min);
  EXPECT_EQ(format_members(), "n1 n2 n0");
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DroppedLargePackets, FaultyMirrorDoesNotReplaceAReportedOwner) {
  drop_large_packets("n1", /*is_symmetric=*/true);
  report_owner();
  run_for(2min);
  EXPECT_EQ(format_members(), "n0 n1 n2");
  ASSERT_TRUE(write_within(10min));
  EXPECT_EQ(get_configuration().owner.name, "n0");
}

}  // namespace
}  // namespace fhv
