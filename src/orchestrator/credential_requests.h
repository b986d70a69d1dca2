#pragma once

// The requests on credentials that the command line and the HTTP API share.

#include "rpc/transport.h"

namespace fhv {

// Yields the entries of a grant that cover the current volumes with `names`.
Task<Result<std::vector<std::string>>> bind_volume_names(Transport& transport, std::vector<std::string> names);

}  // namespace fhv
