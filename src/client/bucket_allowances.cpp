#include "client/bucket_allowances.h"

namespace fhv::bucket {
namespace {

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
