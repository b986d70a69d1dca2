// A node's status costs a visit of every volume, and a drain requests it once per volume.

#include "volume_fixture.h"

namespace fhv {
namespace {

class NodeStatusRequests : public VolumeFixture {
 protected:
  Task<> request_status() {
    const Result<NodeStatus> status = co_await get_transport().call("n5", GetNodeRequest{});
    cordoned_count += status.value().intent.is_cordoned ? 1 : 0;
  }
  Task<> request_cordon() { co_await set_intent(get_transport(), get_entries("n5"), {.is_cordoned = true}); }

  int cordoned_count = 0;
};

TEST_F(NodeStatusRequests, ShareOneStatusThatFollowsTheirArrival) {
  ASSERT_TRUE(caller->call_node("n5", GetNodeRequest{}));
  SimulatedProcess& process = cluster->get_host("n5").get_process();
  process.freeze(false);
  caller->spawn(request_status());
  caller->spawn(request_cordon());
  caller->spawn(request_status());
  run_for(100ms);
  process.resume();
  run_for(1s);
  EXPECT_EQ(cordoned_count, 2);
}

}  // namespace
}  // namespace fhv
