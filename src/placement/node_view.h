#pragma once

#include <span>

#include "protocol/status.h"
#include "rpc/transport.h"

namespace fhv {

// A node of the inventory, with its answer to a query.
struct NodeView {
  NodeEntry entry;
  std::optional<NodeStatus> status;  // Absent if the node did not answer.
  std::string error;                 // Why it did not answer.
  bool has_denied_access = false;
  bool is_unlisted = false;  // The entry is from another node's inventory, since the local one lacks it.
  // The entries of its inventory that the local one lacks or contradicts. Set only by a scan that proves absence.
  std::vector<NodeEntry> differing_entries;
  bool is_retired = false;      // It answered with a banned id, so it has no status.
  bool has_peer_drain = false;  // Other nodes store its drain, which it may have missed.
  // It has started with a new disk under that drain. It needs no draining, but gets no role until an operator acts.
  bool awaits_rebalance = false;
};

// True if the node can be erased after its drain, so it must hold nothing that is needed. Precondition: it answered.
inline bool has_drain(const NodeView& node) { return node.status->intent.is_draining || node.has_peer_drain; }

// True if the node answered and accepts new roles.
inline bool is_schedulable(const NodeView& node) {
  if (!node.status || node.awaits_rebalance || has_hung_disk(*node.status)) return false;
  const NodeIntent& intent = node.status->intent;
  return !intent.is_cordoned && !intent.is_draining && !intent.is_in_maintenance;
}

// Returns the highest NodeIntent::common_node_level of `nodes`. A node below it can get no role.
inline FeatureLevel get_common_node_level(std::span<const NodeView> nodes) {
  FeatureLevel level = FeatureLevel::base;
  for (const NodeView& node : nodes) {
    if (node.status) level = std::max(level, node.status->intent.common_node_level);
  }
  return level;
}

}  // namespace fhv
