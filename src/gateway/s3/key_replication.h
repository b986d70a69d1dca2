#pragma once

#include <set>

#include "client/client.h"
#include "gateway/s3/access_key.h"
#include "volume/bucket/import_commands.h"

namespace fhv::s3 {

// Like revoke_access_key, but the revocation outlasts the key's bucket, so that backup passes and imports apply it.
// `requesting_tenant` is empty for an operator.
Task<Status> revoke_key_at_all_sites(Transport& transport, Client& client, AccessKey key,
                                     std::string requesting_tenant = {});

// Stores only the part of that revocation which outlasts the bucket: on every node, or in the key volume of
// `requesting_tenant`, since a tenant must not be able to grow what every node stores.
Task<Status> record_key_revocation(Transport& transport, Client& client, AccessKey key,
                                   std::string requesting_tenant = {});

// Sets `is_revoked` in those `keys` of a stream whose revocation this cluster has recorded: for an operator, one of
// `tenants`, or the tenant of any bucket that had `name`. `name` is the bucket that imports them. With `is_increment`
// it exists, and has the state of its own keys. Yields the keys that only the stream revokes, which the caller records
// once it is imported.
Task<Result<std::vector<AccessKey>>> merge_revocations(Transport& transport, Client& client, std::string name,
                                                       bool is_increment, std::set<std::string> tenants,
                                                       std::vector<bucket::ImportSettings::Key>& keys);

// Gives the standby cluster the keys that `volume` of the source lists as its own, and their revocations. It never
// undoes a revocation, and removes no key of the standby. A tenant's key volume is created as needed. A bucket gets
// only revocations, since the standby's bucket of that name need not be a copy. An import adds its keys. The
// revocations that a key volume has recorded for buckets are copied as by copy_revocations.
Task<Status> copy_access_keys(Client& source, Transport& standby_transport, Client& standby, Configuration volume);

// For a pass that takes only the volumes `names`, and so no key volume. Gives the standby's buckets among them the
// revocations that their tenants have recorded at the source, which can have deleted those buckets.
Task<Status> copy_tenant_revocations(Client& source, Transport& standby_transport, Client& standby,
                                     std::vector<std::string> names);

// Gives the standby cluster the source's fleet-wide revocations: of the API tokens, which are valid wherever their
// secret is, and of the access keys whose volume the source may have deleted. `token_names` are revoked too.
// Credentials belong to one cluster, so their revocations stay there.
Task<Status> copy_revocations(Transport& source, Transport& standby_transport, Client& standby,
                              std::vector<std::string> token_names);

}  // namespace fhv::s3
