#pragma once

#include "fleet/view.h"
#include "rpc/transport.h"

namespace fhv {

// Suspends or resumes every volume and shard of `tenant`, and its key volume. Without `requested_state`, they follow
// the key volume, which must be available. Success means that a scan has found each in that state. After a failure,
// call it again.
Task<Status> set_suspension(Transport& transport, std::string tenant, std::optional<bool> requested_state,
                            std::string initiator);

// Returns the tenants with a volume whose state differs from that of their key volume, as after a killed command.
std::set<std::string> list_partial_suspensions(const FleetView& view);

}  // namespace fhv
