#pragma once

#include "fleet/volumes.h"
#include "protocol/lease_messages.h"

namespace fhv {

// Yields the credential of a client that has a lease with `scope`. It takes up to kLeaseDuration after a client's
// crash. A client that reaches none of the nodes that answer does not count.
Task<std::optional<std::string>> find_lease_user(Transport& transport, const VolumeView& volume, LeaseScope scope);

// Fails with `busy` if a client has the volume open.
Task<Status> check_volume_unused(Transport& transport, const VolumeView& volume);

}  // namespace fhv
