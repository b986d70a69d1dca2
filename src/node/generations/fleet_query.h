#pragma once

#include <set>

#include "node/volume.h"

namespace fhv {

// For a task spawned on a member whose catch-up found relearned or retired records of its generation (R13). The members
// may have lost a later generation one after another, so this asks every node of its own and its peers' inventories. It
// never resumes if one of them knows a later generation, and resumes once too few are unresponsive to hide its records.
// `answered_names` are the members that the catch-up has heard from: a new node under the name of another can hold a
// record too. `initial_retired_count` is the number of retired nodes when the catch-up began, and
// `rolled_back_count` that of the members whose disks are known to be old.
Task<> query_fleet_for_successor(Volume& volume, std::set<std::string> answered_names,
                                 std::size_t initial_retired_count, std::size_t rolled_back_count = 0);

// For a task of the volume. Asks every node once, and never resumes if one that answers knows a later generation.
Task<> search_for_successor(Volume& volume);

// For a task spawned on a copy that is about to choose a successor alone (R21). The retirement's scan covered only the
// nodes known at that time, so this resumes only once every node that is not retired has answered without a later
// generation.
Task<> confirm_last_member(Volume& volume);

}  // namespace fhv
