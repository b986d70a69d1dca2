#include "volume/bucket/import_commands.h"

#include <numeric>

#include "base/try.h"
#include "ownership/bucket_names.h"
#include "ownership/shards.h"
#include "volume/bucket/lifecycle_rules.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

using Type = VersionChange::Type;

// "FHVB", 16 digits and "-" precede the bucket's name.
constexpr std::size_t kAccessKeyNameOffset = 21;

std::unexpected<Outcome> refuse_locked_version(Bucket& bucket, const StoredVersion& stored) {
  const ObjectLock& lock = *stored.record.info.attributes.lock;
  const bool is_final = lock.retention.mode == RetentionMode::compliance;
  return bucket.fail(make_error(
      ErrorCode::permission_denied,
      "the stream would remove or unlock a locked version of object {:?} in bucket '{}'; {}",
      get_object_key(stored.row_key), bucket.get_transaction().get_properties().name,
      is_final ? "nothing overrides a retention in compliance mode, and --bypass-governance overrides a legal hold"
               : "--bypass-governance permits that"));
}

// Returns true if `next`, or without it a removal, takes a protection from `info` that `authority` cannot.
bool violates_lock(Bucket& bucket, ObjectInfo info, const Attributes* next, const LockAuthority& authority) {
  std::optional<ObjectLock>& lock = info.attributes.lock;
  if (!lock) return false;
  if (next != nullptr || authority.bypasses_governance) lock->has_legal_hold.reset();
  if (next != nullptr && next->lock && next->lock->retention.until_unix_ms >= lock->retention.until_unix_ms &&
      next->lock->retention.mode >= lock->retention.mode)
    return false;
  return is_locked(bucket, info, authority);
}

// Removes the row of `version` from whichever table has it, and keeps its bytes. If `version` is to become the current
// object, any other moves to Table::versions, where its own change finds it.
std::optional<StoredVersion> take_row(Bucket& bucket, const ObjectVersion& version, bool becomes_current) {
  const std::string current_key = make_key(Table::objects, version.key);
  if (auto current = bucket.load<ObjectRecord>(current_key)) {
    const std::uint64_t ordinal = current->info.get_version_id().ordinal;
    if (ordinal == version.get_ordinal() || becomes_current) uncharge_record(bucket, current_key, current->info);
    if (ordinal == version.get_ordinal()) {
      if (!becomes_current) bucket.delete_named_key(current_key);
      return StoredVersion{current_key, std::move(*current)};
    }
    if (becomes_current) {
      bucket.edit_features();
      charge_record(bucket, make_version_key(version.key, ordinal), current->info);
      bucket.store(make_version_key(version.key, ordinal), *current);
    }
  }
  const std::string row_key = make_version_key(version.key, version.get_ordinal());
  auto record = bucket.may_have_versions() ? bucket.load<ObjectRecord>(row_key) : std::nullopt;
  if (!record) return std::nullopt;
  // The key's next null version can have arrived already.
  const std::string pointer_key = make_key(Table::null_versions, version.key);
  if (const auto pointer = bucket.load<NullVersionRecord>(pointer_key);
      pointer && pointer->ordinal == version.get_ordinal())
    bucket.delete_named_key(pointer_key);
  uncharge_record(bucket, row_key, record->info);
  bucket.delete_named_key(row_key);
  return StoredVersion{row_key, std::move(*record)};
}

// Returns a record with only the fields that describe the bytes.
ObjectRecord store_content(Bucket& bucket, VersionChange& change) {
  ObjectRecord record{.info = {.size = change.version.size}};
  if (!change.needs_blob_id()) {
    record.inline_data = std::move(change.data);
    return record;
  }
  const BlobId id = record.info.blob = make_blob_id(bucket);
  if (!change.has_chunks()) {
    if (has_parent(bucket.get_transaction().get_properties())) record.extent_object = make_local_id(bucket);
    bucket.get_transaction().write_extent(record.get_extent().object, 0, std::move(change.data));
    return record;
  }
  std::vector<Segment> layout = compute_blob_layout(change);
  BlobRecord blob{.state = BlobRecord::State::published, .range = {id, 0, layout.back().offset + layout.back().length}};
  blob.set_version(change.version.key, change.version.id);
  store_blob(bucket, id, blob, 0);
  record.info.part_count = static_cast<std::uint32_t>(change.part_sizes.size());
  record.info.is_small_shard_blob = change.part_sizes.empty() && change.version.size <= kChunkSize;
  if (!change.part_sizes.empty()) {
    bucket.store(make_key(Table::manifests, id),
                 ManifestRecord{.segments = std::move(layout), .part_digests = std::move(change.part_digests)});
  }
  return record;
}

