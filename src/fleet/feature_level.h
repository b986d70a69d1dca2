#pragma once

#include "fleet/view.h"

namespace fhv {

// Fails with `unsupported` if a node of `nodes` answered with a level below `level`. Any node can become a member of a
// volume, so pass the whole fleet. `feature_name` is for the error message.
//
// An unresponsive node does not block a feature. If it returns with an earlier version, it cannot decode the
// configurations that use the feature, and so stays unresponsive for those volumes.
Status require_feature_level(const NodeTable& nodes, FeatureLevel level, std::string_view feature_name);

// The same, and also if a program below `level` is connected to one of `nodes`.
Status require_upgraded_programs(const NodeTable& nodes, FeatureLevel level, std::string_view feature_name);

// Like require_feature_level, for a feature that leaves no mark in a configuration. Also fails with `unreachable` if a
// node does not answer, unless all nodes were seen with `level` before.
Status require_upgraded_nodes(const NodeTable& nodes, FeatureLevel level, std::string_view feature_name);
// Fails with `wrong_state` if `node` is below the level that all nodes of the fleet `nodes` once had.
Status check_member_level(const NodeTable& nodes, const NodeStatus& node);
// Raises NodeIntent::common_node_level if every node of the fleet `nodes` has answered, and passes it on to new nodes.
Task<> record_node_level(Transport& transport, NodeTable nodes);

// To be called before a volume starts to use a feature that earlier gateways, orchestrators or commands lack.
// Fails like require_upgraded_programs.
// Otherwise it stores `level` on the nodes, which from then on refuse the scans of such programs.
Task<Status> enable_feature(Transport& transport, const NodeTable& nodes, FeatureLevel level, std::string feature_name);

}  // namespace fhv
