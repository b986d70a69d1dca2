#pragma once

// The executor's view of a bucket, and the handlers of its commands. Internal to this directory.

#include <algorithm>

#include "base/codec.h"
#include "volume/bucket/records.h"
#include "volume/transaction.h"

namespace fhv::bucket {

inline constexpr std::size_t kMaxDigestSize = 64;
inline constexpr std::size_t kMaxSettingCount = 32;
// StateRecord::rollback_unix_ms from an import until a client stores an object in the range. Until then, the stream's
// source can have given any key a later object.
inline constexpr std::uint64_t kOpenRollbackMs = UINT64_MAX;

// A handler checks everything that can give an Outcome before its first write.
template <typename T>
using Handled = std::expected<T, Outcome>;

// Typed access to a bucket's records during one command.
class Bucket {
 public:
  Bucket(Transaction& transaction, const Bytes& data) : transaction_(transaction), data_(data) {}

  Transaction& get_transaction() { return transaction_; }
  const Bytes& get_request_data() const { return data_; }
  // For deadlines, and for dates that users see; as in Transaction.
  std::uint64_t get_time_ms() const { return transaction_.get_volume_time_ms(); }
  std::uint64_t get_unix_ms() const { return transaction_.get_unix_nanoseconds() / 1'000'000; }

  // Loaded on first use; save_state writes it if it changed.
  StateRecord& get_state() {
    if (!state_) state_ = loaded_state_ = load<StateRecord>(make_key(Table::state)).value_or(make_empty_state());
    return *state_;
  }
  SplitState& get_split_state() { return get_state().split ? *get_state().split : get_state().split.emplace(); }
  FeatureState get_features() { return get_state().features.value_or(FeatureState{}); }
  FeatureState& edit_features() {
    return get_state().features ? *get_state().features : get_state().features.emplace();
  }
  // False spares a plain bucket every read of Table::versions.
  bool may_have_versions() { return get_state().features.has_value(); }
  // Loaded on first use.
  const VersioningRules& get_versioning();
  // Loaded on first use; save_state writes it after edit_range.
  const RangeState& get_range();
  RangeState& edit_range() {
    get_range();
    is_range_changed_ = true;
    return range_->state;
  }
  // False from an accepted loss in a split bucket until the repair of its bounds.
  bool are_bounds_confirmed();
  bool serves_key(std::string_view key);
  void save_state() {
    if (state_ && *state_ != loaded_state_) store(make_key(Table::state), *state_);
    if (is_range_changed_) store(make_key(Table::range), *range_);
  }

  // Saturates, since an accepted loss can leave the total below the sum of the charges.
  void release_quota(std::uint64_t byte_count) {
    get_state().used_bytes -= std::min(get_state().used_bytes, byte_count);
  }
  bool has_grown() const { return state_ && state_->used_bytes > loaded_state_.used_bytes; }

  // What counts against the quota and the allowance. That of a root includes the allowances of its range shards.
  std::int64_t get_accounted_bytes();
  // For a root: true if its range shards need allowances.
  bool is_metered();
  // Succeeds if the bucket's quota and its allowance let `added_bytes` replace `freed_bytes`. Shrinking always does.
  Handled<void> check_quota(std::uint64_t added_bytes, std::uint64_t freed_bytes = 0);
  // Succeeds if the overhead lets the bucket take new data. check_quota includes it.
  Handled<void> check_overhead();
  std::uint64_t get_overhead_bytes();
  // Makes `byte_count` the overhead of `blob`, which the caller stores.
  void set_retained_bytes(BlobRecord& blob, std::uint64_t byte_count);
  // Deletes an existing key that contains an object key, and adds its tombstone to the overhead.
  void delete_named_key(std::string key);
  std::uint64_t get_missing_bytes() const { return missing_bytes_; }

  template <typename Record>
  std::optional<Record> parse(const Bytes& value) {
    Result<Record> record = decode<Record>(value);
    if (record && record->version == kFormatVersion) return std::move(*record);
    error_ = record ? make_error(ErrorCode::unsupported, "bucket record has format version {}, expected {}",
                                 record->version, kFormatVersion)
                          .error()
                    : record.error();
    return std::nullopt;
  }
  template <typename Record>
  std::optional<Record> load(std::string_view key) {
    const std::optional<Bytes> value = transaction_.get_value(key);
    return value ? parse<Record>(*value) : std::nullopt;
  }
  template <typename Record>
  void store(std::string key, const Record& record) {
    Bytes value = encode(record);
    stored_bytes_ += value.size();
    transaction_.put_value(std::move(key), std::move(value));
  }
  std::uint64_t get_stored_bytes() const { return stored_bytes_; }