// Returns the blob id that the change has used, or 0.
Handled<BlobId> apply_change(Bucket& bucket, VersionChange& change, const LockAuthority& authority) {
  ObjectVersion& version = change.version;
  const bool is_current = change.type != Type::removal && version.noncurrent_unix_ms == 0 && !version.is_delete_marker;
  std::optional<StoredVersion> stored = take_row(bucket, version, is_current);
  const bool is_update = change.type == Type::update;
  if (change.type != Type::store) {
    const ObjectInfo* info = stored ? &stored->record.info : nullptr;
    if (info == nullptr || info->version != version.id ||
        (is_update && (info->size != version.size || info->is_delete_marker != version.is_delete_marker))) {
      return bucket.reject("the stream changes a version of object {:?} that bucket '{}' lacks", version.key,
                           bucket.get_transaction().get_properties().name);
    }
  }
  if (stored && violates_lock(bucket, stored->record.info, is_update ? &version.attributes : nullptr, authority))
    return refuse_locked_version(bucket, *stored);
  if (stored && !is_update) free_object_data(bucket, version.key, stored->record);
  if (change.type == Type::removal) return 0;

  // A reader can have seen other content until now, also of a deleted version or in a deleted bucket with this name.
  const bool changes_content = is_current && !(is_update && stored->is_current());
  ObjectRecord record = is_update ? std::move(stored->record) : store_content(bucket, change);
  ObjectInfo& info = record.info;
  if (is_update) info.revision = make_range_shard_id(bucket.get_transaction());
  info.attributes = std::move(version.attributes);
  info.modified_unix_ms = version.modified_unix_ms;
  info.published_unix_ms = version.published_unix_ms;
  info.version = version.id;
  info.is_delete_marker = version.is_delete_marker;
  record.noncurrent_unix_ms = version.noncurrent_unix_ms;
  if (changes_content) record.rollback_unix_ms = advance_object_clock(bucket).time_ms;
  if (version.id || !is_current) bucket.edit_features();
  store_row(bucket,
            is_current ? make_key(Table::objects, version.key) : make_version_key(version.key, version.get_ordinal()),
            record);
  return is_update ? 0 : info.blob;
}

Handled<BlobId> handle_import(Bucket& bucket, ImportVersions& command) {
  if (std::ranges::count_if(command.changes, &VersionChange::needs_blob_id) > 1)
    return bucket.reject("one command of an import can store only one object above {} bytes", kMaxInlineSize);
  BlobId blob = 0;
  for (VersionChange& change : command.changes) {
    FHV_TRY(return, bucket.require(validate_change(change)));
    FHV_TRY_VALUE(return, used_blob, apply_change(bucket, change, command.authority));
    blob = std::max(blob, used_blob);
  }
  // No split runs during an import, and puts must not wait for all the splits that it has made necessary.
  if (is_overfull(bucket)) bucket.get_state().is_paced = false;
  return blob;
}

Handled<NoReply> handle_import(Bucket& bucket, ImportSettings& command) {
  FHV_TRY(return, bucket.require(validate_settings(command)));
  if (std::ranges::count(command.settings, kLifecycleSetting, &Setting::name) != 0) {
    // An existing value has recorded why the rules are paused.
    const auto pause = bucket.get_transaction().get_value(make_key(Table::settings, kLifecyclePauseSetting));
    command.settings.push_back({std::string(kLifecyclePauseSetting), pause.value_or(Bytes::copy_from(kImportPause))});
  }
  replace_named_settings(bucket, std::move(command.settings), command.are_grants_suspended);
  const std::string_view name = get_original_name(bucket.get_transaction().get_properties().name);
  for (ImportSettings::Key& key : command.keys) {
    if (key.access_key.size() <= kAccessKeyNameOffset || key.access_key.substr(kAccessKeyNameOffset) != name) continue;
    const auto stored = bucket.load<KeyRecord>(make_key(Table::keys, key.id.value));
    if (stored && (!key.is_revoked || stored->entry.state == KeyState::revoked)) continue;
    PutKey put{key.id, std::move(key.access_key), key.is_revoked ? KeyState::revoked : KeyState::active};
    FHV_TRY(return, handle_command(bucket, put));
  }
  return {};
}

Handled<std::optional<ShardBlob>> handle_import(Bucket& bucket, ImportAssignment& command) {
  FHV_TRY_VALUE(return, blob, choose_shard(bucket, {.may_overfill = true}));
  if (blob) change_shard_usage(bucket, blob->shard, command.size, 0);
  return blob;
}

Handled<NoReply> handle_import(Bucket& bucket, ImportLocation& command) {
  bucket.store(make_location_key(command.range), LocationRecord{.blob = command.blob, .length = command.range.length});
  return {};
}

Handled<std::uint64_t> handle_import(Bucket& bucket, ImportShardBlob& command) {
  const ExtentRange range{bucket.get_transaction().get_sequence(), 0, command.size};
  bucket.store(make_shard_blob_key(command.id), ShardBlobRecord{.range = range, .is_sealed = true});
  bucket.get_state().shard_bytes += command.size;
  return range.object;
}

