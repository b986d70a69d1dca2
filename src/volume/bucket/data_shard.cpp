// The commands of a data shard. It stores blobs under the root's ids, and never ends one by itself.

#include "ownership/shards.h"
#include "volume/bucket/bucket.h"

namespace fhv::bucket {

std::uint64_t get_held_bytes(Bucket& bucket) {
  return std::max(bucket.get_state().shard_bytes, bucket.get_transaction().get_allocated_bytes());
}

Handled<NoReply> handle_command(Bucket& bucket, OpenShardBlob& command) {
  if (command.size > kMaxBlobSize) return bucket.reject("blob size {} exceeds {}", command.size, kMaxBlobSize);
  const std::string key = make_shard_blob_key(command.id);
  if (bucket.load<ShardBlobRecord>(key)) return {};
  if (command.id <= bucket.get_state().highest_freed_id) return std::unexpected(Outcome::blob_expired);
  Transaction& transaction = bucket.get_transaction();
  const std::uint64_t snapshot_bytes = command.counts_snapshots ? transaction.get_snapshot_bytes() : 0;
  if (command.shard_size != 0 && get_held_bytes(bucket) + snapshot_bytes >= command.shard_size)
    return std::unexpected(Outcome::shards_full);
  if (transaction.get_free_bytes() < command.size) {
    return bucket.fail(make_error(ErrorCode::no_space, "a copy of shard '{}' has {} bytes free, but the blob has {}",
                                  get_display_name(transaction.get_properties()), transaction.get_free_bytes(),
                                  command.size));
  }
  bucket.store(key, ShardBlobRecord{.range = {transaction.get_sequence(), 0, command.size}});
  bucket.get_state().shard_bytes += command.size;
  return {};
}

Handled<NoReply> handle_command(Bucket& bucket, WriteShardChunk& command) {
  const auto blob = bucket.load<ShardBlobRecord>(make_shard_blob_key(command.id));
  // A pinned blob is readable from the start, since its writer may never learn of the pinning.
  if (!blob || (blob->is_sealed && is_data_shard(bucket.get_transaction().get_properties())))
    return std::unexpected(Outcome::blob_expired);
  return write_chunk(bucket, blob->range, command.offset);
}

Handled<NoReply> handle_command(Bucket& bucket, SealShardBlob& command) {
  auto blob = bucket.load<ShardBlobRecord>(make_shard_blob_key(command.id));
  if (!blob) return std::unexpected(Outcome::blob_expired);
  blob->is_sealed = true;
  bucket.store(make_shard_blob_key(command.id), *blob);
  return {};
}

Handled<NoReply> handle_command(Bucket& bucket, ReadShardChunk& command) {
  const auto blob = bucket.load<ShardBlobRecord>(make_shard_blob_key(command.id));
  if (!blob || !blob->is_sealed) return std::unexpected(Outcome::blob_expired);
  if (auto valid = check_chunk(bucket, blob->range, command.segment); !valid) return std::unexpected(valid.error());
  const auto [offset, length] = command.segment;
  if (length == 0) return {};
  if (auto attached = attach_chunk(bucket, {blob->range.object, blob->range.offset + offset, length}); !attached) {
    return std::unexpected(attached.error());
  }
  return {};
}

Handled<NoReply> handle_command(Bucket& bucket, FreeShardBlobs& command) {
  if (command.ids.size() > kMaxReleaseCount) {
    return bucket.reject("cannot free {} blobs at once; the limit is {}", command.ids.size(), kMaxReleaseCount);
  }
  if (command.last_restore != bucket.get_state().last_restore) return std::unexpected(Outcome::restored);
  for (const ShardBlobId id : command.ids) {
    bucket.get_state().highest_freed_id = std::max(bucket.get_state().highest_freed_id, id);
    const auto blob = bucket.load<ShardBlobRecord>(make_shard_blob_key(id));
    if (!blob) continue;
    bucket.get_transaction().delete_key(make_shard_blob_key(id));
    BlobRecord dead{.state = BlobRecord::State::dead, .range = blob->range};
    const bool is_pinned = !is_data_shard(bucket.get_transaction().get_properties());
    if (!is_pinned) bucket.get_state().shard_bytes -= std::min(bucket.get_state().shard_bytes, blob->range.length);
    store_blob(bucket, is_pinned ? make_local_id(bucket) : blob->range.object, dead, bucket.get_time_ms());
  }
  return {};
}

}  // namespace fhv::bucket
