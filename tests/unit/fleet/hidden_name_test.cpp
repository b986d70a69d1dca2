#include <gtest/gtest.h>

#include "fleet/volumes.h"
#include "support/simulated_cluster.h"

namespace fhv {
namespace {

// Random faults seldom reach this state, because a volume that has moved leaves tombstones on other nodes.
TEST(CreateVolume, RefusesANameThatThreeSilentNodesMayOwn) {
  SimulatedCluster cluster({.node_count = 6, .rack_count = 6});
  cluster.start_hosts();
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

}  // namespace
}  // namespace fhv
