#pragma once

#include "rpc/transport.h"

namespace fhv {

// Returns one node each of a few other hosts in the rack of `node_name`. Observers with another `seed` get others.
std::vector<std::string> choose_rack_neighbours(Transport& transport, const std::string& node_name, std::uint64_t seed);

}  // namespace fhv
