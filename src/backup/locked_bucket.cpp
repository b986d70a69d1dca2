#include "backup/locked_bucket.h"

#include "client/bucket_snapshot.h"
#include "client/shard_reclaimer.h"
#include "client/snapshot_client.h"
#include "fleet/volumes.h"

namespace fhv::backup {

using namespace bucket;

namespace {

constexpr Duration kRefreshTimeout = 10s;

// Yields what the data shards must hold once the bucket has `large_object_bytes`, with their snapshots.
Task<Result<std::uint64_t>> estimate_shard_bytes(VolumeClient& root, std::uint64_t large_object_bytes) {
  std::uint64_t used_bytes = 0, snapshot_bytes = 0;
  for (const std::uint32_t index : list_shard_indexes(root.get_configuration().properties, ShardType::data)) {
    FHV_TRY_VALUE(co_return, shard, co_await open_bucket_shard(root, index));
    FHV_TRY_VALUE(co_return, info, co_await run_operation(*shard, GetBucket{}));
    used_bytes += info.used_bytes;
    snapshot_bytes += info.snapshot_bytes;
  }
  co_return std::max(used_bytes, large_object_bytes) + snapshot_bytes;
}

}  // namespace

Task<Status> prepare_bucket(Transport& transport, std::shared_ptr<VolumeClient> root, std::uint64_t large_object_bytes,
                            std::string initiator) {
  // A standby may have no gateway that frees what the previous import has replaced.
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor free_space = [&](std::uint32_t, VolumeClient& range) -> Task<Status> {
    co_await reclaim_expired_data(range);
    co_return co_await free_all_releases({root, &range});
  };
  FHV_TRY(co_return, co_await visit_ranges(*root, free_space));
  std::ignore = co_await refresh_retaining_shards(*root, kRefreshTimeout);
  FHV_TRY_VALUE(co_return, shard_bytes, co_await estimate_shard_bytes(*root, large_object_bytes));
  const Configuration configuration = root->get_configuration();
  const VolumeProperties& properties = configuration.properties;
  const std::uint32_t shard_count =
      std::min(1 + count_range_shards(properties) + count_needed_data_shards(properties, shard_bytes), kMaxShardCount);
  if (shard_count <= count_shards(properties)) co_return Status();
  const PropertyChange growth{.min_shard_count = shard_count, .expected_id = configuration.volume};
  FHV_TRY(co_return, co_await update_volume(transport, properties.name, growth, std::move(initiator)));
  co_return Status();
}

Task<Result<bool>> LockedBucket::compare_content(snapshot::SnapshotInfo base) {
  const VolumeProperties properties = root_.get_configuration().properties;
  has_data_shards_ = count_shards(properties) > 1 + count_range_shards(properties);
  std::vector<std::uint32_t> indexes = list_shard_indexes(properties, ShardType::range);
  indexes.push_back(0);
  for (const std::uint32_t index : indexes) {
    FHV_TRY_VALUE(co_return, range, co_await open_snapshot_shard(root_, layout_.cut, index));
    FHV_TRY_VALUE(co_return, status, co_await run_operation(*range, DescribeRange{}));
    if (status.is_closed) co_return make_error(ErrorCode::wrong_state, "bucket '{}' is being deleted", properties.name);
    if (!status.is_confirmed()) {
      co_return make_error(ErrorCode::busy, "shard {} of bucket '{}' awaits the repair of its key range", index,
                           properties.name);
    }
  }
  FHV_TRY_VALUE(co_return, layout, co_await read_cut_layout(root_, layout_.cut, count_shards(properties)));
  layout_ = std::move(layout);
  FHV_TRY_VALUE(co_return, base_layout, co_await read_cut_layout(root_, base.cut, base.shard_count));
  VersionComparison comparison(root_, std::move(base_layout), layout_);
  FHV_TRY_VALUE(co_return, differences, co_await comparison.read_differences());
  co_return differences.empty();
}

Task<Result<Bytes>> LockedBucket::execute_command(std::uint32_t shard, ImportCommand command, Bytes data) {
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket_shard(root_, shard));
  IoCall call = snapshot::make_call(snapshot::WriteBucketImport{layout_.cut, encode_import_command(command)});
  call.data = std::move(data);
  FHV_TRY_VALUE(co_return, reply, co_await volume->execute(std::move(call)));
  co_return decode<Bytes>(reply.result);
}

}  // namespace fhv::backup
