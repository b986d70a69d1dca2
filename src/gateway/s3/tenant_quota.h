#pragma once

// Carries allowances between a tenant's key volume and its buckets (journal/tenant-quota.md). Any caller may stop at
// any step, and any number may run at once. The references must outlive each task.

#include "client/client.h"
#include "volume/bucket/commands.h"

namespace fhv::s3 {

// Subjects `bucket` to its tenant's quota, and returns what it does not use of its allowance, which is everything if it
// is deleted. It asks again before it grows. Yields its used bytes.
Task<Result<std::uint64_t>> return_allowance(VolumeClient& key_volume, VolumeClient& bucket);

// Lets `bucket` use `missing_bytes` more, if need be from the other buckets' unused allowances. Yields the refusal,
// or `ok` if the caller should repeat its command. That includes a quota which other buckets have only reserved again.
Task<Result<bucket::Outcome>> extend_allowance(Client& client, VolumeClient& bucket, std::uint64_t missing_bytes);

// Subjects `bucket` to the quota of its tenant, if there is one. Call it before an access key is added to a bucket: a
// quota that is set after this check finds the bucket.
Task<Status> apply_tenant_quota(Client& client, VolumeClient& bucket);

}  // namespace fhv::s3
