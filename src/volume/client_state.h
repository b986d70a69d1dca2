#pragma once

#include <string>
#include <vector>

#include "ownership/configuration.h"

namespace fhv {

struct KeyRange {
  std::string start;
  std::string end;  // Exclusive.
};

// The keys that describe a volume's clients instead of its content: a disk's attachment, and a tree's export rules,
// locks and mount sessions. A snapshot has them too, but they apply only to the head of their own volume.
inline std::vector<KeyRange> list_client_state_ranges(VolumeKind kind) {
  if (kind == VolumeKind::block) return {{"a", "b"}};
  if (kind == VolumeKind::file) return {{"e", "f"}, {"l", "m"}, {"s", "t"}};
  return {};
}

}  // namespace fhv
