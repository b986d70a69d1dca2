#pragma once

#include "lost_disk_fixture.h"

namespace fhv {

// Twelve nodes in twelve racks with the volume v0, and the means to give processes different inventories.
class StaleInventoryFixture : public LostDiskFixture {
 protected:
  void SetUp() override {
    start_cluster(12, 12, 1);
    configuration = scan().volumes.begin()->second.configuration;
  }

  std::vector<Member> list_members() const {
    return {configuration.owner, configuration.mirror, configuration.witness};
  }

  // Returns the running nodes that are no members of `configuration`.
  std::vector<Member> list_other_nodes() const {
    std::vector<Member> nodes;
    for (const SimulatedHost& host : cluster->hosts) {
      const std::optional<Member> node = host.get_member();
      if (node && find_role(configuration, node->id) == Role::none) nodes.push_back(*node);
    }
    return nodes;
  }

  void omit_from_inventory(const std::string& process_name, const std::vector<Member>& nodes) {
    std::vector<NodeEntry> entries = cluster->network.get_inventory();
    std::erase_if(entries,
                  [&](const NodeEntry& entry) { return std::ranges::count(nodes, entry.name, &Member::name); });
    cluster->network.set_inventory(process_name, std::move(entries));
  }

  void stop_nodes(const std::vector<Member>& nodes) {
    for (const Member& node : nodes) stop_node(node);
  }
};

}  // namespace fhv
