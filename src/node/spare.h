#pragma once

#include "node/node_context.h"

namespace fhv {

// Yields a node outside `current` that can host a copy. Probes a few random ones, preferring other racks than this
// one's.
Task<std::optional<Member>> find_spare(NodeContext& node, Configuration current);

}  // namespace fhv
