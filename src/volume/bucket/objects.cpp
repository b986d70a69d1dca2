#include "base/try.h"
#include "ownership/shards.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

constexpr std::uint64_t kObjectRecordOverhead = 80;
constexpr std::uint64_t kClockSlewDivisor = 16;
// A greater lead comes from a clock that was wrong, and would date objects in the future for weeks.
constexpr std::uint64_t kMaxClockLeadMs = 86'400'000;

// A slice carries no tombstones.
bool may_have_been_deleted(Bucket& bucket, std::string_view key) {
  const std::optional<SplitState>& split = bucket.get_state().split;
  return (split && split->arrival_ms != 0 && bucket.get_time_ms() < split->arrival_ms + kTombstonePeriodMs) ||
         bucket.get_transaction().has_tombstone(make_key(Table::objects, key));
}

bool does_split_lag(Bucket& bucket) {
  const std::uint64_t shard_size = get_shard_size(bucket.get_transaction().get_properties());
  return bucket.get_state().movable_bytes >= get_split_size(bucket) + shard_size / 4 ||
         bucket.get_state().object_count >= get_split_object_count(shard_size) / 4 * 5;
}

// A slice frees nothing that a snapshot holds. So each byte that leaves admits an eighth of a byte, and the writers do
// not wait for the whole evacuation.
bool does_evacuation_lag(Bucket& bucket) {
  const Transaction& transaction = bucket.get_transaction();
  return needs_evacuation(transaction) &&
         get_total_bytes(transaction) + bucket.get_state().movable_bytes.value_or(0) / 8 >=
             get_shard_size(transaction.get_properties()) / 4 * 7;
}

// Paces the writers of a range whose slices lag, well before its shard has twice the shard size.
Handled<void> check_fill(Bucket& bucket, const PutObject& command, bool grows_head) {
  if (!command.may_wait || !bucket.get_state().is_paced || bucket.get_transaction().get_properties().is_kept_whole)
    return {};
  if ((grows_head && does_split_lag(bucket)) || does_evacuation_lag(bucket))
    return std::unexpected(Outcome::range_full);
  return {};
}

std::uint64_t get_next_second(std::uint64_t time_ms) { return (time_ms / 1000 + 1) * 1000; }

// An object has the time at which its upload began, so a source file that changes during the upload is newer. HTTP
// dates have whole seconds, so the time advances past the second of `replaced`, which can be a delete marker, and of
// its latest copy, as far as the clock has.
std::uint64_t choose_modification_time(Bucket& bucket, std::string_view key, std::uint64_t start_ms,
                                       std::uint64_t copied_ms, const ObjectRecord* replaced) {
  const std::uint64_t latest_ms = replaced != nullptr
                                      ? std::max({replaced->info.modified_unix_ms, replaced->copied_unix_ms, copied_ms})
                                      : copied_ms;
  std::uint64_t earliest_ms = latest_ms != 0 ? get_next_second(latest_ms) : 0;
  const ObjectClock& clock = advance_object_clock(bucket);
  // A lead over the volume's clock remains from a wall clock that was fast. Sync tools skip the changes of a file
  // whose object is dated in the future, so that lead applies only as far as it orders the versions of one key.
  const std::uint64_t excess_ms = clock.time_ms - std::min(clock.time_ms, bucket.get_time_ms() + 1000);
  const std::uint64_t lead_ms = clock.lead_ms - std::min(clock.lead_ms, excess_ms);
  if (lead_ms < clock.lead_ms && may_have_been_deleted(bucket, key))
    earliest_ms = std::max(earliest_ms, get_next_second(bucket.get_state().deleted_unix_ms));
  return std::min(clock.time_ms, std::max(start_ms + lead_ms, earliest_ms));
}

