#pragma once

#include "node/node_context.h"

namespace fhv {

// Yields a node outside `current`, and on another host than this one, that can take a copy. It is chosen among a few
// random ones, from the farthest racks. It may be on the witness's host if no other qualifies. With `may_use_headroom`,
// for a volume that cannot serve otherwise, the copy only has to fit.
Task<std::optional<Member>> find_spare(NodeContext& node, Configuration current, bool may_use_headroom = false);

}  // namespace fhv
