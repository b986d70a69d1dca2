#pragma once

// What every node stores about the fleet: the published inventory and the revocations (journal/decisions/inventory.md).

#include "protocol/methods.h"
#include "rpc/crypto.h"
#include "rpc/published_inventory.h"

namespace fhv {

// They merge by union (R37). Each list is sorted.
struct Revocations {
  std::vector<std::string> credential_names;
  std::vector<std::string> token_names;
};

// Returns true if `additions` has a name that `revocations` lacked.
bool merge_revocations(Revocations& revocations, const Revocations& additions);
std::string compute_revocations_digest(const Revocations& revocations);

// The difference between a version and its successor, so that a ballot stays small in a fleet of thousands.
struct InventoryEdit {
  InventoryEditId id;
  std::vector<NodeEntry> stored_nodes;  // Each replaces the entry with its name, or is appended.
  std::vector<std::string> removed_names;
  std::vector<std::string> non_voters;
};

PublishedInventory apply_edit(PublishedInventory base, const InventoryEdit& edit);
inline InventoryEditId get_last_edit_id(const PublishedInventory& inventory) {
  return inventory.edit_ids.empty() ? InventoryEditId{} : inventory.edit_ids.back();
}

struct FleetStateReply {
  std::string node_name;
  bool is_draining = false;
  std::uint64_t inventory_version = 0;
  std::optional<PublishedInventory> inventory;  // If its version is above the known one.
  std::optional<Revocations> revocations;       // If a known digest is given, and differs.
  std::optional<std::uint64_t> drain_digest;    // As in NodeStatus. Absent up to version 0.5.
};

// Durably merges `inventory` and `revocations`, and returns what the sender lacks.
struct SyncFleetStateRequest {
  static constexpr Method kMethod = Method::sync_fleet_state;
  using Reply = FleetStateReply;
  std::uint64_t known_version = UINT64_MAX;
  std::string known_digest;
  std::optional<PublishedInventory> inventory;
  Revocations revocations;
};

// One node's part in the choice of one version.
struct InventoryVote {
  std::uint64_t version = 0;
  std::uint64_t promise = 0;
  std::uint64_t accepted_ballot = 0;
  std::optional<InventoryEdit> accepted_edit;
};

struct InventoryVoteReply {
  std::string node_name;
  bool is_granted = false;
  InventoryVote vote;  // Durable.
};

// Promises `ballot` for `version`, and accepts `edit` if there is one. It is refused if the node has promised a higher
// ballot, or does not store exactly the previous version.
struct VoteOnInventoryRequest {
  static constexpr Method kMethod = Method::vote_on_inventory;
  using Reply = InventoryVoteReply;
  std::uint64_t version = 0;
  std::uint64_t ballot = 0;
  std::optional<InventoryEdit> edit;
};

// Reports that `edit` is chosen. It has no effect on a node whose inventory is not the one that `base_id` made.
struct ApplyInventoryEditRequest {
  static constexpr Method kMethod = Method::apply_inventory_edit;
  using Reply = FleetStateReply;
  InventoryEditId base_id;
  InventoryEdit edit;
};

// Returns the text of the administrator's credential.toml, to the credential for which `proof` was computed.
struct JoinClusterRequest {
  static constexpr Method kMethod = Method::join_cluster;
  using Reply = std::string;
  std::uint64_t expiry_unix_ms = 0;
  std::string proof;
};

// Only a holder of a root key can compute it.
std::string compute_join_proof(const Block256& root_key, const std::string& credential_name,
                               std::uint64_t expiry_unix_ms);

}  // namespace fhv
