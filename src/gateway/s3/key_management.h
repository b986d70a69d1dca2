#pragma once

// Manages access keys and tenants' quotas, with an administrator's credential.

#include "client/client.h"
#include "gateway/s3/access_key.h"

namespace fhv::s3 {

// `key` gives the scope and the name; a new id is drawn unless it has one. A tenant's first key creates its key volume.
Task<Result<AccessKey>> create_access_key(Transport& transport, Client& client, AccessKey key);

// Lists the keys of the bucket or tenant of `scope`, or with an empty name those of all, each once. Revoked keys are
// left out. A bucket also lists the tenant keys that have been used on it. Otherwise, a tenant key that only buckets
// have recorded is `suspended`, and one whose revocation only buckets have recorded is `revoking`.
Task<Result<std::vector<bucket::KeyEntry>>> list_access_keys(Transport& transport, Client& client, AccessKey scope);

// Yields the entries of one bucket or key volume, the revoked ones too. Unless `id` is 0, it selects the volume.
Task<Result<std::vector<bucket::KeyEntry>>> list_stored_keys(Client& client, std::string name, VolumeId id = {});

// After success, no request with `key` succeeds on any gateway. After a failure, call it again.
Task<Status> revoke_access_key(Transport& transport, Client& client, AccessKey key);
// Lists the bucket's key `key` as revoked in the key volume of `tenant`, which it creates if needed. Only backups and
// imports read such an entry.
Task<Status> store_tenant_revocation(Transport& transport, Client& client, std::string tenant, AccessKey key);
// Ends the suspension of a key after an accepted loss. It never undoes a recorded revocation, so a tenant key needs
// every bucket of its tenant.
Task<Status> resume_access_key(Transport& transport, Client& client, AccessKey key);

// Sets the quota of all buckets of `tenant`, which must have had a key. After a failure, call it again.
Task<Status> set_tenant_quota(Transport& transport, Client& client, std::string tenant, std::uint64_t quota);
// Subjects every bucket of `tenant` to its quota, and returns their unused allowances. Fails with `unknown`.
Task<Status> collect_allowances(Transport& transport, Client& client, std::string tenant);
// Yields the used bytes of all buckets of `tenant`.
Task<Result<std::uint64_t>> fetch_tenant_usage(Transport& transport, Client& client, std::string tenant);
// The same, and returns the unused allowances. It does not wait for a bucket that an import or a restore has locked.
Task<Result<std::uint64_t>> collect_tenant_usage(Transport& transport, Client& client, std::string tenant);

}  // namespace fhv::s3
