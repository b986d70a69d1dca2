#pragma once

// The checks that precede the deletion or the replacement of content. Each fails with `busy` if a client uses it, and
// otherwise unless the owner confirms that none does. They take up to kLeaseDuration after a client's crash, an NFS
// or S3 client's last request or a node's restart.

#include "fleet/volumes.h"

namespace fhv {

// Before a deletion without --force.
Task<Status> check_volume_unused(Transport& transport, LocatedVolume located);
// The same for the snapshot `path` with `cut`.
Task<Status> check_snapshot_unused(Transport& transport, LocatedVolume located, std::uint64_t cut, std::string path);
// Before a restore.
Task<Status> check_content_replaceable(Transport& transport, LocatedVolume located);

}  // namespace fhv