// The writer's clock can be slow, and must not date an object before a deleted one of its key, which can have been in
// an earlier bucket with this name.
std::uint64_t get_start_time(Bucket& bucket, const PutObject& command) {
  const std::uint64_t now_ms = bucket.get_unix_ms();
  const std::uint64_t latest_ms = now_ms - std::min(now_ms, command.elapsed_ms);
  const std::uint64_t start_ms = command.start_unix_ms.value_or(now_ms);
  const std::uint64_t creation_ms = bucket.get_transaction().get_history_start_ms();
  // A creation time in the future is from a fast clock, and proves nothing about the writer's.
  const bool is_clock_slow = start_ms < creation_ms && creation_ms <= now_ms;
  const std::uint64_t writer_ms = std::min(latest_ms, is_clock_slow ? get_next_second(creation_ms) : start_ms);
  const std::uint64_t bound_ms = std::min(latest_ms, get_next_second(bucket.get_state().deleted_unix_ms));
  if (writer_ms >= bound_ms) return writer_ms;
  const bool may_lack_tombstone = now_ms - writer_ms > kTombstonePeriodMs;
  return may_lack_tombstone || may_have_been_deleted(bucket, command.key) ? bound_ms : writer_ms;
}

Handled<StoredReply> put_staged_object(Bucket& bucket, PutObject& command,
                                       const std::optional<ObjectRecord>& replaced) {
  auto blob = load_blob(bucket, command.blob, BlobRecord::State::staged);
  if (!blob) return std::unexpected(Outcome::blob_expired);
  if (blob->range.object != command.blob) return bucket.reject("blob {} was staged as a part", command.blob);
  const std::uint64_t size = command.size.value_or(blob->range.length);
  if (size > blob->range.length) return bucket.reject("size {} exceeds that of blob {}", size, command.blob);
  // The object whose quota the blob was staged with can have been deleted since.
  const std::uint64_t freed_bytes = blob->charged_bytes + get_replaced_charge(bucket, command.key, replaced);
  if (auto fits = bucket.check_quota(get_charge(size, command.key, command.attributes), freed_bytes); !fits)
    return std::unexpected(fits.error());
  ObjectInfo info{
      .attributes = std::move(command.attributes), .size = size, .blob = command.blob, .version = command.version};
  info.is_small_shard_blob = info.size <= kChunkSize;
  const StoredReply reply =
      publish_object(bucket, command.key, {.info = std::move(info)}, replaced, get_start_time(bucket, command));
  blob->set_version(command.key, reply.version);
  release_blob(bucket, command.blob, *blob, BlobRecord::State::published, 0);
  return reply;
}

// Returns nullopt if no byte of an object of `size` bytes is in `range` (RFC 9110, section 14.1.1).
std::optional<Segment> resolve_range(const ByteRange& range, std::uint64_t size) {
  const std::uint64_t first = range.first.value_or(size - std::min(size, range.last.value_or(size)));
  if (first >= size) return std::nullopt;
  const std::uint64_t last = range.first ? std::min(range.last.value_or(size), size - 1) : size - 1;
  if (last < first) return std::nullopt;
  return Segment{first, last - first + 1};
}

Segment locate_part(const std::vector<Segment>& layout, std::uint32_t part_number) {
  Segment selection{0, layout[part_number - 1].length};
  for (std::uint32_t index = 0; index + 1 < part_number; ++index) selection.offset += layout[index].length;
  return selection;
}

// Translates `selection`, a range of the object, to ranges of its blob.
std::vector<Segment> map_selection(const std::vector<Segment>& layout, Segment selection) {
  std::vector<Segment> segments;
  for (const Segment& segment : layout) {
    const std::uint64_t skipped = std::min(selection.offset, segment.length);
    const std::uint64_t length = std::min(selection.length, segment.length - skipped);
    if (length != 0) segments.push_back({segment.offset + skipped, length});
    selection.offset -= skipped;
    selection.length -= length;
  }
  return segments;
}

std::vector<ObjectReply::PartSummary> summarize_parts(const ManifestRecord& manifest, const GetObject& command) {
  const std::size_t part_count = manifest.segments.size();
  const std::size_t digest_size = manifest.part_digests.size() / std::max<std::size_t>(part_count, 1);
  std::vector<ObjectReply::PartSummary> parts;
  for (std::size_t index = command.skipped_part_count;
       index < part_count && parts.size() < std::min(command.max_part_count, kMaxPageSize); ++index) {
    parts.push_back({manifest.segments[index].length,
                     std::string(manifest.part_digests.view().substr(index * digest_size, digest_size))});
  }
  return parts;
}

