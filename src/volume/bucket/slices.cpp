// The donor's and the recipient's steps in the transfer of a slice (R31).

#include "ownership/shards.h"
#include "volume/bucket/slice_page.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

using Verdict = AttachSlice::Verdict;

// A small shard still splits in several slices, so that it can stop at its half.
constexpr std::uint64_t kMinSlicesPerShard = 8;

// Returns the first key of `table` in `bounds` that follows about one page of rows. Otherwise it raises `last_key`.
std::optional<std::string> find_page_end(Bucket& bucket, Table table, const KeyBounds& bounds,
                                         std::size_t max_record_count, std::string& last_key) {
  const std::uint64_t max_bytes =
      std::min(kMaxPageBytes, get_shard_size(bucket.get_transaction().get_properties()) / kMinSlicesPerShard);
  const std::string end = make_key(table, bounds.end);
  std::size_t record_count = 0;
  std::uint64_t byte_count = 0;
  for (std::string start = make_key(table, bounds.start); start < end;) {
    const std::vector<KeyValue> rows = bucket.get_transaction().scan_keys(start, end, kScanBatchSize);
    start = rows.size() < kScanBatchSize ? end : rows.back().key + '\0';
    for (const KeyValue& row : rows) {
      const std::string_view key = get_object_key(row.key);
      if (record_count >= max_record_count || byte_count >= max_bytes) return std::string(key);
      if (key > last_key) last_key = key;
      const ObjectInfo info = bucket.parse<ObjectRecord>(row.value).value_or(ObjectRecord{}).info;
      record_count += has_blob_record(info) ? kRecordsPerLargeObject + info.part_count : 1;
      byte_count += row.key.size() + row.value.size() + (has_own_extent(info) ? info.size : 0);
    }
  }
  return std::nullopt;
}

// Returns the end of the lowest keys that fill about one page. The versions of one key stay together.
std::string choose_slice_end(Bucket& bucket, const DetachSlice& command) {
  const std::size_t max_record_count = std::clamp<std::size_t>(command.record_count, 1, kMaxPageRecordCount);
  bool keeps_last_object = command.is_split;
  KeyBounds slice = bucket.get_range().bounds;
  const std::optional<std::string> first_key = find_first_key(bucket, slice.start, slice.end);
  const std::optional<std::string> second_key =
      first_key ? find_first_key(bucket, get_next_key(*first_key), slice.end) : std::nullopt;
  if (!second_key) return keeps_last_object ? "" : slice.end;
  std::string last_key;
  for (const Table table : kObjectTables) {
    if (const std::optional<std::string> page_end = find_page_end(bucket, table, slice, max_record_count, last_key)) {
      slice.end = std::max(*page_end, *second_key);
      keeps_last_object = false;
    }
  }
  return keeps_last_object ? last_key : slice.end;
}

bool has_outgoing_slice(Bucket& bucket, const BoundsVersion& version) {
  const RangeState& range = bucket.get_range();
  return bucket.are_bounds_confirmed() && !range.is_fenced() && range.version == version && !range.outgoing.is_empty();
}

void raise_version(Bucket& bucket, std::uint64_t min_count = 0) {
  RangeState& range = bucket.edit_range();
  range.version.count = std::max(range.version.count, min_count) + 1;
  range.is_published = false;
}

// Runs `transfer`, and keeps its changes of the totals out of what the range accounts for.
void keep_accounted_totals(Bucket& bucket, const auto& transfer) {
  const StateRecord& state = bucket.get_state();
  const std::uint64_t used_bytes = state.used_bytes;
  const std::uint64_t object_count = state.object_count;
  transfer();
  bucket.get_split_state().departed_bytes += static_cast<std::int64_t>(used_bytes - state.used_bytes);
  bucket.get_split_state().departed_object_count += static_cast<std::int64_t>(object_count - state.object_count);
}

