#pragma once

#include "node/volume.h"

namespace fhv {

// For a copy that is asked to take over from a node that is slow or in maintenance. Yields the new mirror: the witness,
// or a spare if the copy does not fit there. The copy of a slow node is rebuilt at once, so its space is reserved, and
// it stays where it is without that. A maintenance needs only the changes, so it falls back to such a witness.
Task<std::optional<Member>> choose_planned_mirror(Volume& volume, bool can_witness_host_copy, bool is_copy_slow);

}  // namespace fhv
