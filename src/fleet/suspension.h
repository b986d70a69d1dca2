#pragma once

#include "rpc/transport.h"

namespace fhv {

// Suspends or resumes every volume and shard of `tenant`, and its key volume. Without `requested_state`, they follow
// the key volume. Success means that a scan has found each in that state. After a failure, call it again.
Task<Status> set_suspension(Transport& transport, std::string tenant, std::optional<bool> requested_state,
                            std::string initiator);

}  // namespace fhv
