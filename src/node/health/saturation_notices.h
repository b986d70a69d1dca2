#pragma once

#include "node/volume_table.h"

namespace fhv {

// While the host is saturated, tells the other copies of this node's volumes so. Their PeerMonitors must know that
// before the host falls silent, since it then looks like a dead one. Precondition: options.measure_saturation is set.
Task<> run_saturation_notices(NodeContext& node, const VolumeTable& volumes);

}  // namespace fhv
