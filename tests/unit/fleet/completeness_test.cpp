#include "fleet/completeness.h"

#include <ranges>

#include "fleet/record_audit.h"
#include "stale_inventory_fixture.h"

namespace fhv {
namespace {

class Completeness : public StaleInventoryFixture {
 protected:
  FleetView scan_for_absence() { return caller->run_task(scan_fleet(get_transport(), {.proves_absence = true})); }
};

TEST_F(Completeness, ToleratesDeadHostsThatHideNoVolume) {
  const std::vector<Member> others = list_other_nodes();
  stop_nodes({configuration.owner, others[0], others[1], others[2], others[3]});
  EXPECT_TRUE(check_complete_view(scan_for_absence()));
}

TEST_F(Completeness, KeepsUnresponsiveNodesThatOnlyOneInventoryLists) {
  const std::vector<Member> others = list_other_nodes();
  for (const Member& node : others | std::views::drop(1)) omit_from_inventory(node.name, list_members());
  omit_from_inventory("operator", list_members());
  stop_nodes(list_members());

  const FleetView view = scan_for_absence();

  EXPECT_EQ(view.nodes.list_unreachable().size(), 3);
  EXPECT_FALSE(check_inventories(view));
  EXPECT_EQ(view.nodes.get_unreported_volumes(), std::vector<std::string>{"v0"});
}

TEST_F(Completeness, RefusesAnotherRackButNotAShorterInventory) {
  omit_from_inventory(list_other_nodes().front().name, list_members());
  EXPECT_TRUE(check_complete_view(scan_for_absence()));

  std::vector<NodeEntry> entries = cluster->network.get_inventory();
  entries.back().rack = "r0";
  cluster->network.set_inventory("n3", entries);
  EXPECT_FALSE(check_complete_view(scan_for_absence()));
}

TEST_F(Completeness, FindsAVolumeThatARackEditHasConfined) {
  caller->spawn(audit_records(get_transport(), scan().nodes));
  cluster->simulator.run_for(1s);
  std::vector<NodeEntry> entries = cluster->network.get_inventory();
  for (NodeEntry& entry : entries) {
    if (std::ranges::count(list_members(), entry.name, &Member::name) > 0) entry.rack = "edited";
  }
  for (const NodeEntry& entry : entries) cluster->network.set_inventory(entry.name, entries);
  cluster->network.set_inventory("operator", entries);
  stop_nodes(list_members());
  EXPECT_FALSE(check_unreported_volumes(scan_for_absence()));
}

TEST_F(Completeness, RefusesWithoutAMajorityOfTheRegistrars) {
  stop_nodes(list_other_nodes());
  EXPECT_FALSE(check_unreported_volumes(scan_for_absence()));
}

}  // namespace
}  // namespace fhv
