// The versions of one key (R38). Table::objects has the current one, unless that is a delete marker, and
// Table::versions all others. So gets and listings of current objects read the same rows as without versioning.

#include "volume/bucket/versions.h"

#include "base/try.h"
#include "ownership/shards.h"

namespace fhv::bucket {
namespace {

// Bounds the size of a mutation that moves records between the two tables.
constexpr std::uint64_t kMaxMovedBytes = 256 * kKiB;
// Any other put takes the next ordinal or its time in milliseconds, so none reaches a reserved one within 49 days.
constexpr std::uint64_t kReservedOrdinalDistance = 1ULL << 32;

std::optional<StoredVersion> load_row(Bucket& bucket, std::string row_key) {
  auto record = bucket.load<ObjectRecord>(row_key);
  return record ? std::optional(StoredVersion{std::move(row_key), std::move(*record)}) : std::nullopt;
}

std::optional<StoredVersion> find_first_row(Bucket& bucket, std::string_view key, const std::string& start) {
  std::vector<KeyValue> rows =
      bucket.get_transaction().scan_keys(start, make_key(Table::versions, get_next_key(key)), 1);
  auto record = rows.empty() ? std::nullopt : bucket.parse<ObjectRecord>(rows.front().value);
  return record ? std::optional(StoredVersion{std::move(rows.front().key), std::move(*record)}) : std::nullopt;
}

// Looks only in Table::versions.
std::optional<StoredVersion> find_listed_version(Bucket& bucket, std::string_view key, VersionId id) {
  if (id.is_null()) {
    const auto pointer = bucket.load<NullVersionRecord>(make_key(Table::null_versions, key));
    if (!pointer) return std::nullopt;
    id.ordinal = pointer->ordinal;
  }
  auto version = load_row(bucket, make_version_key(key, id.ordinal));
  return version && version->record.info.get_version_id().matches(id) ? version : std::nullopt;
}

// Keeps the version's bytes.
void erase_row(Bucket& bucket, const StoredVersion& version) {
  if (get_table(version.row_key) == Table::versions && version.record.info.get_version_id().is_null())
    bucket.delete_named_key(make_key(Table::null_versions, get_object_key(version.row_key)));
  uncharge_record(bucket, version.row_key, version.record.info);
  bucket.delete_named_key(version.row_key);
}

// Returns true if the next version of `key` is a null version. Object lock rules that out, and the test for a locked
// predecessor covers a bucket whose settings an accepted loss has removed.
bool is_next_version_null(Bucket& bucket, std::string_view key, const std::optional<ObjectRecord>& current) {
  if (bucket.get_versioning().status == VersioningStatus::enabled) return false;
  if (current && current->info.get_version_id().is_null()) return !current->info.attributes.lock;
  const auto null_version = bucket.may_have_versions() ? find_listed_version(bucket, key, {}) : std::nullopt;
  return !null_version || !null_version->record.info.attributes.lock;
}

std::uint64_t get_newest_ordinal(Bucket& bucket, std::string_view key, const std::optional<ObjectRecord>& current) {
  if (current) return current->info.get_version_id().ordinal;
  const std::optional<StoredVersion> marker = find_current_marker(bucket, key);
  return marker ? marker->record.info.get_version_id().ordinal : 0;
}

// Returns true if `key` is deleted with a marker.
bool needs_marker(Bucket& bucket, const std::optional<ObjectRecord>& current) {
  return bucket.get_versioning().status != VersioningStatus::never_enabled || (current && current->info.version);
}

Handled<DeleteObjects::Result> delete_by_id(Bucket& bucket, std::string_view key, VersionId id,
                                            const DeleteObjects& command) {
  FHV_TRY(return, check_object_key(bucket, key));
  const std::optional<StoredVersion> version = find_version(bucket, key, id);
  FHV_TRY(return, check_condition(command.condition, version ? &version->record.info : nullptr));
  if (!version) return DeleteObjects::Result{.version = id};
  const bool is_deleted = delete_version(bucket, *version, command.authority);
  return DeleteObjects::Result{id, version->record.info.is_delete_marker, !is_deleted};
}

// Returns the charge of the null version that a further marker of `key` frees. Precondition: no object is current.
std::uint64_t get_null_version_charge(Bucket& bucket, std::string_view key) {
  if (!bucket.may_have_versions() || !is_next_version_null(bucket, key, std::nullopt)) return 0;
  const std::optional<StoredVersion> replaced = find_listed_version(bucket, key, {});
  return replaced ? get_charge(key, replaced->record.info) : 0;
}

Handled<DeleteObjects::Result> delete_by_key(Bucket& bucket, std::string_view key, const DeleteObjects& command) {
  FHV_TRY_VALUE(return, current, find_replaced_object(bucket, key, command.condition));
  // A marker that hides an object is admitted above the quota, as a deletion is.
  if (!current && needs_marker(bucket, current))
    FHV_TRY(return, bucket.check_quota(get_charge(0, key, {}), get_null_version_charge(bucket, key)));
  const std::optional<VersionId> marker = delete_current_version(bucket, key, current);
  return DeleteObjects::Result{marker, marker.has_value()};
}

}  // namespace

void store_row(Bucket& bucket, std::string row_key, const ObjectRecord& record) {
  const VersionId id = record.info.get_version_id();
  if (get_table(row_key) == Table::versions && id.is_null())
    bucket.store(make_key(Table::null_versions, get_object_key(row_key)), NullVersionRecord{.ordinal = id.ordinal});
  charge_record(bucket, row_key, record.info);
  bucket.store(std::move(row_key), record);
}

std::optional<StoredVersion> find_version(Bucket& bucket, std::string_view key, std::optional<VersionId> id) {
  auto current = load_row(bucket, make_key(Table::objects, key));
  if (current && (!id || current->record.info.get_version_id().matches(*id))) return current;
  if (id) return bucket.may_have_versions() ? find_listed_version(bucket, key, *id) : std::nullopt;
  auto marker = find_current_marker(bucket, key);
  return marker && marker->record.info.is_delete_marker ? marker : std::nullopt;
}

std::optional<StoredVersion> find_current_marker(Bucket& bucket, std::string_view key) {
  return bucket.may_have_versions() ? find_first_row(bucket, key, make_key(Table::versions, key)) : std::nullopt;
}

std::optional<StoredVersion> find_previous_version(Bucket& bucket, std::string_view key, VersionId id) {
  if (!bucket.may_have_versions()) return std::nullopt;
  return find_first_row(bucket, key, make_version_key(key, id.ordinal) + '\0');
}

std::uint64_t get_replaced_charge(Bucket& bucket, std::string_view key, const std::optional<ObjectRecord>& current) {
  const bool is_freed =
      current && current->info.get_version_id().is_null() && is_next_version_null(bucket, key, current);
  return is_freed ? get_charge(key, current->info) : 0;
}

std::optional<VersionId> reserve_version(Bucket& bucket, std::string_view key,
                                         const std::optional<ObjectRecord>& current) {
  if (is_next_version_null(bucket, key, current)) return std::nullopt;
  const std::uint64_t ordinal = std::max(get_newest_ordinal(bucket, key, current), bucket.get_unix_ms());
  return VersionId{ordinal + kReservedOrdinalDistance, make_range_shard_id(bucket.get_transaction())};
}

bool can_use_reserved_version(Bucket& bucket, std::string_view key, const std::optional<ObjectRecord>& current,
                              VersionId id) {
  return !id.is_null() && !is_next_version_null(bucket, key, current) &&
         id.ordinal > get_newest_ordinal(bucket, key, current);
}

void push_version(Bucket& bucket, std::string_view key, ObjectRecord& record,
                  const std::optional<ObjectRecord>& current, std::optional<StoredVersion> marker) {
  std::string object_key = make_key(Table::objects, key);
  const bool is_null = is_next_version_null(bucket, key, current);
  const bool frees_current = current && is_null && current->info.get_version_id().is_null();
  std::optional<StoredVersion> previous;
  if (current) {
    uncharge_record(bucket, object_key, current->info);
    if (record.info.is_delete_marker) bucket.delete_named_key(object_key);
    if (frees_current) {
      free_object_data(bucket, key, *current);
    } else {
      previous = {make_version_key(key, current->info.get_version_id().ordinal), *current};
    }
  } else if (marker) {
    uncharge_record(bucket, marker->row_key, marker->record.info);
    previous = std::move(marker);
  }
  std::uint64_t previous_ordinal = current ? current->info.get_version_id().ordinal : 0;
  if (previous) {
    previous_ordinal = previous->record.info.get_version_id().ordinal;
    previous->record.noncurrent_unix_ms = record.info.published_unix_ms;
    store_row(bucket, previous->row_key, previous->record);
  }
  if (is_null && !frees_current && bucket.may_have_versions()) {
    if (const auto replaced = find_listed_version(bucket, key, {})) {
      erase_row(bucket, *replaced);
      free_object_data(bucket, key, replaced->record);
    }
  }
  if (!record.info.version && (!is_null || previous || needs_marker(bucket, current))) {
    record.info.version = {std::max(previous_ordinal + 1, record.info.published_unix_ms),
                           is_null ? 0 : make_range_shard_id(bucket.get_transaction())};
  }
  if (record.info.version) bucket.edit_features();
  const bool is_marker = record.info.is_delete_marker;
  store_row(bucket, is_marker ? make_version_key(key, record.info.get_version_id().ordinal) : std::move(object_key),
            record);
}

std::optional<VersionId> delete_current_version(Bucket& bucket, std::string_view key,
                                                const std::optional<ObjectRecord>& current) {
  if (current) record_deletion(bucket, key, *current);
  if (needs_marker(bucket, current) || (current && current->info.attributes.lock)) {
    const std::uint64_t now_ms = advance_object_clock(bucket).time_ms;
    ObjectRecord marker{.info = {.modified_unix_ms = now_ms,
                                 .published_unix_ms = get_publication_time_ms(bucket),
                                 .is_delete_marker = true}};
    push_version(bucket, key, marker, current, current ? std::nullopt : find_current_marker(bucket, key));
    return marker.info.version;
  }
  if (!current) return std::nullopt;  // compute_footprint covers the key without a tombstone.
  erase_row(bucket, {make_key(Table::objects, key), *current});
  free_object_data(bucket, key, *current);
  return std::nullopt;
}

bool delete_version(Bucket& bucket, const StoredVersion& version, const LockAuthority& authority) {
  const auto& [row_key, record] = version;
  if (is_locked(bucket, record.info, authority)) return false;
  const std::string_view key = get_object_key(row_key);
  if (get_table(row_key) == Table::objects) record_deletion(bucket, key, record);
  erase_row(bucket, version);
  free_object_data(bucket, key, record);
  if (!version.is_current()) return true;
  std::optional<StoredVersion> previous = find_previous_version(bucket, key, record.info.get_version_id());
  if (!previous) return true;
  previous->record.noncurrent_unix_ms = 0;
  previous->record.rollback_unix_ms = advance_object_clock(bucket).time_ms;
  // The next version must not get the date of the deleted one.
  previous->record.copied_unix_ms = std::max(previous->record.copied_unix_ms, record.info.modified_unix_ms);
  if (previous->record.info.is_delete_marker) {
    bucket.store(previous->row_key, previous->record);
  } else {
    erase_row(bucket, *previous);
    store_row(bucket, make_key(Table::objects, key), previous->record);
  }
  return true;
}

Handled<DeleteObjects::Reply> handle_command(Bucket& bucket, DeleteObjects& command) {
  const bool is_conditional = command.condition.requires_absence || command.condition.if_match;
  const std::size_t max_count = is_conditional ? 1 : kMaxDeleteCount;
  if (command.keys.size() > max_count) {
    return bucket.reject("cannot delete {} objects at once; the limit is {}", command.keys.size(), max_count);
  }
  command.versions.resize(command.keys.size());
  bucket.sender_unix_ms = command.authority.sender_unix_ms;
  DeleteObjects::Reply reply{static_cast<std::uint32_t>(command.keys.size())};
  for (std::size_t index = 0; index < command.keys.size(); ++index, --reply.skipped_count) {
    const std::string& key = command.keys[index];
    if (!bucket.serves_key(key) || bucket.get_stored_bytes() >= kMaxMovedBytes) break;
    const std::optional<VersionId>& id = command.versions[index];
    const auto result = id ? delete_by_id(bucket, key, *id, command) : delete_by_key(bucket, key, command);
    // After a write, the refusal is left to the caller's next command.
    if (!result && index != 0) break;
    if (!result) return std::unexpected(result.error());
    if (!result->version) continue;
    reply.results.resize(index);
    reply.results.push_back(*result);
  }
  return reply;
}

Handled<UpdateObject::Reply> handle_command(Bucket& bucket, UpdateObject& command) {
  FHV_TRY(return, check_object_key(bucket, command.key));
  std::optional<StoredVersion> version = find_version(bucket, command.key, command.version);
  if (!version || version->record.info != command.expected_info || version->record.info.is_delete_marker)
    return std::unexpected(Outcome::precondition_failed);
  const ObjectInfo& old_info = command.expected_info;
  ObjectInfo& info = version->record.info;
  if (command.tags) info.attributes.tags = std::move(*command.tags);
  if (command.acl) info.attributes.acl = *command.acl;
  FHV_TRY(return, change_lock(bucket, info, command));
  if (info == old_info) return {};  // compute_footprint covers the key.
  FHV_TRY(return, check_attributes(bucket, info.attributes));
  FHV_TRY(return, bucket.check_quota(get_charge(command.key, info), get_charge(command.key, old_info)));
  info.revision = make_range_shard_id(bucket.get_transaction());
  uncharge_record(bucket, version->row_key, old_info);
  store_row(bucket, version->row_key, version->record);
  return {};
}

}  // namespace fhv::bucket
