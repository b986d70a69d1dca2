#pragma once

#include "fleet/view.h"
#include "rpc/transport.h"

namespace fhv {

// Suspends or resumes every volume and shard of `tenant`, and its key volume. Without `requested_state`, they follow
// the key volume, which must be available. Success means that a scan has found each in that state. After a failure,
// call it again. A resumption changes no other volume while the key volume is unavailable.
Task<Status> set_suspension(Transport& transport, std::string tenant, std::optional<bool> requested_state,
                            std::string initiator);

// Suspends the volumes of `tenant` if its key volume is suspended. It resumes none, since the key volume can have
// missed a suspension.
Task<Status> complete_suspension(Transport& transport, std::string tenant, std::string initiator);

// Returns the tenants whose key volume is suspended while another volume is not, as after a killed command.
std::set<std::string> list_partial_suspensions(const FleetView& view);

}  // namespace fhv
