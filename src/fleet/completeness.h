#pragma once

// The checks that precede whatever relies on a volume or a role being absent, such as the erasure of a node. A node
// that does not answer, or that the caller's inventory lacks, is no evidence of absence. Precondition of each: `view`
// is from a scan with ScanOptions::proves_absence.

#include "fleet/view.h"

namespace fhv {

// Fails with `wrong_state` if a node that answered lists a node that the caller's inventory lacks, or has on another
// host or in another rack. A node's inventory may lack entries, since that hides nothing from the caller.
Status check_inventories(const FleetView& view);

// True if only the name index could show that `view` has every volume, and the scan has not read it. One node that is
// neither answering nor retired suffices: nothing records which other members of a volume were erased or removed.
bool lacks_name_index(const FleetView& view);

// Fails with `unreachable` if a volume or a shard that `view` lacks may exist on the unresponsive nodes.
Status check_unreported_volumes(const FleetView& view);

// Fails if no node answered, and otherwise like the two functions above.
Status check_complete_view(const FleetView& view);

}  // namespace fhv
