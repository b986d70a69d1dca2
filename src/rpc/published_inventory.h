#pragma once

// Once the inventory is published, the nodes choose each further version of its node list (R36). Every node stores the
// latest one that it knows, and every process fetches a later one from a node.

#include "rpc/transport.h"

namespace fhv {

using InventoryEditId = StrongId<struct InventoryEditIdTag>;

struct PublishedInventory {
  std::uint64_t version = 0;  // 0 is none.
  std::vector<NodeEntry> nodes;
  std::vector<std::string> non_voters;    // The other nodes choose the next version.
  std::vector<InventoryEditId> edit_ids;  // Of the latest versions, oldest first.
};

// Served to every credential.
struct FetchInventoryRequest {
  static constexpr std::uint16_t kMethod = 0x8002;  // As in rpc/node_directory.h.
  using Reply = std::optional<PublishedInventory>;  // Absent unless its version is higher.
  std::uint64_t known_version = 0;
};

// Adopts a later inventory of the node `informant`, if it has one. Yields false if it does not answer. With
// `includes_current_version`, the transport also gets the version that it has, for the digest of its cluster.toml.
Task<bool> fetch_inventory(Transport& transport, std::string informant, bool includes_current_version = false);
// Asks a few random nodes, and yields at the first answer, or after a short time.
Task<> refresh_inventory(Transport& transport, bool includes_current_version = false);

}  // namespace fhv