  // Fails the whole command with `invalid_argument`, which discards its writes. The returned outcome is never sent.
  template <typename... Arguments>
  std::unexpected<Outcome> reject(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    return fail(make_error(ErrorCode::invalid_argument, format, std::forward<Arguments>(arguments)...));
  }
  // The same for any error.
  std::unexpected<Outcome> fail(std::unexpected<Error> error) {
    error_ = std::move(error.error());
    return std::unexpected(Outcome::precondition_failed);
  }
  Handled<void> require(Status status) {
    if (status) return {};
    return fail(std::unexpected(std::move(status.error())));
  }
  const std::optional<Error>& get_error() const { return error_; }

  std::uint64_t sender_unix_ms = 0;  // For get_age_start_ms; 0 if the command does not state it.

 private:
  Transaction& transaction_;
  const Bytes& data_;
  std::optional<StateRecord> state_;
  StateRecord loaded_state_;
  std::optional<RangeRecord> range_;
  bool is_range_changed_ = false;
  std::uint64_t missing_bytes_ = 0;
  std::uint64_t stored_bytes_ = 0;
  std::optional<VersioningRules> versioning_;
  std::optional<Error> error_;
};

inline std::size_t get_text_size(const std::vector<Header>& headers) {
  std::size_t size = 0;
  for (const Header& header : headers) size += header.name.size() + header.value.size();
  return size;
}

inline std::uint64_t get_charge(std::uint64_t size) { return std::max(size, kMinimumCharge); }

// The charge of an object or an upload also covers its key, headers and tags, so it stores at most about twice its
// charge.
std::uint64_t get_charge(std::uint64_t size, std::string_view key, const Attributes& attributes);
// The charge that the stored object `info` holds.
std::uint64_t get_charge(std::string_view key, const ObjectInfo& info);

// True for a metered root that does not know yet what its range shards use.
bool awaits_first_recall(Bucket& bucket);

inline bool exceeds_overhead_limit(std::uint64_t overhead_bytes, std::uint64_t quota) {
  return quota != 0 && overhead_bytes > std::max(quota, kMinOverheadLimit);
}

// The distance from a part of `size` bytes to the next in its blob. No two parts share a disk block.
inline std::uint64_t get_part_stride(std::uint64_t size) {
  constexpr std::uint64_t kPartAlignment = 4 * kKiB;
  return (size / kPartAlignment + 1) * kPartAlignment;
}

inline bool contains_range(const ExtentRange& range, std::uint64_t offset, std::uint64_t length) {
  return offset <= range.length && length <= range.length - offset;
}

// objects.cpp
// About what a split takes out of a range with the object.
std::uint64_t get_movable_bytes(std::string_view key, const ObjectInfo& info);
// Add the row `row_key` of one of kObjectTables to the totals, and remove it.
void charge_record(Bucket& bucket, std::string_view row_key, const ObjectInfo& info);
void uncharge_record(Bucket& bucket, std::string_view row_key, const ObjectInfo& info);
// Frees or retires the bytes of a version whose row is being replaced or deleted.
void free_object_data(Bucket& bucket, std::string_view key, const ObjectRecord& record);
// Dates the key's later objects after `record`. Call it while that is still the current object.
void record_deletion(Bucket& bucket, std::string_view key, const ObjectRecord& record);
const ObjectClock& advance_object_clock(Bucket& bucket);
// For a restore or an accepted loss: date conditions then count every existing object as changed now.
void record_rollback(Bucket& bucket);
// The ObjectInfo::published_unix_ms of this mutation, after advance_object_clock.
std::uint64_t get_publication_time_ms(Bucket& bucket);
// `info` is null if there is no object.
Handled<void> check_condition(const Condition& condition, const ObjectInfo* info);
Status validate_object_key(std::string_view key);
Status validate_attributes(const Attributes& attributes);
Handled<void> check_object_key(Bucket& bucket, std::string_view key);
Handled<void> check_attributes(Bucket& bucket, const Attributes& attributes);
// Returns the object that a write of `key` under `condition` replaces, if there is one.
Handled<std::optional<ObjectRecord>> find_replaced_object(Bucket& bucket, std::string_view key,
                                                          const Condition& condition);
// Stores `record`, whose upload began at `start_ms`, as the successor of `replaced`. `copied_ms` is as in UploadRecord.
// A record.info.version must have passed can_use_reserved_version.
StoredReply publish_object(Bucket& bucket, std::string_view key, ObjectRecord record,
                           const std::optional<ObjectRecord>& replaced, std::uint64_t start_ms,
                           std::uint64_t copied_ms = 0);
Handled<StoredReply> handle_command(Bucket& bucket, PutObject& command);
Handled<ObjectReply> handle_command(Bucket& bucket, GetObject& command);
Handled<CheckVersions::Reply> handle_command(Bucket& bucket, CheckVersions& command);
Handled<NoReply> handle_command(Bucket& bucket, RecordCopy& command);

// listing.cpp
// Returns the common prefix that stands for `name` in the listing, or an empty string if it is listed itself.
std::string_view find_common_prefix(const ListEntries& command, std::string_view name);
Handled<ListReply> handle_command(Bucket& bucket, ListEntries& command);

// blobs.cpp
// Returns this mutation's id for a blob or an upload that later commands name. No other range issues it.
BlobId make_blob_id(Bucket& bucket);
// For a range shard. No other range issues this id, and this one only after 2^33 further mutations.
BlobId make_range_shard_id(const Transaction& transaction);
// Returns a further id with each call, for extents or a dead blob that stay in this range.
BlobId make_local_id(Bucket& bucket);
// Removes a staged or retired blob from Table::transient_blobs. The caller stores or erases it.
void unindex_blob(Bucket& bucket, BlobId id, BlobRecord& blob);
// Writes the request's data at `offset` within `range`.
Handled<NoReply> write_chunk(Bucket& bucket, const ExtentRange& range, std::uint64_t offset);
Handled<void> check_chunk(Bucket& bucket, const ExtentRange& range, Segment segment);
// Attaches `range`, of 1 to kChunkSize bytes. Fails with `corrupt` if it has a hole.
Handled<void> attach_chunk(Bucket& bucket, const ExtentRange& range);
std::unexpected<Outcome> report_lost_data(Bucket& bucket, BlobId id);
std::optional<BlobRecord> load_blob(Bucket& bucket, BlobId id, BlobRecord::State expected_state);
// Stores `blob` and moves its entry in Table::expirations to `expiry_ms`; 0 removes the entry.
void store_blob(Bucket& bucket, BlobId id, BlobRecord& blob, std::uint64_t expiry_ms);
// The same for a staged blob or an upload that is in use.
void store_leased_blob(Bucket& bucket, BlobId id, BlobRecord& blob, std::uint64_t expiry_ms);
void erase_blob(Bucket& bucket, BlobId id, const BlobRecord& blob);
// Returns the blob's quota, and stores it in `state` until `expiry_ms`.
void release_blob(Bucket& bucket, BlobId id, BlobRecord& blob, BlobRecord::State state, std::uint64_t expiry_ms);
// Keeps the blob of a replaced or deleted object for the gets in progress.
void retire_blob(Bucket& bucket, std::string_view key, const ObjectInfo& info);
bool has_short_grace(Bucket& bucket);
// Until then, a get that has no lease yet can still read the retired `blob`.
std::uint64_t get_grace_end_ms(Bucket& bucket, const BlobRecord& blob);
Handled<BlobReply> handle_command(Bucket& bucket, StageBlob& command);
Handled<WriteChunk::Reply> handle_command(Bucket& bucket, WriteChunk& command);
Handled<NoReply> handle_command(Bucket& bucket, AdmitChunk& command);
Handled<ChunkReply> handle_command(Bucket& bucket, ReadChunk& command);
Handled<NoReply> handle_command(Bucket& bucket, RenewBlob& command);
Handled<NoReply> handle_command(Bucket& bucket, DiscardBlob& command);

// uploads.cpp
Handled<BlobRecord> load_upload(Bucket& bucket, std::string_view key, BlobId upload);
// Passes the time of the latest copy of the object `key` on to the open uploads of that key.
void preserve_copy_time(Bucket& bucket, std::string_view key);
void abort_upload(Bucket& bucket, BlobId id, BlobRecord& upload);
Handled<BlobReply> handle_command(Bucket& bucket, CreateUpload& command);
Handled<StoredReply> handle_command(Bucket& bucket, PutPart& command);
Handled<PartsReply> handle_command(Bucket& bucket, ListParts& command);
Handled<StoredReply> handle_command(Bucket& bucket, CompleteUpload& command);
Handled<NoReply> handle_command(Bucket& bucket, AbortUpload& command);

// shard_directory.cpp
// True if new content of `size` bytes belongs in a data shard.
bool needs_data_shard(Bucket& bucket, std::uint64_t size);
// For a root. Returns the data shard and the id for a new blob, or nullopt if no data shard is to hold it.
Handled<std::optional<ShardBlob>> choose_shard(Bucket& bucket, const AssignShard& command);
void change_shard_usage(Bucket& bucket, std::uint32_t shard, std::uint64_t added_bytes, std::uint64_t freed_bytes);
// Attaches `range`, which is within one part, or else returns where a data shard holds it.
Handled<std::optional<ShardSegment>> attach_or_redirect(Bucket& bucket, const ExtentRange& range);
// Turns the first `max_count` locations that end within `range` into releases, and returns their number.
std::size_t release_locations(Bucket& bucket, const ExtentRange& range, std::size_t max_count);
Handled<BlobReply> handle_command(Bucket& bucket, AssignShard& command);
Handled<ReportShardUsage::Reply> handle_command(Bucket& bucket, ReportShardUsage& command);
Handled<ListRetainingShards::Reply> handle_command(Bucket& bucket, ListRetainingShards& command);
Handled<Releases> handle_command(Bucket& bucket, ListReleases& command);
Handled<NoReply> handle_command(Bucket& bucket, ConfirmReleases& command);
Handled<ListShardBlobs::Reply> handle_command(Bucket& bucket, ListShardBlobs& command);

// data_shard.cpp
// Includes what open blobs have reserved.
std::uint64_t get_held_bytes(Bucket& bucket);
Handled<NoReply> handle_command(Bucket& bucket, OpenShardBlob& command);
Handled<NoReply> handle_command(Bucket& bucket, WriteShardChunk& command);
Handled<NoReply> handle_command(Bucket& bucket, SealShardBlob& command);
Handled<NoReply> handle_command(Bucket& bucket, ReadShardChunk& command);
Handled<NoReply> handle_command(Bucket& bucket, FreeShardBlobs& command);

// reclamation.cpp
// True if the next mutation would record that the tenant is suspended.
bool is_suspension_unrecorded(Bucket& bucket);
void reclaim_expired_blobs(Bucket& bucket);

// recount.cpp
bool needs_recount(Bucket& bucket);
// True from an accepted loss until the end of its recount.
bool is_loss_uncounted(Bucket& bucket);
// Returns the recount in progress if it has passed the stored key `key`. Whoever changes that record updates its
// totals.
Recount* find_recount(Bucket& bucket, std::string_view key);
void advance_recount(Bucket& bucket);

// allowances.cpp
// Corrects the sums of Table::allowances, which an accepted loss can leave wrong.
void recount_allowances(Bucket& bucket);
Handled<SettleAllowance::Reply> handle_command(Bucket& bucket, SettleAllowance& command);
Handled<NoReply> handle_command(Bucket& bucket, SetTenantQuota& command);
Handled<RequestAllowance::Reply> handle_command(Bucket& bucket, RequestAllowance& command);
Handled<ListAllowances::Reply> handle_command(Bucket& bucket, ListAllowances& command);
// What holds take of a quota of the buckets alone. A total quota leaves them a part that already excludes the holds.
std::uint64_t count_bucket_holds(Bucket& bucket);
Handled<TenantQuota> handle_command(Bucket& bucket, GetTenantQuota& command);
Handled<TenantQuota> handle_command(Bucket& bucket, UpdateTenantQuota& command);
Handled<AdmitCreation::Reply> handle_command(Bucket& bucket, AdmitCreation& command);

// range_state.cpp
// What no split takes out of the range, such as the blobs that it holds itself.
std::uint64_t get_fixed_bytes(Bucket& bucket);
// The movable bytes at which a range splits.
std::uint64_t get_split_size(Bucket& bucket);
// The allocated bytes of the head and of all snapshots.
std::uint64_t get_total_bytes(const Transaction& transaction);
// As in RangeStatus.
bool needs_evacuation(const Transaction& transaction);
// True if the range has to move keys before it should take more data.
bool is_overfull(Bucket& bucket);
RangeStatus describe_range(Bucket& bucket);
// Returns the lowest key in [start, end) that has an object, a noncurrent version or a delete marker.
std::optional<std::string> find_first_key(Bucket& bucket, std::string_view start, std::string_view end);
bool has_object(Bucket& bucket, const KeyBounds& bounds);
Handled<RangeStatus> handle_command(Bucket& bucket, DescribeRange& command);
Handled<KeyBounds> handle_command(Bucket& bucket, FindBounds& command);
Handled<FindLastKey::Reply> handle_command(Bucket& bucket, FindLastKey& command);
Handled<RangeStatus> handle_command(Bucket& bucket, FenceRange& command);
Handled<RangeStatus> handle_command(Bucket& bucket, SetBounds& command);
Handled<RangeStatus> handle_command(Bucket& bucket, PublishRange& command);
Handled<ListRanges::Reply> handle_command(Bucket& bucket, ListRanges& command);
Handled<RangeStatus> handle_command(Bucket& bucket, RecordProgress& command);

// slices.cpp
// True if the records of `key` here are a copy of another range's, or may become one.
bool is_in_transit(Bucket& bucket, std::string_view key);
// Returns nullopt unless `key` is below the keys of a range that has given slices away.
std::optional<SliceHint> find_slice_hint(Bucket& bucket, std::string_view key);
Handled<RangeStatus> handle_command(Bucket& bucket, DetachSlice& command);
Handled<ReadSlice::Reply> handle_command(Bucket& bucket, ReadSlice& command);
Handled<RangeStatus> handle_command(Bucket& bucket, PinSlice& command);
Handled<AttachSlice::Reply> handle_command(Bucket& bucket, AttachSlice& command);
Handled<RangeStatus> handle_command(Bucket& bucket, FinishSlice& command);
Handled<RangeStatus> handle_command(Bucket& bucket, TrimRange& command);

// settings.cpp
SettingsEpoch get_settings_epoch(Bucket& bucket);
SettingsEpoch get_named_settings_epoch(Bucket& bucket);
// For a root.
SettingsEpoch raise_settings_epoch(Bucket& bucket);
// For a root. Writes nothing if it has these already.
void replace_named_settings(Bucket& bucket, std::vector<Setting> settings, bool suspends_grants);
// For a root. Admits only the owner's keys until a PutSetting with resumes_grants.
void suspend_grants(Bucket& bucket);
bool is_closing(Bucket& bucket);
Handled<SettingsEpoch> handle_command(Bucket& bucket, PutSetting& command);
Handled<SettingsEpoch> handle_command(Bucket& bucket, SetVersioning& command);
Handled<GetSettings::Reply> handle_command(Bucket& bucket, GetSettings& command);
Handled<SettingsPage> handle_command(Bucket& bucket, ReadSettings& command);
Handled<ApplySettings::Reply> handle_command(Bucket& bucket, ApplySettings& command);
Handled<SettingsEpoch> handle_command(Bucket& bucket, BeginClosing& command);
Handled<SettingsEpoch> handle_command(Bucket& bucket, CancelClosing& command);
Handled<NoReply> handle_command(Bucket& bucket, CloseBucket& command);

// access_keys.cpp
// An accepted loss can have removed the key's revocation, so the key must be added again.
bool precedes_loss(const Transaction& transaction, const KeyRecord& record);
Handled<void> check_access_key(Bucket& bucket, KeyId id);
Handled<NoReply> handle_command(Bucket& bucket, PutKey& command);
Handled<KeysReply> handle_command(Bucket& bucket, ListKeys& command);

}  // namespace fhv::bucket
