// Searches by a client whose inventory lacks every member of a volume.

#include <gtest/gtest.h>

#include "client/locator.h"
#include "fleet/move.h"
#include "protocol/client_messages.h"
#include "support/partial_inventory.h"
#include "support/simulated_cluster.h"

namespace fhv {
namespace {

TEST(StaleInventoryTest, VolumeOnUnlistedNodesIsNotReportedAsAbsent) {
  SimulatedCluster cluster({.node_count = 9, .rack_count = 9});
  cluster.start_hosts();
  const std::unique_ptr<SimulatedCaller> caller = cluster.create_caller("gateway");
  ASSERT_TRUE(caller->run_task(
      create_volume(caller->get_transport(), {{.name = "disk", .size_bytes = kMiB}, "n0", "n1"}, "test")));
  const Configuration disk = caller->call_node("n0", LocateRequest{.name = "disk"}).value().configuration;
  PartialInventory inventory(caller->get_transport(), {"n0", "n1", disk.witness.name});
  const ProcessContext context(caller->get_process());
  Locator locator(inventory);
  const auto get_search_error = [&](const std::string& name, VolumeId volume) {
    return get_error_name(caller->run_task(locator.locate_volume(name, volume)).error().code);
  };

  EXPECT_EQ(get_search_error("disk", {}), "unreachable");
  EXPECT_EQ(get_search_error("disk", disk.volume), "unreachable");
  EXPECT_EQ(get_search_error("", disk.volume), "unreachable");
  const VolumeId absent_id{disk.volume.value + 1};
  EXPECT_EQ(get_search_error("absent", {}), "not_found");
  EXPECT_EQ(get_search_error("disk", absent_id), "not_found");
  EXPECT_EQ(get_search_error("", absent_id), "not_found");
}

}  // namespace
}  // namespace fhv
