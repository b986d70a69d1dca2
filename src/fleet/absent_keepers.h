#pragma once

#include "fleet/view.h"

namespace fhv {

// A keeper that is dead during its drain is released by no epoch (R28), and only a running node replaces it. So this
// fails with `unreachable` if one of `node_names` is such a keeper, and an unresponsive node without a drain may have
// so many of them that its failovers cannot end. `nodes` is a recent query of the whole fleet.
Status check_keepers_of_absent_nodes(const NodeTable& nodes, const std::set<std::string>& node_names);

}  // namespace fhv
