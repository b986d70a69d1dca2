#include "client/bucket_snapshot.h"

#include "client/snapshot_client.h"
#include "io/task_pool.h"
#include "volume/bucket/bounds_repair.h"

namespace fhv::bucket {
namespace {

Task<Status> read_claim(VolumeClient& root, snapshot::CutNumber cut, std::uint32_t index, BoundsClaim& claim) {
  FHV_TRY_VALUE(co_return, range, co_await open_snapshot_shard(root, cut, index));
  FHV_TRY_VALUE(co_return, status, co_await run_operation(*range, DescribeRange{}));
  claim = {status.state.bounds, status.state.outgoing, status.state.version};
  co_return Status();
}

}  // namespace

// A cut is consistent, so the recipient of a slice has a higher version than the donor exactly if it has accepted it.
Task<Result<std::vector<RangeEntry>>> list_snapshot_ranges(VolumeClient& root, snapshot::CutNumber cut,
                                                           std::uint32_t shard_count) {
  std::vector<BoundsClaim> claims(1);
  // The root's reply also makes its map current.
  FHV_TRY(co_return, co_await read_claim(root, cut, 0, claims.front()));
  std::vector<std::uint32_t> indexes = list_shard_indexes(root.get_configuration().properties, ShardType::range);
  std::erase_if(indexes, [&](std::uint32_t index) { return index >= shard_count; });
  indexes.insert(indexes.begin(), 0);
  claims.resize(indexes.size());
  std::vector<Task<Status>> reads;
  for (std::size_t position = 1; position < indexes.size(); ++position)
    reads.push_back(read_claim(root, cut, indexes[position], claims[position]));
  FHV_TRY(co_return, co_await await_first_failure(std::move(reads), kMaxConcurrentShardCount));
  std::vector<KeyBounds> bounds = repair_bounds(claims);
  std::vector<RangeEntry> entries;
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    if (!bounds[position].is_empty())
      entries.push_back({indexes[position], std::move(bounds[position]), claims[position].version});
  }
  std::ranges::sort(entries, {}, [](const RangeEntry& entry) { return entry.bounds.start; });
  co_return entries;
}

Task<Result<std::shared_ptr<VolumeClient>>> open_snapshot_shard(VolumeClient& root, snapshot::CutNumber cut,
                                                                std::uint32_t index) {
  FHV_TRY_VALUE(co_return, shard, co_await open_bucket_shard(root, index));
  co_return snapshot::make_snapshot_view(std::move(shard), cut);
}

}  // namespace fhv::bucket
