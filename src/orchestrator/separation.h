#pragma once

// Finds better nodes for members that share a host or a rack. Each function returns nullopt if there is none.

#include "orchestrator/plan.h"

namespace fhv {

// True if the volume is healthy enough for an optional change of its members.
bool can_separate_members(const VolumeView& volume);
// Also true without the witness that a failover has displaced, since one rack then holds all the data.
bool can_separate_copies(const Planner& planner, const VolumeView& volume);
std::optional<Relocation> choose_separate_mirror(Planner& planner, const VolumeView& volume);
std::optional<Relocation> choose_separate_witness(Planner& planner, const VolumeView& volume);

}  // namespace fhv
