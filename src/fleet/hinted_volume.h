#pragma once

#include "fleet/volumes.h"

namespace fhv {

// Finds a volume through its location hint, and asks only its members and the registrars. Yields nullopt unless it is
// whole, healthy, and the only volume with `name` in the hints and the name index. No other node has a status in the
// view.
Task<std::optional<LocatedVolume>> find_hinted_volume(Transport& transport, std::string name);

}  // namespace fhv
