#pragma once

// Carries allowances between a grantor and its holders: a tenant's key volume and its buckets, or a root and its range
// shards (journal/decisions/tenant-quota.md). Any caller may stop at any step, and any number may run at once. The
// references must outlive each task.

#include "client/bucket_client.h"

namespace fhv::bucket {

// Subjects `holder` to an allowance, and returns what it does not use of that, which is everything if it is deleted.
// It asks again before it grows. Yields its used bytes.
Task<Result<std::uint64_t>> return_allowance(VolumeClient& grantor, VolumeClient& holder);

// Does that for every range shard of `root`, unless the bucket has no quota and no allowance. Yields their used bytes.
Task<Result<std::uint64_t>> recall_allowances(VolumeClient& root);

struct Extension {
  RequestAllowance::Reply grant;
  std::uint64_t used_bytes = 0;
};

// Asks for `missing_bytes` more. A root can be its own holder.
Task<Result<Extension>> request_allowance(VolumeClient& grantor, VolumeClient& holder, std::uint64_t missing_bytes,
                                          bool is_contended = false);

// Runs return_allowance for every bucket of the tenant but `excluded`, also after a failure, and adds what each uses to
// `total_used_bytes`.
Task<Status> return_allowances(Client& client, VolumeClient& key_volume, VolumeId excluded,
                               std::uint64_t& total_used_bytes);
// Runs return_allowance for the bucket `root` if its tenant has a quota, and yields whether it has.
Task<Result<bool>> apply_tenant_quota(VolumeClient& key_volume, VolumeClient& root);

}  // namespace fhv::bucket
