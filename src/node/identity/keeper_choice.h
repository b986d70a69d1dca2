#pragma once

#include "io/task.h"
#include "protocol/status.h"

namespace fhv {

struct NodeContext;

struct KeeperSet {
  std::vector<Member> keepers;  // Sorted by name, and without boots.
  // A position is published once this many keepers store it. So many outlast the failure of any other host or, with
  // three racks or more, any other rack.
  std::uint32_t write_quorum = 0;
  std::vector<KeeperEpoch> epochs;  // In which the keepers were chosen, in their order. It omits the epoch 0.

  std::uint64_t get_epoch(NodeId keeper) const;
  // Any set of this many keepers has one that stores the last published position.
  std::size_t get_read_quorum() const { return keepers.size() - write_quorum + 1; }
  bool operator==(const KeeperSet&) const = default;
};

// Yields the keepers for `node`: at most one per other host, and with three racks or more two per other rack.
// The result depends on which nodes run, and not on the order in which they started. The keepers of `fit_set`
// need no probe, and only a bounded number of probes may fail.
Task<KeeperSet> choose_keepers(NodeContext& node, KeeperSet fit_set);

}  // namespace fhv
