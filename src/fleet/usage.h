#pragma once

#include "fleet/volumes.h"

namespace fhv {

// Fails with `busy` if a client has the volume open. It takes up to kLeaseDuration after a client's crash. A client
// that reaches none of the nodes that answer does not count.
Task<Status> check_volume_unused(Transport& transport, const VolumeView& volume);

}  // namespace fhv
