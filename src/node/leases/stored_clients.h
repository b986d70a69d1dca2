#pragma once

#include "node/volume.h"

namespace fhv {

// Fails with `busy` for a client that `volume` has recorded, and that may be unable to renew a lease: a disk's writer,
// a tree's session or NFS export, or an access key of a bucket that has objects. A session does not count once
// `time_without_renewal` exceeds its timeout. It reads the store, so `volume` may be detached.
Task<Status> check_no_stored_clients(Volume& volume, Duration time_without_renewal);

}  // namespace fhv