void trim_page(Bucket& bucket) {
  if (bucket.get_range().stale.empty() || !bucket.are_bounds_confirmed() || bucket.get_range().is_fenced()) return;
  RangeState& range = bucket.edit_range();
  SlicePage page = collect_page(bucket, range.stale.back(), range.trim_cursor);
  range.trim_cursor = page.next_cursor;
  if (range.trim_cursor.empty()) range.stale.pop_back();
  // The blobs of a slice are pinned already, and the recipient may have freed them since.
  if (range.are_stale_keys_charged) return keep_accounted_totals(bucket, [&] { erase_page(bucket, std::move(page)); });
  // A loss can include a pinning, and the sweep that follows it frees the blobs that no range refers to.
  if (bucket.get_transaction().get_loss_generation() != 0) pin_blobs(bucket, page);
  erase_page(bucket, std::move(page));
}

// Precondition: the range has no stale keys.
void discard_slice(Bucket& bucket, KeyBounds slice) {
  RangeState& range = bucket.edit_range();
  range.stale.push_back(std::move(slice));
  range.are_stale_keys_charged = true;
  trim_page(bucket);
}

bool is_receiving(const RangeState& range, const Slice& slice) {
  return !range.incoming.is_empty() && range.donor == slice.donor;
}

// Returns false, without a write, if the range cannot take the page.
bool receive_page(Bucket& bucket, const AttachSlice& command) {
  RangeStatus status = describe_range(bucket);
  if (command.records.empty() || command.is_first == is_receiving(status.state, command.slice)) return false;
  if (!command.is_first) status.state.incoming = {};
  // The index entries of a record take about as much as it does.
  const std::uint64_t needed_bytes = 2 * command.records.size() + command.data.size();
  if (!status.is_idle() || (command.is_first && status.needs_evacuation) ||
      !can_join(status.state.bounds, command.slice.bounds) || get_settings_epoch(bucket) == SettingsEpoch() ||
      bucket.get_transaction().get_free_bytes() < needed_bytes)
    return false;
  const Result<SliceRecords> page = decode<SliceRecords>(command.records);
  bool is_imported = false;
  keep_accounted_totals(bucket, [&] { is_imported = page && import_page(bucket, *page, command.data); });
  return is_imported;
}

Verdict decide_slice(Bucket& bucket, const AttachSlice& command) {
  const Slice& slice = command.slice;
  const RangeState& range = bucket.get_range();
  if (!bucket.are_bounds_confirmed() || range.is_fenced()) return Verdict::undecided;
  // A repair fences every shard that a slice of an earlier epoch can name, so one that it has missed is newer.
  const bool is_new = has_parent(bucket.get_transaction().get_properties()) && range.version == BoundsVersion();
  if (!is_new && range.version.epoch != slice.version.epoch) return Verdict::undecided;
  const std::string verdict_key = make_key(Table::verdicts, slice.donor);
  if (const auto verdict = bucket.load<VerdictRecord>(verdict_key); verdict && verdict->slice >= slice.version)
    return verdict->slice == slice.version && verdict->is_accepted ? Verdict::accepted : Verdict::refused;

  const bool is_received = receive_page(bucket, command);
  RangeState& next = bucket.edit_range();
  next.version.epoch = slice.version.epoch;
  if (is_received && !command.is_last) {
    next.incoming = slice.bounds;
    next.donor = slice.donor;
    return Verdict::undecided;
  }
  bucket.store(verdict_key, VerdictRecord{.slice = slice.version, .is_accepted = is_received});
  if (!is_received) {
    if (is_receiving(next, slice)) discard_slice(bucket, std::exchange(next.incoming, {}));
    return Verdict::refused;
  }
  next.incoming = {};
  next.bounds = join_bounds(next.bounds, slice.bounds);
  raise_version(bucket, slice.version.count);
  bucket.get_split_state().arrival_ms = bucket.get_time_ms();
  return Verdict::accepted;
}

}  // namespace