Handled<NoReply> handle_import(Bucket& bucket, ImportChunk& command) {
  return write_chunk(bucket, {command.object, 0, kMaxObjectSize}, command.offset);
}

}  // namespace

ObjectVersion describe_version(std::string key, const ObjectRecord& record) {
  const ObjectInfo& info = record.info;
  return {std::move(key),  info.version,          info.is_delete_marker,  info.size,
          info.attributes, info.modified_unix_ms, info.published_unix_ms, record.noncurrent_unix_ms};
}

Status validate_change(const VersionChange& change) {
  const ObjectVersion& version = change.version;
  FHV_TRY(return, validate_object_key(version.key));
  FHV_TRY(return, validate_attributes(version.attributes));
  const std::vector<std::uint64_t>& sizes = change.part_sizes;
  const bool is_store = change.type == Type::store;
  const bool has_valid_parts =
      sizes.empty() ? change.part_digests.empty() && (!is_store || version.size <= kMaxBlobSize)
                    : is_store && sizes.size() <= kMaxPartCount && std::ranges::max(sizes) <= kMaxBlobSize &&
                          std::reduce(sizes.begin(), sizes.end()) == version.size &&
                          change.part_digests.size() <= sizes.size() * kMaxDigestSize;
  const std::optional<ObjectLock>& lock = version.attributes.lock;
  if (change.type > Type::removal || !has_valid_parts ||
      change.data.size() != (is_store && !change.has_chunks() ? version.size : 0) ||
      (version.is_delete_marker && (version.size != 0 || !sizes.empty())) ||
      version.attributes.acl > CannedAcl::authenticated_read ||
      (lock && lock->retention.mode > RetentionMode::compliance)) {
    return make_error(
        ErrorCode::invalid_argument,
        "the change of type {} of object {:?}, with size {}, {} parts and {} bytes of data, is inconsistent",
        std::to_underlying(change.type), version.key, version.size, sizes.size(), change.data.size());
  }
  return {};
}

std::vector<Segment> compute_blob_layout(const VersionChange& change) {
  if (change.part_sizes.empty()) return {{0, change.version.size}};
  std::vector<Segment> layout;
  std::uint64_t offset = 0;
  for (const std::uint64_t size : change.part_sizes) {
    layout.push_back({offset, size});
    offset += get_part_stride(size);
  }
  return layout;
}

Status validate_settings(const ImportSettings& settings) {
  std::string_view previous_name;
  for (const auto& [name, value] : settings.settings) {
    if (name <= previous_name || name.size() > kMaxSettingNameSize || name == kLifecyclePauseSetting || value.empty() ||
        value.size() > kMaxSettingSize || settings.settings.size() >= kMaxSettingCount ||
        (name == kVersioningSetting && !decode<VersioningRules>(value)) ||
        (name == kLifecycleSetting && !decode<LifecycleRules>(value))) {
      return make_error(ErrorCode::invalid_argument,
                        "setting {:?} of {} bytes, one of {}, is malformed or out of order",
                        name.substr(0, kMaxSettingNameSize), value.size(), settings.settings.size());
    }
    previous_name = name;
  }
  return {};
}

Bytes encode_import_command(const ImportCommand& command) { return encode(command); }

Result<Bytes> execute_import_command(Transaction& transaction, ImportCommand command, const Bytes& data) {
  const VolumeProperties& properties = transaction.get_properties();
  const bool needs_root =
      std::holds_alternative<ImportSettings>(command) || std::holds_alternative<ImportAssignment>(command);
  if (properties.kind != VolumeKind::bucket || (needs_root && has_parent(properties)) ||
      (!std::holds_alternative<ImportChunk>(command) &&
       std::holds_alternative<ImportShardBlob>(command) != is_data_shard(properties))) {
    return make_error(ErrorCode::invalid_argument, "volume '{}' takes no import command of type {}",
                      get_display_name(properties), command.index());
  }
  Bucket bucket(transaction, data);
  Bytes reply = std::visit(
      [&](auto& operation) {
        const auto handled = handle_import(bucket, operation);
        return handled ? encode(*handled) : Bytes();
      },
      command);
  if (bucket.get_error()) return std::unexpected(*bucket.get_error());
  bucket.save_state();
  return reply;
}

Result<Bytes> execute_import_command(Transaction& transaction, const Bytes& command, const Bytes& data) {
  Result<ImportCommand> decoded = decode<ImportCommand>(command);
  if (!decoded) return make_error(ErrorCode::invalid_argument, "malformed import command of {} bytes", command.size());
  return execute_import_command(transaction, std::move(*decoded), data);
}

}  // namespace fhv::bucket
