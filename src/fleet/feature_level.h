#pragma once

#include "fleet/view.h"

namespace fhv {

// Fails with `unsupported` if a node of `nodes` answered with a level below `level`. Any node can become a member of a
// volume, so pass the whole fleet. `feature_name` is for the error message.
//
// An unresponsive node does not block a feature. If it returns with an earlier version, it cannot decode the
// configurations that use the feature, and so stays unresponsive for those volumes.
Status require_feature_level(const NodeTable& nodes, FeatureLevel level, std::string_view feature_name);

// Fails with `wrong_state` if `node` is below the level that all nodes of the fleet `nodes` once had.
Status check_member_level(const NodeTable& nodes, const NodeStatus& node);
// Raises NodeIntent::common_node_level if every node of the fleet `nodes` has answered, and passes it on to new nodes.
Task<> record_node_level(Transport& transport, NodeTable nodes);
// Yields true if no node below `level` can get a role any more, and records that if it has become true. The node
// `first_node_name` is asked before the whole fleet.
Task<bool> confirm_common_level(Transport& transport, std::string first_node_name, FeatureLevel level);

}  // namespace fhv
