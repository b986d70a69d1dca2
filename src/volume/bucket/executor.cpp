#include "ownership/shards.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

// How often a gateway asks a range that cannot reclaim anything until its bounds are repaired.
constexpr std::uint64_t kUnconfirmedReclaimDelayMs = 2000;

Handled<BucketInfo> handle_command(Bucket& bucket, GetBucket&) {
  const StateRecord& state = bucket.get_state();
  if (is_data_shard(bucket.get_transaction().get_properties()))
    return BucketInfo{.used_bytes = get_held_bytes(bucket),
                      .last_restore = state.last_restore,
                      .snapshot_bytes = bucket.get_transaction().get_snapshot_bytes()};
  const SplitState split = state.split.value_or(SplitState{});
  return BucketInfo{state.object_count + split.departed_object_count,
                    state.used_bytes + split.departed_bytes,
                    state.tenant_quota,
                    is_loss_uncounted(bucket) ||
                        (is_split(bucket.get_transaction().get_properties()) && !describe_range(bucket).is_repaired()),
                    get_lifecycle_delay_ms(bucket),
                    state.last_restore,
                    get_agreed_time_ms(bucket, UINT64_MAX)};
}

Handled<NoReply> handle_command(Bucket& bucket, ReclaimSpace&) {
  advance_recount(bucket);
  return {};
}

template <typename Operation>
constexpr bool kIsForDataShard =
    kIsOneOf<Operation, OpenShardBlob, WriteShardChunk, SealShardBlob, ReadShardChunk, FreeShardBlobs>;

template <typename Operation>
bool accepts_command(const VolumeProperties& properties) {
  if (is_data_shard(properties))
    return kIsForDataShard<Operation> || kIsOneOf<Operation, ReclaimSpace, ListShardBlobs, GetBucket>;
  if (kIsForDataShard<Operation>) return !kIsOneOf<Operation, OpenShardBlob> && is_split(properties);
  if (kIsOneOf<Operation, DetachSlice, AttachSlice, FenceRange>) return is_split(properties);
  if (kIsOneOf<Operation, BeginClosing>) return has_range_shards(properties);
  if (!has_parent(properties)) return !kIsOneOf<Operation, ApplySettings>;
  return !kIsOneOf<Operation, PutKey, SetTenantQuota, RequestAllowance, AdmitCreation, AssignShard, ReportShardUsage,
                   ListRetainingShards, PublishRange, PutSetting, SetVersioning, ReadSettings, CancelClosing>;
}

