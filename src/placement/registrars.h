#pragma once

#include <span>

#include "placement/node_view.h"

namespace fhv {

// A quorum of them survives six dead hosts, even if one of the others has an old disk.
inline constexpr std::size_t kMaxRegistrarCount = 14;

// Returns the registrars for the name index, sorted by name: one node on each host, and the racks in turn. Nodes of
// `current` are preferred, so the result is stable. It is empty unless three hosts qualify.
std::vector<Member> choose_registrars(std::span<const NodeView> nodes, const std::vector<Member>& current);

}  // namespace fhv
