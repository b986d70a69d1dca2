#include <gtest/gtest.h>

#include "fleet/volumes.h"
#include "support/simulated_cluster.h"

namespace fhv {
namespace {

// Makes every node look like one of version 0.2.0 to a creator, so that the fleet gets no name index.
class WithoutNameIndex final : public CallFilter {
 public:
  Result<Bytes> filter_request(const ReceivedCall& call) override { return call.body; }
  Result<Bytes> filter_reply(const ReceivedCall& call, Result<Bytes> reply) override {
    if (!reply || call.method != std::to_underlying(Method::find_names)) return reply;
    ScanReply decoded = decode<ScanReply>(*reply).value();
    decoded.node.name_index.reset();
    return encode(decoded);
  }
};

// The parameter is true if the fleet has a name index.
class HiddenName : public testing::TestWithParam<bool> {
 protected:
  void start_hosts(SimulatedCluster& cluster) {
    if (!GetParam()) cluster.network.set_call_filter(&filter_);
    cluster.start_hosts();
  }

 private:
  WithoutNameIndex filter_;
};

// Random faults seldom reach this state, because a volume that has moved leaves residual records on other nodes.
TEST_P(HiddenName, RefusesANameThatThreeUnresponsiveNodesMayOwn) {
  SimulatedCluster cluster({.node_count = 6, .rack_count = 6});
  start_hosts(cluster);
  const auto caller = cluster.create_caller("operator");
  const VolumeSpec spec{{.name = "disk", .size_bytes = kMiB}};
  ASSERT_TRUE(caller->run_task(create_volume(caller->get_transport(), spec, "operator")));
  const Configuration configuration = caller->run_task(list_volumes(caller->get_transport())).value().at(0);
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness}) {
    cluster.get_host(member.name).crash(true);
  }

  const Status status = caller->run_task(create_volume(caller->get_transport(), spec, "operator"));

  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::unreachable);
}

class UnresponsiveRacks : public HiddenName {
 protected:
  // Each rack has three nodes.
  void start_cluster(std::size_t rack_count) {
    cluster.emplace(SimulatedCluster::Options{.node_count = 3 * rack_count, .rack_count = rack_count});
    start_hosts(*cluster);
    caller = cluster->create_caller("operator");
    ASSERT_TRUE(create("first"));  // This audits the records.
  }

  Status create(std::string name, std::string owner_name = {}, std::string mirror_name = {}) {
    const VolumeSpec spec{{.name = std::move(name), .size_bytes = kMiB}, std::move(owner_name), std::move(mirror_name)};
    return caller->run_task(create_volume(caller->get_transport(), spec, "operator"));
  }

  void set_unresponsive_racks(const std::set<std::string>& racks) {
    for (const NodeEntry& node : cluster->network.get_inventory()) {
      SimulatedProcess& process = cluster->get_host(node.name).get_process();
      if (process.is_frozen()) process.resume();
      if (racks.contains(node.rack)) process.freeze(false);
    }
  }

  std::optional<SimulatedCluster> cluster;
  std::unique_ptr<SimulatedCaller> caller;
};

TEST_P(UnresponsiveRacks, DoNotHideAVolumeWhoseCopiesShareARack) {
  start_cluster(5);
  ASSERT_TRUE(create("disk", "n0", "n5"));
  for (const char* witness_rack : {"r1", "r2", "r3", "r4"}) {
    set_unresponsive_racks({"r0", witness_rack});
    EXPECT_FALSE(create("disk")) << witness_rack;
    EXPECT_TRUE(create(witness_rack)) << witness_rack;
  }
}

TEST_P(UnresponsiveRacks, DoNotHideAVolumeThatWasCreatedWhileTheOthersWereUnresponsive) {
  start_cluster(3);
  set_unresponsive_racks({"r2"});
  ASSERT_TRUE(create("disk"));
  set_unresponsive_racks({"r0", "r1"});
  EXPECT_EQ(create("disk").error().code, ErrorCode::unreachable);
}

TEST_P(HiddenName, NodeWithAnErasedDiskProvesNoAbsence) {
  SimulatedCluster cluster({.node_count = 6, .rack_count = 6});
  start_hosts(cluster);
  const auto caller = cluster.create_caller("operator");
  const VolumeSpec spec{{.name = "disk", .size_bytes = kMiB}};
  ASSERT_TRUE(caller->run_task(create_volume(caller->get_transport(), spec, "operator")));
  const Configuration configuration = caller->run_task(list_volumes(caller->get_transport())).value().at(0);
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness})
    cluster.get_host(member.name).crash(true);
  cluster.get_host(configuration.witness.name).replace_disk({});
  cluster.get_host(configuration.witness.name).start();

  EXPECT_FALSE(caller->run_task(create_volume(caller->get_transport(), spec, "operator")));
}

INSTANTIATE_TEST_SUITE_P(, HiddenName, testing::Bool());
INSTANTIATE_TEST_SUITE_P(, UnresponsiveRacks, testing::Bool());

}  // namespace
}  // namespace fhv
