#include "support/bucket_snapshot_reader.h"

#include "client/bucket_snapshot.h"

namespace fhv::bucket {
namespace {

Task<Result<Bytes>> read_redirect(VolumeClient& root, snapshot::CutNumber cut, ShardSegment redirect) {
  FHV_TRY_VALUE(co_return, shard, co_await open_snapshot_shard(root, cut, redirect.blob.shard));
  FHV_TRY_VALUE(co_return, chunk,
                co_await execute_operation(*shard, ReadShardChunk{redirect.blob.id, redirect.segment}));
  if (chunk.outcome == Outcome::ok) co_return chunk.data;
  co_return make_error(ErrorCode::corrupt, "shard {} lacks a blob of cut {}", redirect.blob.shard, cut);
}

Task<Result<std::optional<SnapshotObject>>> read_object(VolumeClient& root, snapshot::CutNumber cut,
                                                        std::uint32_t range_index, std::string key) {
  FHV_TRY_VALUE(co_return, range, co_await open_snapshot_shard(root, cut, range_index));
  SnapshotObject object;
  for (GetObject command{.key = key};; command.range = ByteRange{object.data.size()}) {
    FHV_TRY_VALUE(co_return, result, co_await execute_operation(*range, command));
    if (result.outcome == Outcome::no_such_object || result.reply.info.is_delete_marker) co_return std::nullopt;
    if (result.outcome != Outcome::ok)
      co_return make_error(ErrorCode::corrupt, "range {} of cut {} refuses the key {:?}", range_index, cut, key);
    if (result.reply.redirect) {
      FHV_TRY_VALUE(co_return, chunk, co_await read_redirect(root, cut, *result.reply.redirect));
      result.data = std::move(chunk);
    }
    object.etag = result.reply.info.attributes.etag;
    object.data += result.data.view();
    if (object.data.size() >= result.reply.info.size) co_return object;
  }
}

}  // namespace

Task<Result<SnapshotObjects>> read_snapshot_objects(VolumeClient& root, snapshot::SnapshotInfo snapshot,
                                                    std::vector<std::string> keys) {
  FHV_TRY_VALUE(co_return, ranges, co_await list_snapshot_ranges(root, snapshot.cut, snapshot.shard_count));
  SnapshotObjects objects;
  for (const std::string& key : keys) {
    const auto range =
        std::ranges::find_if(ranges, [&](const RangeEntry& entry) { return entry.bounds.contains(key); });
    Result<std::optional<SnapshotObject>> object = co_await read_object(root, snapshot.cut, range->shard, key);
    if (!object)
      co_return make_error(object.error().code, "{} in range {}: {}", key, range->shard, object.error().message);
    if (*object) objects.emplace(key, std::move(**object));
  }
  co_return objects;
}

}  // namespace fhv::bucket
