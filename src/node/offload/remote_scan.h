#pragma once

#include <functional>

#include "store/store.h"

namespace fhv {

// Calls `visit` with the remote extents in all layers of the copy, a page at a time, with a pass of the event loop
// between two pages. Yields the time that it has taken of the event loop.
Task<Result<Duration>> scan_remote_extents(Store& store, VolumeId volume,
                                           std::function<void(const RemoteExtent&)> visit);

}  // namespace fhv
