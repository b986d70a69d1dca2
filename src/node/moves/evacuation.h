#pragma once

#include "node/volume.h"

namespace fhv {

// For a task spawned on a copy: asks the other copy to rotate this one out, and resumes only if it did not. A planned
// evacuation keeps the data for the node's return. An unplanned one is for a copy that cannot be repaired (R14).
Task<> evacuate_copy(Volume& volume, bool is_planned);

// For a spawned task: evacuates the copy while the node is in maintenance or slow, retrying until that succeeds.
// A node that only lacks CPU time keeps an idle copy for one grace period.
Task<> run_maintenance(Volume& volume);

}  // namespace fhv