bool is_in_transit(Bucket& bucket, std::string_view key) {
  if (bucket.serves_key(key)) return false;
  const RangeState& range = bucket.get_range();
  return range.outgoing.contains(key) || range.incoming.contains(key) ||
         std::ranges::any_of(range.stale, [&](const KeyBounds& bounds) { return bounds.contains(key); });
}

std::optional<SliceHint> find_slice_hint(Bucket& bucket, std::string_view key) {
  const RangeState& range = bucket.get_range();
  // The outgoing slice is included, since it arrives about as soon as the caller's next request.
  const std::string& start = range.bounds.is_empty() ? range.outgoing.end : range.bounds.start;
  if (range.recipient == 0 || key >= start) return std::nullopt;
  return SliceHint{start, range.recipient};
}

Handled<RangeStatus> handle_command(Bucket& bucket, DetachSlice& command) {
  RangeStatus status = describe_range(bucket);
  const KeyBounds& bounds = status.state.bounds;
  if (command.recipient == get_shard_index(bucket.get_transaction().get_properties()))
    return bucket.reject("shard {} cannot be the recipient of its own slice", command.recipient);
  if (!status.is_idle() || status.state.version != command.version || bounds.is_empty()) return status;
  if (command.start && (!bounds.contains(*command.start) || command.start->contains('\0'))) return status;
  const KeyBounds slice = command.start ? KeyBounds{*command.start, bounds.end}
                                        : KeyBounds{bounds.start, choose_slice_end(bucket, command)};
  if (slice.is_empty()) return status;
  RangeState& range = bucket.edit_range();
  range.bounds = command.start ? KeyBounds{bounds.start, slice.start} : KeyBounds{slice.end, bounds.end};
  range.outgoing = slice;
  range.recipient = command.recipient;
  range.is_splitting = command.is_split;
  raise_version(bucket);
  return describe_range(bucket);
}

Handled<ReadSlice::Reply> handle_command(Bucket& bucket, ReadSlice& command) {
  if (!has_outgoing_slice(bucket, command.version)) return std::unexpected(Outcome::wrong_range);
  SlicePage page = collect_page(bucket, bucket.get_range().outgoing, command.cursor);
  if (!page.unpinned.empty()) return ReadSlice::Reply{.needs_pinning = true};
  std::string next_cursor = std::move(page.next_cursor);
  return ReadSlice::Reply{export_page(bucket, std::move(page)), std::move(next_cursor)};
}

Handled<RangeStatus> handle_command(Bucket& bucket, PinSlice& command) {
  if (!has_outgoing_slice(bucket, command.version)) return std::unexpected(Outcome::wrong_range);
  // A full node must be able to give keys away, and check_space admits whatever writes the RangeRecord.
  SlicePage page = collect_page(bucket, bucket.edit_range().outgoing, command.cursor, command.includes_small_objects);
  if (command.includes_small_objects) convert_small_objects(bucket, page);
  pin_blobs(bucket, page);
  return describe_range(bucket);
}

Handled<AttachSlice::Reply> handle_command(Bucket& bucket, AttachSlice& command) {
  if (command.slice.bounds.is_empty()) return bucket.reject("the slice of shard {} has no keys", command.slice.donor);
  const Verdict verdict = decide_slice(bucket, command);
  return AttachSlice::Reply{verdict, describe_range(bucket).fill_percent};
}

Handled<RangeStatus> handle_command(Bucket& bucket, FinishSlice& command) {
  if (!has_outgoing_slice(bucket, command.version)) return describe_range(bucket);
  raise_version(bucket);
  RangeState& range = bucket.edit_range();
  KeyBounds slice = std::exchange(range.outgoing, {});
  if (command.is_accepted) {
    record_slice_recipient(bucket, range.recipient);
    discard_slice(bucket, std::move(slice));
  } else {
    range.bounds = join_bounds(range.bounds, slice);
    range.is_splitting = false;
  }
  return describe_range(bucket);
}

Handled<RangeStatus> handle_command(Bucket& bucket, TrimRange&) {
  trim_page(bucket);
  return describe_range(bucket);
}

}  // namespace fhv::bucket
