#pragma once

#include "node/volume.h"

namespace fhv {

// For a task spawned on a member whose catch-up found relearned or retired records of its generation (R13). The members
// may have lost a later generation one after another, so this asks every node of the inventory. It never resumes if one
// of them knows a later generation, and resumes once too few are unresponsive to hide its records.
// `initial_retired_count` is the number of retired nodes when the catch-up began.
Task<> query_fleet_for_successor(Volume& volume, std::size_t initial_retired_count);

}  // namespace fhv
