#include "gateway/s3/tenant_quota.h"

#include "base/try.h"
#include "client/bucket_client.h"
#include "fleet/tenant_sizes.h"
#include "gateway/s3/access_key.h"
#include "gateway/s3/bucket_lookup.h"

namespace fhv::s3 {
namespace {

using bucket::execute_operation;
using bucket::request_allowance;
using bucket::return_allowances;

Task<Result<std::shared_ptr<VolumeClient>>> open_key_volume(Client& client, const VolumeClient& bucket) {
  return open_volume_with_retries(client, std::string(kKeyVolumePrefix) + bucket.get_configuration().properties.tenant);
}

}  // namespace

Task<Result<bucket::Outcome>> extend_allowance(Client& client, VolumeClient& bucket, std::uint64_t missing_bytes) {
  using enum bucket::Outcome;
  FHV_TRY_VALUE(co_return, key_volume, co_await open_key_volume(client, bucket));
  FHV_TRY_VALUE(co_return, first, co_await request_allowance(*key_volume, bucket, missing_bytes));
  if (first.grant.is_sufficient) co_return ok;
  std::uint64_t other_bytes = 0;
  const Status returned =
      co_await return_allowances(client, *key_volume, bucket.get_configuration().volume, other_bytes);
  FHV_TRY_VALUE(co_return, second, co_await request_allowance(*key_volume, bucket, missing_bytes));
  if (second.grant.is_sufficient) co_return ok;
  // An unavailable bucket may have held enough.
  if (!returned) co_return std::unexpected(returned.error());
  FHV_TRY_VALUE(co_return, tenant, co_await execute_operation(*key_volume, bucket::GetBucket{}));
  const std::uint64_t quota = tenant.reply.tenant_quota;
  if (quota != 0 && other_bytes + second.used_bytes + missing_bytes > quota) co_return allowance_exhausted;
  co_return second.grant.is_overhead_exceeded ? overhead_exceeded : ok;
}

// The cheaper sources come first: the root, the tenant's free quota, the other ranges, and the other buckets.
Task<Result<bucket::Outcome>> extend_range_allowance(Client& client, VolumeClient& root, VolumeClient& range,
                                                     std::uint64_t missing_bytes) {
  using enum bucket::Outcome;
  FHV_TRY_VALUE(co_return, first, co_await request_allowance(root, range, missing_bytes));
  if (first.grant.is_sufficient) co_return ok;
  if (first.grant.needs_tenant_allowance) {
    FHV_TRY_VALUE(co_return, key_volume, co_await open_key_volume(client, root));
    FHV_TRY_VALUE(co_return, extension, co_await request_allowance(*key_volume, root, missing_bytes));
    FHV_TRY_VALUE(co_return, second,
                  co_await request_allowance(root, range, missing_bytes, !extension.grant.is_sufficient));
    if (extension.grant.is_sufficient || second.grant.is_sufficient) co_return ok;
  }
  const Result<std::uint64_t> shard_bytes = co_await bucket::recall_allowances(root);
  FHV_TRY_VALUE(co_return, last, co_await request_allowance(root, range, missing_bytes));
  if (last.grant.is_sufficient) co_return ok;
  // An unavailable range may have held enough.
  if (!shard_bytes) co_return std::unexpected(shard_bytes.error());
  if (last.grant.needs_tenant_allowance) co_return co_await extend_allowance(client, root, missing_bytes);
  FHV_TRY_VALUE(co_return, info, co_await bucket::run_operation(root, bucket::GetBucket{}));
  const std::uint64_t quota = root.get_configuration().properties.size_bytes;
  const auto needed_bytes = static_cast<std::int64_t>(info.used_bytes + *shard_bytes + missing_bytes);
  if (quota != 0 && std::cmp_greater(needed_bytes, quota)) co_return quota_exceeded;
  co_return last.grant.is_overhead_exceeded ? overhead_exceeded : ok;
}

Task<bool> correct_tenant_sizes(Transport& transport, Client& client, VolumeClient& bucket) {
  const auto key_volume = co_await open_key_volume(client, bucket);
  if (!key_volume) co_return false;
  auto offer = co_await execute_operation(**key_volume, bucket::UpdateTenantQuota{.offers_recount = true});
  if (!offer || !offer->reply.is_recount_due) co_return false;
  bucket::TenantQuota& quota = offer->reply;
  const std::uint64_t previous_quota = quota.bucket_quota;
  const std::string tenant = bucket.get_configuration().properties.tenant;
  co_return co_await recount_tenant_sizes(transport, **key_volume, tenant, quota) &&
      quota.bucket_quota > previous_quota;
}

Task<Status> apply_tenant_quota(Client& client, VolumeClient& bucket) {
  if (bucket.get_configuration().properties.tenant.empty()) co_return Status();
  const auto key_volume = co_await open_key_volume(client, bucket);
  if (!key_volume)
    co_return key_volume.error().code == ErrorCode::not_found ? Status() : std::unexpected(key_volume.error());
  FHV_TRY(co_return, co_await bucket::apply_tenant_quota(**key_volume, bucket));
  co_return Status();
}

}  // namespace fhv::s3