bool is_current_version(const Transaction& transaction, const ContentVersion& version, const ObjectInfo& info) {
  const std::optional<ShardParent>& parent = transaction.get_properties().parent;
  return info.blob != 0 && version == get_content_version(parent ? parent->root : transaction.get_volume_id(), info);
}

// A bandwidth limit counts the bytes that the owner sends, so it rules out the caller's cache.
bool can_use_cache(const Transaction& transaction, const ContentVersion& cached_version, const ObjectInfo& info) {
  return is_current_version(transaction, cached_version, info) && transaction.get_properties().bandwidth_limit == 0;
}

// As in ObjectReply. The bytes of a version with an id of its own never change.
std::uint64_t get_rollback_time_ms(Bucket& bucket, const GetObject& command, const ObjectRecord& record) {
  if (command.version && !command.version->is_null()) return 0;
  if (bucket.get_state().rollback_unix_ms == kOpenRollbackMs)
    return std::max(record.rollback_unix_ms, bucket.get_unix_ms());
  const std::uint64_t range_ms = is_loss_uncounted(bucket) ? bucket.get_unix_ms() : bucket.get_state().rollback_unix_ms;
  return std::max(record.rollback_unix_ms, range_ms >= record.info.published_unix_ms ? range_ms : 0);
}

Handled<void> attach_first_chunk(Bucket& bucket, std::uint64_t extent_object, ObjectReply& reply) {
  if (reply.remainder.empty()) return {};
  Segment& first = reply.remainder.front();
  const std::uint64_t length = std::min<std::uint64_t>(first.length, kChunkSize);
  const ExtentRange range{extent_object, first.offset, length};
  if (has_blob_record(reply.info)) {
    FHV_TRY_VALUE(return, redirect, attach_or_redirect(bucket, range));
    reply.redirect = redirect;
  } else {
    FHV_TRY(return, attach_chunk(bucket, range));
  }
  reply.attached = {first.offset, length};
  first = {first.offset + length, first.length - length};
  if (first.length == 0) reply.remainder.erase(reply.remainder.begin());
  return {};
}

}  // namespace

// The clock never goes back. Over a slower wall clock it keeps a lead, which shrinks by a fraction of the elapsed time.
const ObjectClock& advance_object_clock(Bucket& bucket) {
  ObjectClock& clock = bucket.get_state().object_clock;
  const Generation generation = bucket.get_transaction().get_generation();
  const std::uint64_t wall_ms = bucket.get_unix_ms();
  const std::uint64_t previous_wall_ms = clock.time_ms - clock.lead_ms;
  std::uint64_t lead_ms = 0;
  if (generation == clock.generation && wall_ms >= previous_wall_ms) {
    lead_ms =
        clock.lead_ms - std::min(clock.lead_ms, wall_ms / kClockSlewDivisor - previous_wall_ms / kClockSlewDivisor);
  } else if (wall_ms < clock.time_ms && clock.time_ms - wall_ms <= kMaxClockLeadMs) {
    lead_ms = get_next_second(clock.time_ms) - wall_ms;  // The elapsed time is unknown.
  }
  return clock = {wall_ms + lead_ms, lead_ms, generation};
}

void record_rollback(Bucket& bucket) {
  const std::uint64_t time_ms = advance_object_clock(bucket).time_ms;
  if (bucket.get_state().rollback_unix_ms != kOpenRollbackMs) bucket.get_state().rollback_unix_ms = time_ms;
}

std::uint64_t get_publication_time_ms(Bucket& bucket) {
  return get_age_start_ms(bucket, bucket.get_state().object_clock.time_ms);
}

void free_object_data(Bucket& bucket, std::string_view key, const ObjectRecord& record) {
  if (has_blob_record(record.info)) {
    retire_blob(bucket, key, record.info);
  } else if (record.info.blob != 0) {
    bucket.get_transaction().punch_extent(record.get_extent());
  }
}

void record_deletion(Bucket& bucket, std::string_view key, const ObjectRecord& record) {
  preserve_copy_time(bucket, key);
  std::uint64_t& time_ms = bucket.get_state().deleted_unix_ms;
  time_ms = std::max({time_ms, record.info.modified_unix_ms, record.copied_unix_ms});
}

