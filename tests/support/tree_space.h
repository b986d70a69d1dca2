#pragma once

#include "support/memory_store.h"

namespace fhv {

// How the data shards of a file tree differ from its root's references.
struct TreeSpace {
  std::uint64_t stored_bytes = 0;
  std::uint64_t unreferenced_bytes = 0;
  std::uint64_t missing_bytes = 0;
};

// `copies` has a complete copy of each shard, from the root on.
TreeSpace measure_tree_space(const std::vector<const MemoryCopy*>& copies);

}  // namespace fhv
