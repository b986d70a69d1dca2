#pragma once

#include "fleet/view.h"

namespace fhv {

// Asks the members of `claims`, whose activation has an unknown outcome, until they have decided it. Yields true for
// each volume that exists, and false for each cancelled claim. It omits the rest once 30 s have passed without any
// decision. The members have a status in `nodes`.
Task<std::map<VolumeId, bool>> await_activations(Transport& transport, const NodeTable& nodes,
                                                 std::vector<Configuration> claims, std::string initiator);

}  // namespace fhv
