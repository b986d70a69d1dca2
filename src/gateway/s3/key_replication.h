#pragma once

#include "client/client.h"

namespace fhv::s3 {

// Gives the standby cluster the keys that `volume` of the source lists as its own, and their revocations. It never
// undoes a revocation, and removes no key of the standby. A tenant's key volume is created as needed. A bucket gets
// only revocations, since the standby's bucket of that name need not be a copy. An import adds its keys.
Task<Status> copy_access_keys(Client& source, Transport& standby_transport, Client& standby, Configuration volume);

}  // namespace fhv::s3
