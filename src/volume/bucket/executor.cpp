#include "ownership/shards.h"
#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

template <typename Operation, typename... Candidates>
constexpr bool kIsOneOf = (std::is_same_v<Operation, Candidates> || ...);

Handled<BucketInfo> handle_command(Bucket& bucket, GetBucket&) {
  return BucketInfo{bucket.get_state().object_count, bucket.get_state().used_bytes, bucket.get_state().tenant_quota,
                    bucket.get_transaction().get_loss_generation() != 0 && needs_recount(bucket)};
}

Handled<NoReply> handle_command(Bucket& bucket, CloseBucket&) {
  // An accepted loss can leave object_count wrong in either direction.
  const std::string prefix = make_key(Table::objects);
  if (!bucket.get_transaction().scan_keys(prefix, get_prefix_end(prefix), 1).empty())
    return std::unexpected(Outcome::bucket_not_empty);
  bucket.get_state().is_closed = true;
  return {};
}

Handled<NoReply> handle_command(Bucket& bucket, ReclaimSpace&) {
  advance_recount(bucket);
  return {};
}

template <typename Operation>
Handled<typename Operation::Reply> authorize_and_handle(Bucket& bucket, std::optional<KeyId> key,
                                                        Operation& operation) {
  constexpr bool kManagesKeys = kIsOneOf<Operation, PutKey, ListKeys>;
  constexpr bool kIsForDataShard =
      kIsOneOf<Operation, OpenShardBlob, WriteShardChunk, SealShardBlob, ReadShardChunk, FreeShardBlobs>;
  if (Operation::kIsMutation && bucket.get_transaction().is_read_only()) {
    return bucket.reject("a mutating bucket command requires a request id");
  }
  if (!Operation::kIsMutation && !bucket.get_transaction().is_read_only()) {
    return bucket.reject("a read-only bucket command must not have a request id");
  }
  const VolumeProperties& properties = bucket.get_transaction().get_properties();
  if (has_parent(properties) != kIsForDataShard && !kIsOneOf<Operation, ReclaimSpace, ListShardBlobs>) {
    return bucket.reject("volume '{}' is {} a data shard, so it refuses the command", get_display_name(properties),
                         kIsForDataShard ? "not" : "only");
  }
  if (key) {
    if (kManagesKeys) return bucket.reject("access key {:016X} cannot manage keys", key->value);
    if (kIsOneOf<Operation, SettleAllowance, SetTenantQuota, RequestAllowance, ListAllowances, AdmitCreation,
                 GetTenantQuota, UpdateTenantQuota>) {
      return bucket.reject("access key {:016X} cannot manage quotas", key->value);
    }
    if (kIsForDataShard || kIsOneOf<Operation, ListReleases, ConfirmReleases, ListShardBlobs>)
      return bucket.reject("access key {:016X} cannot address data shards", key->value);
    if (auto access = check_access_key(bucket, *key); !access) return std::unexpected(access.error());
  }
  // A closed bucket has no objects, so a GetObject that finds one need not read the state.
  if (!kManagesKeys && !kIsOneOf<Operation, CloseBucket, GetObject, CheckVersions> && bucket.get_state().is_closed) {
    return std::unexpected(Outcome::bucket_closed);
  }
  return handle_command(bucket, operation);
}

template <typename Operation>
Result<Bytes> execute_operation(Bucket& bucket, std::optional<KeyId> key, Operation& operation) {
  CommandResult<typename Operation::Reply> result;
  auto handled = authorize_and_handle(bucket, key, operation);
  if (handled) {
    result.reply = std::move(*handled);
  } else {
    result.outcome = handled.error();
    result.missing_bytes = bucket.get_missing_bytes();
  }
  if (handled && Operation::kIsMutation) {
    if (!kIsOneOf<Operation, ReclaimSpace> && bucket.has_grown() && bucket.get_transaction().get_free_bytes() == 0) {
      return make_error(ErrorCode::no_space, "a copy of bucket '{}' has no free space",
                        bucket.get_transaction().get_properties().name);
    }
    reclaim_expired_blobs(bucket);
    bucket.save_state();
  }
  if (handled ? Operation::kIsMutation || kIsOneOf<Operation, GetBucket> : is_quota_refusal(result.outcome)) {
    const std::uint64_t expiry_ms = bucket.get_state().next_expiry_ms;
    if (expiry_ms != 0) result.reclaim_delay_ms = expiry_ms - std::min(expiry_ms, bucket.get_time_ms());
    if (needs_recount(bucket)) result.reclaim_delay_ms = 0;
    result.has_releases = bucket.get_state().release_count != 0;
  }
  if (bucket.get_error()) return std::unexpected(*bucket.get_error());
  return encode(result);
}

}  // namespace
}  // namespace fhv::bucket

namespace fhv {

Result<Bytes> execute_bucket_command(Transaction& transaction, const Bytes& command, const Bytes& data) {
  Result<bucket::Command> decoded = decode<bucket::Command>(command);
  if (!decoded) return make_error(ErrorCode::invalid_argument, "malformed bucket command of {} bytes", command.size());
  if (data.size() > bucket::kChunkSize) {
    return make_error(ErrorCode::invalid_argument, "bucket command has {} bytes of data; the limit is {}", data.size(),
                      bucket::kChunkSize);
  }
  bucket::Bucket bucket(transaction, data);
  return std::visit([&](auto& operation) { return bucket::execute_operation(bucket, decoded->key, operation); },
                    decoded->operation);
}

}  // namespace fhv
