#pragma once

#include "ownership/configuration.h"
#include "store/store.h"
#include "volume/bucket/key_bounds.h"

namespace fhv {

// Bytes [start, end) of an object. A key is the first byte of an object that is numbered by the key's hash.
struct WrittenRange {
  std::uint64_t object = 0;
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  auto operator<=>(const WrittenRange&) const = default;
};

// What a mutation overwrites, as its client sees it. Totals, timestamps and request slots, which unrelated mutations
// share, are left out. The ranges are sorted and disjoint.
using Footprint = std::vector<WrittenRange>;

// `operations` are those that `command` produced.
Footprint compute_footprint(VolumeKind kind, const Bytes& command, const std::vector<Operation>& operations);
// The ranges that `command` lets a mount cache, and that no other client can then change without a recall.
Footprint compute_granted_ranges(VolumeKind kind, const Bytes& command);
// The object keys of a command to a split bucket. A range does not know the writes that preceded a slice, so the slice
// counts as a write of all its keys.
struct KeyAccess {
  using Bounds = bucket::KeyBounds;
  static Bounds make_full_bounds() { return bucket::make_full_bounds(); }

  std::vector<std::string> written;
  Bounds arrived;
};
KeyAccess compute_key_access(const VolumeProperties& properties, const Bytes& command);
bool has_overlap(const Footprint& footprint, const WrittenRange& range);

}  // namespace fhv
