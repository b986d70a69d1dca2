#pragma once

#include "client/client.h"

namespace fhv::s3 {

// Gives the standby cluster the keys that `volume` of the source lists as its own, and their revocations. It never
// undoes a revocation, and removes no key of the standby. A tenant's key volume is created as needed. The keys of a
// bucket go only to an existing bucket with the same name and tenant.
Task<Status> copy_access_keys(Client& source, Transport& standby_transport, Client& standby, Configuration volume);

}  // namespace fhv::s3
