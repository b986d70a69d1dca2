#pragma once

// Finds the quota for a refused command (journal/decisions/tenant-quota.md). Any caller may stop at any step, and any
// number may run at once. The references must outlive each task.

#include "client/bucket_allowances.h"

namespace fhv::s3 {

// Lets `bucket` use `missing_bytes` more, if need be from the other buckets' unused allowances. Yields the refusal,
// or `ok` if the caller should repeat its command. That includes a quota which other buckets have only reserved again.
Task<Result<bucket::Outcome>> extend_allowance(Client& client, VolumeClient& bucket, std::uint64_t missing_bytes);

// The same for `range`, which is `root` or one of its range shards. It also refuses for the bucket's own quota.
Task<Result<bucket::Outcome>> extend_range_allowance(Client& client, VolumeClient& root, VolumeClient& range,
                                                     std::uint64_t missing_bytes);

// A command that was killed, or a deletion within a tree, leaves the sizes under a total quota overstated. Recounts
// them for the tenant of `bucket` unless that was done recently, and yields whether its buckets may now use more.
Task<bool> correct_tenant_sizes(Transport& transport, Client& client, VolumeClient& bucket);

// Subjects `bucket` to the quota of its tenant, if there is one. Call it before an access key is added to a bucket: a
// quota that is set after this check finds the bucket.
Task<Status> apply_tenant_quota(Client& client, VolumeClient& bucket);

}  // namespace fhv::s3
