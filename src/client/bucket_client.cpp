#include "client/bucket_client.h"

#include "io/task_pool.h"

namespace fhv::bucket {
namespace {

constexpr int kMaxImmediateStepCount = 256;

Task<Status> visit_shard(VolumeClient& root, std::uint32_t index, const RangeVisitor& visit_range) {
  FHV_TRY_VALUE(co_return, shard, co_await open_bucket_shard(root, index));
  co_return co_await visit_range(index, *shard);
}

}  // namespace

Task<Result<std::shared_ptr<VolumeClient>>> open_bucket_shard(VolumeClient& root, std::uint32_t index) {
  if (index == 0) co_return std::shared_ptr<VolumeClient>(std::shared_ptr<void>(), &root);
  if (index >= count_shards(root.get_configuration().properties))
    FHV_TRY(co_return, co_await execute_operation(root, GetBucket{}));
  const Configuration& configuration = root.get_configuration();
  if (index >= count_shards(configuration.properties))
    co_return make_error(ErrorCode::corrupt, "bucket '{}' has no shard {}", configuration.properties.name, index);
  co_return co_await root.open_shard(get_shard_id(configuration.volume, configuration.properties, index));
}

Task<Status> visit_range_shards(VolumeClient& root, const RangeVisitor& visit_range) {
  std::vector<Task<Status>> visits;
  for (const std::uint32_t index : list_shard_indexes(root.get_configuration().properties, ShardType::range))
    visits.push_back(visit_shard(root, index, visit_range));
  Status status = co_await await_first_failure(std::move(visits), kMaxConcurrentShardCount);
  // Only the root can say that the bucket does not exist.
  if (!status && status.error().code == ErrorCode::not_found && !root.get_configuration().is_deleted)
    status.error().code = ErrorCode::unreachable;
  co_return status;
}

Task<Status> visit_ranges(VolumeClient& root, const RangeVisitor& visit_range) {
  FHV_TRY(co_return, co_await visit_range(0, root));
  co_return co_await visit_range_shards(root, visit_range);
}

Task<Result<std::map<std::uint32_t, RangeStatus>>> describe_ranges(VolumeClient& root) {
  std::map<std::uint32_t, RangeStatus> statuses;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor describe_range = [&](std::uint32_t index, VolumeClient& range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, status, co_await run_operation(range, DescribeRange{}));
    statuses[index] = std::move(status);
    co_return Status();
  };
  FHV_TRY(co_return, co_await visit_ranges(root, describe_range));
  co_return statuses;
}

Task<Result<std::vector<RangeEntry>>> read_range_directory(VolumeClient& root) {
  std::vector<RangeEntry> entries;
  for (ListRanges command;; command.first_shard = entries.back().shard + 1) {
    FHV_TRY_VALUE(co_return, page, co_await run_operation(root, command));
    std::ranges::move(page.entries, std::back_inserter(entries));
    if (page.entries.size() < kMaxPageSize) co_return entries;
  }
}

Task<Result<BucketInfo>> add_range_totals(VolumeClient& root, BucketInfo totals) {
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor add_totals = [&](std::uint32_t, VolumeClient& shard) -> Task<Status> {
    FHV_TRY_VALUE(co_return, info, co_await run_operation(shard, GetBucket{}));
    totals.object_count += info.object_count;
    totals.used_bytes += info.used_bytes;
    totals.may_include_lost_writes |= info.may_include_lost_writes;
    co_return Status();
  };
  FHV_TRY(co_return, co_await visit_range_shards(root, add_totals));
  // The ranges answer at different times, so a sum can include the deletion of an object without its creation.
  for (std::uint64_t* total : {&totals.object_count, &totals.used_bytes})
    *total = std::max<std::int64_t>(static_cast<std::int64_t>(*total), 0);
  co_return totals;
}

Task<> reclaim_expired_data(VolumeClient& volume) {
  for (int step = 0; step < kMaxImmediateStepCount; ++step) {
    const auto result = co_await execute_operation(volume, ReclaimSpace{});
    if (!result || result->reclaim_delay_ms != 0) break;
  }
}

}  // namespace fhv::bucket