std::uint64_t get_movable_bytes(std::string_view key, const ObjectInfo& info) {
  const std::uint64_t byte_count =
      kObjectRecordOverhead + key.size() + get_text_size(info.attributes.headers) + get_text_size(info.attributes.tags);
  return byte_count + (info.size <= kMaxRootOnlySize && !has_blob_record(info) ? info.size : 0);
}

void charge_record(Bucket& bucket, std::string_view row_key, const ObjectInfo& info) {
  const std::string_view key = get_object_key(row_key);
  StateRecord& state = bucket.get_state();
  state.object_count += 1;
  state.used_bytes += get_charge(key, info);
  if (const std::uint64_t until_ms = get_compliance_end_ms(info); until_ms != 0)
    bucket.edit_features().compliance_until_ms = std::max(bucket.get_features().compliance_until_ms, until_ms);
  if (state.movable_bytes) {
    state.is_paced = state.is_paced || !is_overfull(bucket);
    *state.movable_bytes += get_movable_bytes(key, info);
  }
  if (Recount* recount = find_recount(bucket, row_key)) {
    recount->object_count += 1;
    recount->used_bytes += get_charge(key, info);
    if (recount->movable_bytes) *recount->movable_bytes += get_movable_bytes(key, info);
  }
}

void uncharge_record(Bucket& bucket, std::string_view row_key, const ObjectInfo& info) {
  const std::string_view key = get_object_key(row_key);
  StateRecord& state = bucket.get_state();
  if (state.object_count != 0) state.object_count -= 1;
  bucket.release_quota(get_charge(key, info));
  if (state.movable_bytes) *state.movable_bytes -= std::min(*state.movable_bytes, get_movable_bytes(key, info));
  if (Recount* recount = find_recount(bucket, row_key)) {
    recount->object_count -= 1;
    recount->used_bytes -= get_charge(key, info);
    if (recount->movable_bytes) *recount->movable_bytes -= get_movable_bytes(key, info);
  }
}

Status validate_object_key(std::string_view key) {
  if (!key.empty() && key.size() <= kMaxObjectKeySize && !key.contains('\0')) return {};
  return make_error(ErrorCode::invalid_argument, "object key of {} bytes must have 1 to {} bytes and no NUL",
                    key.size(), kMaxObjectKeySize);
}

Status validate_attributes(const Attributes& attributes) {
  if (const std::size_t size = get_text_size(attributes.tags) + attributes.tags.size(); size > kMaxTagsSize)
    return make_error(ErrorCode::invalid_argument, "tags have {} bytes; the limit is {}", size, kMaxTagsSize);
  const std::size_t size = get_text_size(attributes.headers) + attributes.headers.size();
  if (size > kMaxAttributesSize)
    return make_error(ErrorCode::invalid_argument, "headers have {} bytes; the limit is {}", size, kMaxAttributesSize);
  if (attributes.etag.size() > kMaxDigestSize || attributes.checksum.digest.size() > kMaxDigestSize ||
      attributes.part_list_digest.size() > kMaxDigestSize ||
      attributes.checksum.algorithm > ChecksumAlgorithm::sha256) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid ETag of {} bytes, or checksum of {} bytes with algorithm {}", attributes.etag.size(),
                      attributes.checksum.digest.size(), std::to_underlying(attributes.checksum.algorithm));
  }
  return {};
}

Handled<void> check_object_key(Bucket& bucket, std::string_view key) {
  return bucket.require(validate_object_key(key));
}

Handled<void> check_attributes(Bucket& bucket, const Attributes& attributes) {
  if (attributes.lock && !bucket.get_versioning().lock) return std::unexpected(Outcome::lock_disabled);
  return bucket.require(validate_attributes(attributes));
}

Handled<void> check_condition(const Condition& condition, const ObjectInfo* info) {
  if (info == nullptr) return condition.if_match ? std::unexpected(Outcome::no_such_object) : Handled<void>();
  const std::string expected_etag = condition.if_match.value_or("*");
  if (condition.requires_absence || (expected_etag != "*" && expected_etag != info->attributes.etag) ||
      (condition.if_unchanged && *condition.if_unchanged != *info)) {
    return std::unexpected(Outcome::precondition_failed);
  }
  return {};
}

