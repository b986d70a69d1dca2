#pragma once

#include "io/task.h"
#include "ownership/configuration.h"

namespace fhv {

struct NodeContext;

struct KeeperSet {
  std::vector<Member> keepers;  // Sorted by name, and without boots.
  // A position is published once this many keepers store it. So many outlast the failure of any other host or, with
  // three racks or more, any other rack.
  std::uint32_t write_quorum = 0;

  // Any set of this many keepers has one that stores the last published position.
  std::size_t get_read_quorum() const { return keepers.size() - write_quorum + 1; }
  bool operator==(const KeeperSet&) const = default;
};

// Yields the keepers for `node`: at most one per other host, and with three racks or more at most two per rack.
// It keeps those of `retained` that the inventory allows, and asks a bounded number of unresponsive candidates.
Task<KeeperSet> choose_keepers(NodeContext& node, std::vector<Member> retained);

}  // namespace fhv
