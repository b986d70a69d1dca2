#pragma once

#include "fleet/view.h"
#include "rpc/transport.h"

namespace fhv {

// Yields a view that has the volumes of `tenant`, or all if that is empty. It reads only their records unless so many
// nodes are unresponsive that only the name index can show that none is hidden. Fails if no node answers.
Task<Result<FleetView>> scan_tenant(Transport& transport, std::string tenant);

// The same, and fails with `unreachable` if a volume may be hidden.
Task<Result<FleetView>> scan_whole_tenant(Transport& transport, std::string tenant);

}  // namespace fhv
