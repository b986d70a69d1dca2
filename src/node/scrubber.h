#pragma once

#include "node/volume_table.h"

namespace fhv {

// Reads every complete copy once per NodeOptions::scrub_period, at an even pace, and repairs what fails its checksum.
Task<> run_scrubber(NodeContext& node, const VolumeTable& volumes);

}  // namespace fhv