Handled<std::optional<ObjectRecord>> find_replaced_object(Bucket& bucket, std::string_view key,
                                                          const Condition& condition) {
  if (auto valid = check_object_key(bucket, key); !valid) return std::unexpected(valid.error());
  auto record = bucket.load<ObjectRecord>(make_key(Table::objects, key));
  FHV_TRY(return, check_condition(condition, record ? &record->info : nullptr));
  if (const std::optional<ObjectInfo>& expected = condition.if_version_unchanged) {
    const std::optional<StoredVersion> version = find_version(bucket, key, expected->get_version_id());
    if (!version || version->record.info != *expected) return std::unexpected(Outcome::precondition_failed);
  }
  return record;
}

StoredReply publish_object(Bucket& bucket, std::string_view key, ObjectRecord record,
                           const std::optional<ObjectRecord>& replaced, std::uint64_t start_ms,
                           std::uint64_t copied_ms) {
  std::optional<StoredVersion> marker = replaced ? std::nullopt : find_current_marker(bucket, key);
  const ObjectRecord* predecessor = replaced ? &*replaced : nullptr;
  if (marker) predecessor = &marker->record;
  record.info.modified_unix_ms = choose_modification_time(bucket, key, start_ms, copied_ms, predecessor);
  // An upload that is still open must follow a predecessor's copy too.
  record.copied_unix_ms = std::max(copied_ms, replaced ? replaced->copied_unix_ms : 0);
  record.info.published_unix_ms = get_publication_time_ms(bucket);
  if (StateRecord& state = bucket.get_state(); state.rollback_unix_ms == kOpenRollbackMs)
    state.rollback_unix_ms = state.object_clock.time_ms;
  push_version(bucket, key, record, replaced, std::move(marker));
  return {.modified_unix_ms = record.info.modified_unix_ms, .version = record.info.version};
}

Handled<StoredReply> handle_command(Bucket& bucket, PutObject& command) {
  if (auto valid = check_attributes(bucket, command.attributes); !valid) return std::unexpected(valid.error());
  const auto replaced = find_replaced_object(bucket, command.key, command.condition);
  if (!replaced) return std::unexpected(replaced.error());
  if (command.version &&
      (command.blob == 0 || !can_use_reserved_version(bucket, command.key, *replaced, *command.version)))
    return std::unexpected(Outcome::version_outdated);
  start_retention(bucket, command.attributes, command.start_unix_ms ? *command.start_unix_ms + command.elapsed_ms : 0);
  if (command.blob != 0) return put_staged_object(bucket, command, *replaced);

  const Bytes& data = bucket.get_request_data();
  const std::uint64_t charge = get_charge(data.size(), command.key, command.attributes);
  const std::uint64_t freed_bytes = get_replaced_charge(bucket, command.key, *replaced);
  FHV_TRY(return, bucket.check_quota(charge, freed_bytes));
  FHV_TRY(return, check_fill(bucket, command, freed_bytes == 0 || (*replaced)->info.size < data.size()));
  ObjectRecord record{.info = {.attributes = std::move(command.attributes), .size = data.size()}};
  if (data.size() <= kMaxInlineSize) {
    record.inline_data = data;
  } else {
    const bool is_root = !has_parent(bucket.get_transaction().get_properties());
    record.info.blob =
        is_root ? BlobId{bucket.get_transaction().get_sequence()} : make_range_shard_id(bucket.get_transaction());
    if (!is_root) record.extent_object = make_local_id(bucket);
    bucket.get_transaction().write_extent(record.get_extent().object, 0, data);
  }
  const bool needs_shard =
      !is_sharded(bucket.get_transaction().get_properties()) && needs_data_shard(bucket, data.size());
  const StoredReply stored =
      publish_object(bucket, command.key, std::move(record), *replaced, get_start_time(bucket, command));
  return StoredReply{stored.modified_unix_ms, needs_shard, stored.version};
}

