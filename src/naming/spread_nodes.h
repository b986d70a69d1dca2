#pragma once

#include "rpc/transport.h"

namespace fhv {

// Rendezvous hashing that takes a second node of a rack, or of a host, only after a first one of every other.
std::vector<NodeEntry> select_spread_nodes(const std::vector<NodeEntry>& nodes, std::uint64_t seed, std::size_t count);

}  // namespace fhv
