#pragma once

#include "ownership/configuration.h"

namespace fhv {

// True if the two copies of `configuration` may have replaced another copy by their own votes, and no third node is
// known to have heard of it. Were both retired, the replaced copy would continue the earlier generation (R21).
bool needs_recorder(const Configuration& configuration);

}  // namespace fhv
