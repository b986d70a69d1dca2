#pragma once

#include "client/client.h"
#include "gateway/s3/access_key.h"

namespace fhv::s3 {

// Like revoke_access_key. The next backup pass gives the standby the revocation, even if the key's bucket is deleted.
Task<Status> revoke_key_at_all_sites(Transport& transport, Client& client, AccessKey key);

// Gives the standby cluster the keys that `volume` of the source lists as its own, and their revocations. It never
// undoes a revocation, and removes no key of the standby. A tenant's key volume is created as needed. A bucket gets
// only revocations, since the standby's bucket of that name need not be a copy. An import adds its keys.
Task<Status> copy_access_keys(Client& source, Transport& standby_transport, Client& standby, Configuration volume);

// Gives the standby cluster the source's fleet-wide revocations: of the API tokens, which are valid wherever their
// secret is, and of the access keys whose volume the source may have deleted. `token_names` are revoked too.
// Credentials belong to one cluster, so their revocations stay there.
Task<Status> copy_revocations(Transport& source, Transport& standby_transport, Client& standby,
                              std::vector<std::string> token_names);

}  // namespace fhv::s3
