#pragma once

#include "store/layers.h"

namespace fhv::store {

// Keys and extents with their tombstones. Unless they come from one head or layer, they can overlap.
struct Versions {
  std::vector<Change> keys;
  std::vector<Extent> extents;

  // Removes everything from `end` on.
  void clip(const Address& end);
};

// What a scan of one address range found in the head or in a layer.
struct LayerVersions {
  Sequence snapshot = kHead;
  Versions versions;
};

// Returns the versions that the head or one of `snapshots` sees, in the order of ChangeBatch. The result does not
// depend on how far the merge of a deleted layer has come. `sources` starts with the head and ends with the oldest.
Versions combine_layers(std::vector<LayerVersions> sources, const std::vector<Sequence>& snapshots);
// Returns the newest version at each address, without the reserved keys.
Versions flatten_layers(std::vector<LayerVersions> sources);

// Returns 1 to `max_count` consecutive chunks of about `chunk_bytes`, or `max_key_count` keys, that cover a prefix of
// `versions`. These lie below `end`, where the last chunk ends if they all fit.
std::vector<ChangeChunk> split_versions(const Versions& versions, const Address& end, std::uint64_t chunk_bytes,
                                        std::size_t max_key_count, std::size_t max_count);

}  // namespace fhv::store
