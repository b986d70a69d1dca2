#pragma once

#include "volume/bucket/range_commands.h"

namespace fhv::bucket {

// What a fenced range has stored. After a loss, it can be any earlier state.
struct BoundsClaim {
  KeyBounds bounds;
  KeyBounds outgoing;
  BoundsVersion version;
  std::string last_key;  // As in FindLastKey.
};

// Returns the bounds for each of `claims`. They are disjoint and cover all keys (R32). A key that several ranges claim
// goes to the highest version, and one that none claims to a neighbour. Precondition: `claims` is not empty.
std::vector<KeyBounds> repair_bounds(const std::vector<BoundsClaim>& claims);

}  // namespace fhv::bucket
