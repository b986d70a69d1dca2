#include "client/bucket_allowances.h"

#include "io/task_pool.h"

namespace fhv::bucket {
namespace {

constexpr std::size_t kConcurrentBucketCount = 64;

// A deleted volume and a closed bucket both fail with `not_found`.
Task<Result<SettleAllowance::Reply>> settle_allowance(VolumeClient& volume, SettleAllowance command) {
  FHV_TRY_VALUE(co_return, result, co_await execute_operation(volume, command));
  if (result.outcome != Outcome::ok) co_return make_outcome_error(volume, result.outcome);
  const bool has_shards = has_range_shards(volume.get_configuration().properties);
  if (command.is_suspended != true || (result.reclaim_delay_ms != 0 && !has_shards)) co_return result.reply;
  // An abandoned put, or a range shard, may hold what another holder needs.
  if (result.reclaim_delay_ms == 0) co_await reclaim_expired_data(volume);
  if (has_shards) FHV_TRY(co_return, co_await recall_allowances(volume));
  co_return co_await run_operation(volume, command);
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
  FHV_TRY(co_return, co_await execute_operation(key_volume, RequestAllowance{id}));
  co_return Status();
}

}  // namespace

// A further round returns a grant that had not reached the holder.
Task<Result<std::uint64_t>> return_allowance(VolumeClient& grantor, VolumeClient& holder) {
  SettleAllowance settlement{.is_suspended = true};
  for (int round = 1;; ++round) {
    const auto report = co_await settle_allowance(holder, settlement);
    if (!report && (report.error().code != ErrorCode::not_found || has_parent(holder.get_configuration().properties)))
      co_return std::unexpected(report.error());
    RequestAllowance request{holder.get_configuration().volume};
    if (report) request.report = *report;
    FHV_TRY_VALUE(co_return, grant, co_await execute_operation(grantor, request));
    if (!report) co_return 0;
    if (round == 2 || grant.reply.granted_bytes == report->granted_bytes) co_return report->used_bytes;
    settlement.granted_bytes = grant.reply.granted_bytes;
  }
}

Task<Status> return_allowances(Client& client, VolumeClient& key_volume, VolumeId excluded,
                               std::uint64_t& total_used_bytes) {
  std::vector<Task<Status>> tasks;
  for (ListAllowances command;;) {
    FHV_TRY_VALUE(co_return, page, co_await execute_operation(key_volume, command));
    for (const VolumeId id : page.reply.volumes) {
      if (id != excluded) tasks.push_back(return_allowance_by_id(client, key_volume, id, total_used_bytes));
    }
    if (page.reply.volumes.size() < kMaxPageSize) break;
    command.after = page.reply.volumes.back();
  }
  co_return co_await await_first_failure(std::move(tasks), kConcurrentBucketCount);
}

Task<Result<bool>> apply_tenant_quota(VolumeClient& key_volume, VolumeClient& root) {
  FHV_TRY_VALUE(co_return, tenant, co_await execute_operation(key_volume, GetBucket{}));
  if (tenant.reply.tenant_quota == 0) co_return false;
  FHV_TRY(co_return, co_await return_allowance(key_volume, root));
  co_return true;
}

Task<Result<std::uint64_t>> recall_allowances(VolumeClient& root) {
  const std::uint64_t quota = root.get_configuration().properties.size_bytes;
  FHV_TRY_VALUE(co_return, status, co_await run_operation(root, DescribeRange{}));
  std::uint64_t used_bytes = 0;
  if (!status.is_metered) co_return used_bytes;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor recall_allowance = [&](std::uint32_t, VolumeClient& shard) -> Task<Status> {
    FHV_TRY_VALUE(co_return, shard_bytes, co_await return_allowance(root, shard));
    used_bytes += shard_bytes;
    co_return Status();
  };
  FHV_TRY(co_return, co_await visit_range_shards(root, recall_allowance));
  const RecordProgress progress{.recall = Recall{status.state.version.epoch, quota}};
  if (status.needs_recall) FHV_TRY(co_return, co_await run_operation(root, progress));
  co_return used_bytes;
}

Task<Result<Extension>> request_allowance(VolumeClient& grantor, VolumeClient& holder, std::uint64_t missing_bytes,
                                          bool is_contended) {
  const VolumeId holder_id = holder.get_configuration().volume;
  const bool is_own_holder = holder_id == grantor.get_configuration().volume;
  Result<SettleAllowance::Reply> report;
  if (!is_own_holder) report = co_await settle_allowance(holder, {});
  FHV_TRY(co_return, report);
  FHV_TRY_VALUE(co_return, grant,
                co_await execute_operation(grantor, RequestAllowance{holder_id, *report, missing_bytes, is_contended}));
  if (grant.reply.is_sufficient && !is_own_holder) {
    SettleAllowance settlement{.granted_bytes = grant.reply.granted_bytes, .admits_overhead = true};
    if (missing_bytes != 0) settlement.is_suspended = false;
    FHV_TRY(co_return, co_await settle_allowance(holder, settlement));
  }
  co_return Extension{grant.reply, report->used_bytes};
}

}  // namespace fhv::bucket
