#include "gateway/s3/tenant_quota.h"

#include "base/try.h"
#include "client/bucket_client.h"
#include "gateway/s3/access_key.h"
#include "gateway/s3/bucket_lookup.h"
#include "gateway/s3/reclaimer.h"
#include "io/task_pool.h"

namespace fhv::s3 {
namespace {

using bucket::execute_operation;

constexpr std::size_t kConcurrentBucketCount = 64;

Task<Result<std::shared_ptr<VolumeClient>>> open_key_volume(Client& client, const VolumeClient& bucket) {
  return open_volume_with_retries(client, std::string(kKeyVolumePrefix) + bucket.get_configuration().properties.tenant);
}

// A deleted volume and a closed bucket both fail with `not_found`.
Task<Result<bucket::SettleAllowance::Reply>> settle_allowance(VolumeClient& volume, bucket::SettleAllowance command) {
  FHV_TRY_VALUE(co_return, result, co_await execute_operation(volume, command));
  // An abandoned put may hold what another bucket needs.
  if (command.is_suspended == true && result.reclaim_delay_ms == 0) {
    co_await reclaim_expired_data(volume);
    FHV_TRY_VALUE(co_return, later_result, co_await execute_operation(volume, command));
    result = std::move(later_result);
  }
  if (result.outcome == bucket::Outcome::ok) co_return result.reply;
  co_return make_error(ErrorCode::not_found, "bucket '{}' is closed", volume.get_configuration().properties.name);
}

Task<Status> return_allowance_by_id(Client& client, VolumeClient& key_volume, VolumeId id,
                                    std::uint64_t& total_used_bytes) {
  const auto volume = co_await client.open_volume_by_id(id);
  if (volume) {
    FHV_TRY_VALUE(co_return, used_bytes, co_await return_allowance(key_volume, **volume));
    total_used_bytes += used_bytes;
    co_return Status();
  }
  if (volume.error().code != ErrorCode::not_found) co_return std::unexpected(volume.error());
  FHV_TRY(co_return, co_await execute_operation(key_volume, bucket::RequestAllowance{id}));
  co_return Status();
}

// Visits every bucket but `excluded`, also after a failure, and adds what each uses to `total_used_bytes`.
Task<Status> return_allowances(Client& client, VolumeClient& key_volume, VolumeId excluded,
                               std::uint64_t& total_used_bytes) {
  std::vector<Task<Status>> tasks;
  for (bucket::ListAllowances command;;) {
    FHV_TRY_VALUE(co_return, page, co_await execute_operation(key_volume, command));
    for (const VolumeId id : page.reply.volumes) {
      if (id != excluded) tasks.push_back(return_allowance_by_id(client, key_volume, id, total_used_bytes));
    }
    if (page.reply.volumes.size() < bucket::kMaxPageSize) break;
    command.after = page.reply.volumes.back();
  }
  co_return co_await await_first_failure(std::move(tasks), kConcurrentBucketCount);
}

struct Extension {
  bucket::RequestAllowance::Reply grant;
  std::uint64_t used_bytes = 0;
};

Task<Result<Extension>> request_allowance(VolumeClient& key_volume, VolumeClient& volume, std::uint64_t missing_bytes) {
  FHV_TRY_VALUE(co_return, report, co_await settle_allowance(volume, {}));
  FHV_TRY_VALUE(co_return, grant,
                co_await execute_operation(
                    key_volume, bucket::RequestAllowance{volume.get_configuration().volume, report, missing_bytes}));
  if (grant.reply.is_sufficient) {
    bucket::SettleAllowance settlement{.granted_bytes = grant.reply.granted_bytes, .admits_overhead = true};
    if (missing_bytes != 0) settlement.is_suspended = false;
    FHV_TRY(co_return, co_await settle_allowance(volume, settlement));
  }
  co_return Extension{grant.reply, report.used_bytes};
}

}  // namespace

// A further round returns a grant that had not reached the bucket.
Task<Result<std::uint64_t>> return_allowance(VolumeClient& key_volume, VolumeClient& bucket) {
  bucket::SettleAllowance settlement{.is_suspended = true};
  for (int round = 1;; ++round) {
    const auto report = co_await settle_allowance(bucket, settlement);
    if (!report && report.error().code != ErrorCode::not_found) co_return std::unexpected(report.error());
    bucket::RequestAllowance request{bucket.get_configuration().volume};
    if (report) request.report = *report;
    FHV_TRY_VALUE(co_return, grant, co_await execute_operation(key_volume, request));
    if (!report) co_return 0;
    if (round == 2 || grant.reply.granted_bytes == report->granted_bytes) co_return report->used_bytes;
    settlement.granted_bytes = grant.reply.granted_bytes;
  }
}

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

Task<Status> apply_tenant_quota(Client& client, VolumeClient& bucket) {
  if (bucket.get_configuration().properties.tenant.empty()) co_return Status();
  const auto key_volume = co_await open_key_volume(client, bucket);
  if (!key_volume)
    co_return key_volume.error().code == ErrorCode::not_found ? Status() : std::unexpected(key_volume.error());
  FHV_TRY_VALUE(co_return, tenant, co_await execute_operation(**key_volume, bucket::GetBucket{}));
  if (tenant.reply.tenant_quota == 0) co_return Status();
  FHV_TRY(co_return, co_await return_allowance(**key_volume, bucket));
  co_return Status();
}

}  // namespace fhv::s3
