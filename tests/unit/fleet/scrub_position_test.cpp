// A pass of the scrub continues where an interruption left it.

#include "damage_fixture.h"
#include "fleet/maintenance.h"

namespace fhv {
namespace {

using InterruptedScrub = DamageFixture;

TEST_F(InterruptedScrub, ReachesTheLastBlockOnANodeWithSeveralMaintenancesPerPeriod) {
  constexpr std::uint64_t kLastIndex = 1000;
  for (std::uint64_t index = kBlockCount; index <= kLastIndex; ++index) write_block(index);
  cluster->simulator.run_for(10s);
  const Member mirror = configuration.mirror;
  damage_block(mirror, kLastIndex);
  stop_node(mirror);
  cluster->get_host(mirror.name).node_options.scrub_period = 1h;
  start_node(mirror);
  const std::vector<NodeEntry> entries = select_nodes(get_transport(), "", {mirror.name}).value();
  for (int maintenance_count = 0; maintenance_count < 8; ++maintenance_count) {
    cluster->simulator.run_for(10min);
    ASSERT_TRUE(caller->run_task(set_maintenance(get_transport(), entries, true)));
    cluster->simulator.run_for(8min);
    ASSERT_TRUE(has_data(mirror));
    ASSERT_TRUE(caller->run_task(set_maintenance(get_transport(), entries, false)));
  }
  EXPECT_EQ(list_damaged_blocks(mirror), std::vector<std::uint64_t>{});
}

}  // namespace
}  // namespace fhv
