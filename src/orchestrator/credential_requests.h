#pragma once

// The requests on credentials that the command line and the HTTP API share.

#include "fleet/revocations.h"
#include "orchestrator/json.h"
#include "rpc/transport.h"

namespace fhv {

// Yields the entries of a grant that cover the current volumes with `names`.
Task<Result<std::vector<std::string>>> bind_volume_names(Transport& transport, std::vector<std::string> names);

// {"name", "revoked", "node_count", "unreachable"}.
Json format_revocation(const std::string& name, const RevocationReport& report);

}  // namespace fhv
