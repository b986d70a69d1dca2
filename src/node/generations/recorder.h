#pragma once

#include "node/volume.h"

namespace fhv {

// For a task spawned on the owner, before it serves. If needs_recorder holds, it resumes once a node on a third host
// has stored the configuration, which a node that has banned this one refuses (R21). It does not insist if one host or
// one of three racks has all such nodes, since the volume must survive that failure.
Task<> record_generation(Volume& volume);

}  // namespace fhv
