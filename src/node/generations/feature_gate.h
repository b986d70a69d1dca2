#pragma once

// A program cannot decode the records of a feature that it lacks. It would take the nodes that report them for
// unresponsive, and then plan repairs, or conclude that a volume does not exist. So it gets `permission_denied`, the
// only error that every version passes on to its user instead of counting it as a missing answer.

#include "node/volume_table.h"
#include "protocol/admin_messages.h"

namespace fhv {

// Raises NodeIntent::enabled_feature_level and starts to store it.
void raise_enabled_feature_level(NodeContext& node, FeatureLevel level);

// Raises NodeIntent::common_node_level and starts to store it. The node then exchanges no call about a volume with a
// node below that level, which therefore gets no role and no data.
void raise_common_node_level(NodeContext& node, FeatureLevel level);

// Fails if the caller is below the fleet's enabled level.
Status check_scan_support(const Identity& identity, const ScanReply& reply);

}  // namespace fhv
