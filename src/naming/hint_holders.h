#pragma once

#include <algorithm>

#include "rpc/transport.h"

namespace fhv {

// A fleet of up to this many nodes has no hints, since asking all of its nodes costs no more.
inline constexpr std::size_t kHintHolderCount = 16;
inline constexpr std::size_t kHintCopyCount = 3;

// Returns how long a process keeps asking holders and members before it asks all `node_count` nodes. Those few are most
// often silent because they are overloaded, and every process would then ask every node
// (journal/decisions/full-size-run.md).
constexpr Duration compute_sweep_delay(std::size_t node_count) {
  constexpr std::size_t kSmallFleetSize = 100;
  return static_cast<std::int64_t>(node_count - std::min(node_count, kSmallFleetSize)) * 20ms;
}

// Derives from an inventory the nodes that hold location hints, spread over its racks and hosts. They are few, so a
// node's connections for publishing do not grow with the fleet. Inventories that differ slightly agree on most of them.
class HintHolders {
 public:
  explicit HintHolders(const std::vector<NodeEntry>& inventory = {});

  bool is_empty() const { return holders_.empty(); }
  // These return kHintCopyCount node names, or none if is_empty().
  std::vector<std::string> select_by_name(std::string_view volume_name) const;
  std::vector<std::string> select_by_id(VolumeId volume) const;

 private:
  std::vector<NodeEntry> holders_;
};

}  // namespace fhv