template <typename Operation>
Handled<typename Operation::Reply> authorize_and_handle(Bucket& bucket, const Command& command, Operation& operation) {
  constexpr bool kManagesKeys = kIsOneOf<Operation, PutKey, ListKeys>;
  if (Operation::kIsMutation && bucket.get_transaction().is_read_only()) {
    return bucket.reject("a mutating bucket command requires a request id");
  }
  if (!Operation::kIsMutation && !bucket.get_transaction().is_read_only()) {
    return bucket.reject("a read-only bucket command must not have a request id");
  }
  const VolumeProperties& properties = bucket.get_transaction().get_properties();
  if (!accepts_command<Operation>(properties)) {
    return bucket.reject("volume '{}' is {} a data shard and {} a range shard, so it refuses the command",
                         get_display_name(properties), is_data_shard(properties) ? "only" : "not",
                         is_range_shard(properties) ? "only" : "not");
  }
  const std::optional<std::string> routing_key = is_split(properties) ? find_routing_key(operation) : std::nullopt;
  if (routing_key && !bucket.serves_key(*routing_key))
    return std::unexpected(bucket.get_range().is_deleted ? Outcome::bucket_closing : Outcome::wrong_range);
  if (const std::optional<KeyId> key = command.key) {
    if (kManagesKeys) return bucket.reject("access key {:016X} cannot manage keys", key->value);
    if (kIsOneOf<Operation, SettleAllowance, SetTenantQuota, RequestAllowance, ListAllowances, AdmitCreation,
                 GetTenantQuota, UpdateTenantQuota>) {
      return bucket.reject("access key {:016X} cannot manage quotas", key->value);
    }
    if (kIsForDataShard<Operation> || kIsOneOf<Operation, ListReleases, ConfirmReleases, ListShardBlobs>)
      return bucket.reject("access key {:016X} cannot address data shards", key->value);
    if (kManagesRanges<Operation>) return bucket.reject("access key {:016X} cannot manage ranges", key->value);
    if constexpr (kIsOneOf<Operation, CloseBucket, BeginClosing>) {
      if (operation.is_forced) return bucket.reject("access key {:016X} cannot force a deletion", key->value);
    }
    if (auto access = check_access_key(bucket, *key); !access) return std::unexpected(access.error());
  }
  if (!kManagesKeys && !kManagesRanges<Operation> &&
      !kIsOneOf<Operation, CloseBucket, GetObject, CheckVersions, GetSettings>) {
    if (bucket.get_state().is_closed) return std::unexpected(Outcome::bucket_closed);
    if (routing_key && is_closing(bucket)) return std::unexpected(Outcome::bucket_closing);
  }
  // An attempt to close a split bucket follows a CloseBucket with the epoch, and reports no refusal for the settings.
  const bool has_epoch = command.settings_epoch || (command.key && !kIsOneOf<Operation, BeginClosing, CloseBucket>) ||
                         (kIsOneOf<Operation, ApplyLifecycle> && has_parent(properties));
  if (has_epoch && !bucket.get_state().is_closed &&
      command.settings_epoch.value_or(SettingsEpoch()) != get_named_settings_epoch(bucket))
    return std::unexpected(Outcome::settings_differ);
  return handle_command(bucket, operation);
}

template <typename Operation>
Result<Bytes> execute_operation(Bucket& bucket, const Command& command, Operation& operation) {
  CommandResult<typename Operation::Reply> result{.has_omitted_bytes = command.billing.omits_bytes};
  auto handled = authorize_and_handle(bucket, command, operation);
  if (handled) {
    result.reply = std::move(*handled);
  } else {
    result.outcome = handled.error();
    result.missing_bytes = bucket.get_missing_bytes();
    if (const auto key = result.outcome == Outcome::wrong_range ? find_routing_key(operation) : std::nullopt)
      result.slice_hint = find_slice_hint(bucket, *key);
  }
  if (handled && Operation::kIsMutation) {
    if (!kIsOneOf<Operation, ReclaimSpace, ApplyLifecycle> && bucket.has_grown() &&
        bucket.get_transaction().get_free_bytes() == 0) {
      return make_error(ErrorCode::no_space, "a copy of bucket '{}' has no free space",
                        bucket.get_transaction().get_properties().name);
    }
    if (!kIgnoresContent<Operation> && !kIsOneOf<Operation, CloseBucket>) reclaim_expired_blobs(bucket);
    bucket.save_state();
  }
  if (handled ? Operation::kIsMutation || kIsOneOf<Operation, GetBucket> : is_quota_refusal(result.outcome)) {
    const std::uint64_t expiry_ms = bucket.get_state().next_expiry_ms;
    if (expiry_ms != 0) result.reclaim_delay_ms = expiry_ms - std::min(expiry_ms, bucket.get_time_ms());
    if (needs_recount(bucket) || (expiry_ms != 0 && is_suspension_unrecorded(bucket))) result.reclaim_delay_ms = 0;
    if (result.reclaim_delay_ms && !bucket.are_bounds_confirmed()) result.reclaim_delay_ms = kUnconfirmedReclaimDelayMs;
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
  return std::visit([&](auto& operation) { return bucket::execute_operation(bucket, *decoded, operation); },
                    decoded->operation);
}

}  // namespace fhv
