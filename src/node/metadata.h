#pragma once

// The node's values in the store's metadata.

#include "node/identity/disk_check.h"
#include "node/identity/keeper.h"
#include "node/registry/entry_table.h"
#include "protocol/inventory_messages.h"
#include "protocol/name_index_messages.h"
#include "protocol/peer_messages.h"

namespace fhv {

inline constexpr std::uint32_t kMetadataVersion = 1;

// Stored under the key "node".
struct NodeMetadata {
  std::uint32_t version = kMetadataVersion;
  NodeId id;
  std::string name;
  NodeIntent intent;
  std::vector<Member> known_peers;
  std::vector<std::string> root_key_ids;  // Of the credential that the node last had. Empty up to version 0.3.0.
};

struct ScrubPosition {
  std::uint64_t pass_start_ms = 0;  // Unix time; 0 if no pass is planned.
  VolumeId volume;
  Address cursor;
  bool has_difference = false;  // Before `cursor`, in this pass.
};

// What the scrub could not repair in one copy.
struct ScrubFindings {
  VolumeId volume;
  std::vector<AddressRange> lost_ranges;
  std::optional<AddressRange> unverified_range;  // Holds further lost ranges.
  std::optional<Address> difference;
};

// Stored under the key "scrub".
struct ScrubState {
  ScrubPosition position;
  std::vector<ScrubFindings> findings;
};

// Stored under the key "fleet".
struct FleetRecord {
  PublishedInventory inventory;
  Revocations revocations;
};

struct LoadedMetadata {
  std::optional<NodeMetadata> node;          // Absent in an empty store.
  std::vector<Record> records;               // Each stored under "volume/" and its id in hexadecimal.
  NameIndexRecord name_index;                // Stored under "name_index".
  std::vector<NameEntry> name_entries;       // Each page is stored under "names/" and its number.
  DiskRecord disk;                           // Stored under "disk".
  std::vector<KeptPosition> kept_positions;  // Each stored under "kept/" and the node's id in hexadecimal.
  std::vector<EntrySlot> entry_slots;        // Each stored under "entry/" and its index.
  FleetRecord fleet;
  InventoryVote inventory_vote;  // Stored under "inventory_vote".
};

// An unreadable value is an error, never an absent record.
Result<LoadedMetadata> load_node_metadata(Store& store);
void save_node_metadata(Store& store, const NodeMetadata& metadata);
// Precondition: load_node_metadata has succeeded, so every record is readable.
std::optional<Record> load_record(Store& store, VolumeId volume);
void save_record(Store& store, const Record& record);
void save_name_index_record(Store& store, const NameIndexRecord& record);
void save_name_page(Store& store, std::uint32_t page, const std::vector<NameEntry>& entries);
void save_disk_record(Store& store, const DiskRecord& record);
void save_kept_position(Store& store, const KeptPosition& kept);
void save_entry_slot(Store& store, const EntrySlot& slot);
void save_fleet_record(Store& store, const FleetRecord& record);
void save_inventory_vote(Store& store, const InventoryVote& vote);
ScrubState load_scrub_state(Store& store);
void save_scrub_state(Store& store, const ScrubState& state);

}  // namespace fhv