Handled<ObjectReply> handle_command(Bucket& bucket, GetObject& command) {
  if (auto valid = check_object_key(bucket, command.key); !valid) return std::unexpected(valid.error());
  std::optional<StoredVersion> version = find_version(bucket, command.key, command.version);
  if (!version && bucket.get_state().is_closed) return std::unexpected(Outcome::bucket_closed);
  if (!version && is_closing(bucket)) return std::unexpected(Outcome::bucket_closing);
  if (!version) return std::unexpected(command.version ? Outcome::no_such_version : Outcome::no_such_object);
  ObjectRecord* const record = &version->record;
  if (record->info.is_delete_marker) return ObjectReply{.info = std::move(record->info)};

  const std::uint64_t extent_object = record->get_extent().object;
  const std::uint64_t rollback_unix_ms = get_rollback_time_ms(bucket, command, *record);
  ObjectReply reply{.info = std::move(record->info), .rollback_unix_ms = rollback_unix_ms};
  reply.verdict = evaluate_conditions(command.conditions, reply.info, rollback_unix_ms);
  reply.is_range_ignored = command.range && is_range_outdated(command.conditions, reply.info);
  reply.selection = {0, reply.info.size};
  std::vector<Segment> layout{reply.selection};
  if (reply.info.part_count != 0 &&
      (command.includes_data || command.part_number != 0 || command.max_part_count != 0)) {
    auto manifest = bucket.load<ManifestRecord>(make_key(Table::manifests, reply.info.blob));
    if (!manifest) return report_lost_data(bucket, reply.info.blob);
    reply.parts = summarize_parts(*manifest, command);
    layout = std::move(manifest->segments);
  }
  if (command.part_number > layout.size()) return std::unexpected(Outcome::no_such_part);
  if (command.part_number != 0) {
    reply.selection = locate_part(layout, command.part_number);
  } else if (command.range && !reply.is_range_ignored) {
    const auto selection = resolve_range(*command.range, reply.info.size);
    reply.is_satisfiable = selection.has_value();
    reply.selection = selection.value_or(Segment{});
  }
  if (!command.includes_data || reply.verdict != ReadVerdict::met) return reply;
  if (reply.info.blob == 0) {
    reply.inline_data = record->inline_data.slice(reply.selection.offset, reply.selection.length);
  } else if (can_use_cache(bucket.get_transaction(), command.cached_version, reply.info)) {
    reply.is_cached = true;
  } else {
    reply.remainder = map_selection(layout, reply.selection);
    reply.has_short_grace = has_blob_record(reply.info) && has_short_grace(bucket);
    if (command.defers_data) return reply;
    if (auto attached = attach_first_chunk(bucket, extent_object, reply); !attached)
      return std::unexpected(attached.error());
  }
  return reply;
}

Handled<CheckVersions::Reply> handle_command(Bucket& bucket, CheckVersions& command) {
  if (command.objects.size() > kMaxCheckCount) {
    return bucket.reject("cannot check {} objects at once; the limit is {}", command.objects.size(), kMaxCheckCount);
  }
  CheckVersions::Reply reply;
  if (!allows_version_checks(bucket.get_transaction().get_properties())) return reply;
  reply.is_current.reserve(command.objects.size());
  for (const auto& [key, version] : command.objects) {
    if (auto valid = check_object_key(bucket, key); !valid) return std::unexpected(valid.error());
    const auto record =
        bucket.serves_key(key) ? bucket.load<ObjectRecord>(make_key(Table::objects, key)) : std::nullopt;
    reply.is_current.push_back(record && is_current_version(bucket.get_transaction(), version, record->info) ? 1 : 0);
    if (reply.is_current.back() != 0) reply.current_bytes += record->info.size;
  }
  return reply;
}

Handled<NoReply> handle_command(Bucket& bucket, RecordCopy& command) {
  if (auto valid = check_object_key(bucket, command.key); !valid) return std::unexpected(valid.error());
  auto record = bucket.load<ObjectRecord>(make_key(Table::objects, command.key));
  if (!record) return {};
  const std::uint64_t time_ms = advance_object_clock(bucket).time_ms;
  if (time_ms < get_next_second(record->copied_unix_ms)) return {};
  record->copied_unix_ms = time_ms;
  bucket.store(make_key(Table::objects, command.key), *record);
  return {};
}

}  // namespace fhv::bucket
