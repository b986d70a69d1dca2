#pragma once

// The node's values in the store's metadata.

#include "protocol/status.h"
#include "store/store.h"

namespace fhv {

inline constexpr std::uint32_t kMetadataVersion = 1;

// Stored under the key "node".
struct NodeMetadata {
  std::uint32_t version = kMetadataVersion;
  NodeId id;
  std::string name;
  NodeIntent intent;
};

struct LoadedMetadata {
  std::optional<NodeMetadata> node;  // Absent in an empty store.
  std::vector<Record> records;       // Each stored under "volume/" and its id in hexadecimal.
};

// An unreadable value is an error, never an absent record (F23).
Result<LoadedMetadata> load_node_metadata(Store& store);
void save_node_metadata(Store& store, const NodeMetadata& metadata);
// Precondition: load_node_metadata has succeeded, so every record is readable.
std::optional<Record> load_record(Store& store, VolumeId volume);
void save_record(Store& store, const Record& record);

}  // namespace fhv
