#include "volume/bucket/snapshot_support.h"

#include "base/try.h"
#include "ownership/shards.h"
#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

constexpr std::size_t kMaxFencedBlobCount = 128;

// Runs `action` like a command's handler.
Status run_on_bucket(Transaction& transaction, const auto& action) {
  const Bytes no_data;
  Bucket bucket(transaction, no_data);
  action(bucket);
  if (bucket.get_error()) return std::unexpected(*bucket.get_error());
  bucket.save_state();
  return {};
}

// The other fields describe settings, allowances, clocks or issued ids, and none of those may go back.
void restore_totals(StateRecord& state, const StateRecord& source) {
  state.object_count = source.object_count;
  state.used_bytes = source.used_bytes;
  state.next_expiry_ms = source.next_expiry_ms;
  state.shard_bytes = source.shard_bytes;
  state.release_count = source.release_count;
  state.known_data_shard_count = source.known_data_shard_count;
  state.overhead.retained_bytes = source.overhead.retained_bytes;
  state.counted_generation = source.counted_generation;
  state.recount = source.recount;
  state.movable_bytes = source.movable_bytes;
  state.is_paced = false;  // Puts must not wait for all the slices that the restore has made necessary.
  if (!state.split) return;
  const SplitState split = source.split.value_or(SplitState{});
  state.split->departed_bytes = split.departed_bytes;
  state.split->departed_object_count = split.departed_object_count;
}

void restore_bounds(RangeState& range, RangeState source) {
  source.fence = range.fence;
  source.loss_generation = range.loss_generation;
  source.requested_range_shard_count = range.requested_range_shard_count;
  source.is_deleted = range.is_deleted;
  range = std::move(source);
}

Status copy_snapshot_state(Bucket& bucket, Sequence source) {
  Transaction& transaction = bucket.get_transaction();
  StateRecord state = make_empty_state();
  RangeState range;
  if (source != 0) {
    transaction.select_snapshot(source);
    FHV_TRY(return, run_on_bucket(transaction, [&](Bucket& snapshot) {
                    state = snapshot.get_state();
                    range = snapshot.get_range();
                  }));
    transaction.select_snapshot(kHead);
  }
  restore_totals(bucket.get_state(), state);
  if (is_split(transaction.get_properties())) restore_bounds(bucket.edit_range(), std::move(range));
  return {};
}

void invalidate_totals(StateRecord& state) {
  state.counted_generation.reset();
  state.recount.reset();
  state.next_expiry_ms = 1;
}

void record_restore(Bucket& bucket, std::uint64_t restore_number) {
  StateRecord& state = bucket.get_state();
  state.last_restore = restore_number;
  // It has deleted the later objects. The grantor learns the new usage before the shard grows again.
  state.deleted_unix_ms = std::max(state.deleted_unix_ms, state.object_clock.time_ms);
  record_rollback(bucket);
  state.is_allowance_suspended = state.allowance.has_value();
  if (state.split) state.split->recalled_quota.reset();
}

// An expiring blob can be a copy of another range's, which may have published it. So this ends none (R31).
void fence_blob(Bucket& bucket, BlobId id, BlobRecord blob, std::uint64_t restore_ms) {
  if (blob.state == BlobRecord::State::upload) {
    blob.revision = make_range_shard_id(bucket.get_transaction());
    blob.is_restored = true;
    store_blob(bucket, id, blob, blob.expiry_ms);
  } else if (blob.state == BlobRecord::State::staged && !std::exchange(blob.is_fenced, true)) {
    store_blob(bucket, id, blob, std::min(blob.expiry_ms, restore_ms));
  }
}

}  // namespace

Status check_not_closing(Transaction& transaction) {
  bool is_closed = false;
  bool has_closing_attempt = false;
  FHV_TRY(return, run_on_bucket(transaction, [&](Bucket& bucket) {
                  is_closed = bucket.get_state().is_closed || bucket.get_range().is_deleted;
                  has_closing_attempt = is_closing(bucket);
                }));
  if (!is_closed && !has_closing_attempt) return {};
  return make_error(is_closed ? ErrorCode::not_found : ErrorCode::busy, "bucket '{}' is being deleted",
                    transaction.get_properties().name);
}

Status check_bounds_confirmed(Transaction& transaction) {
  bool is_confirmed = false;
  FHV_TRY(return, run_on_bucket(transaction, [&](Bucket& bucket) { is_confirmed = bucket.are_bounds_confirmed(); }));
  if (is_confirmed) return {};
  return make_error(ErrorCode::busy, "range '{}' awaits the repair of its bounds",
                    get_display_name(transaction.get_properties()));
}

Result<bool> may_have_locked_versions(Transaction& transaction) {
  if (transaction.get_loss_generation() != 0) return true;
  bool has_lock = false;
  FHV_TRY(
      return, run_on_bucket(transaction, [&](Bucket& bucket) { has_lock = bucket.get_versioning().lock.has_value(); }));
  return has_lock;
}

bool is_restored_key(std::string_view key) {
  switch (get_table(key)) {
    case Table::available_shards:
    case Table::blobs:
    case Table::shard_blobs:
    case Table::expirations:
    case Table::shard_usage:
    case Table::locations:
    case Table::manifests:
    case Table::objects:
    case Table::parts:
    case Table::releases:
    case Table::transient_blobs:
    case Table::uploads:
    case Table::versions:
    case Table::null_versions:
      return true;
    case Table::settings:
    case Table::lifecycle:
    case Table::ranges:
    case Table::verdicts:
    case Table::keys:
    case Table::allowances:
    case Table::tenant:
    case Table::range:  // restore_state merges these two.
    case Table::state:
      break;
  }
  return false;
}

bool is_allowed_during_restore(Transaction& transaction, const Bytes& command) {
  const Result<Command> decoded = decode<Command>(command);
  if (!decoded) return false;
  if (const auto* closing = std::get_if<CloseBucket>(&decoded->operation)) return closing->is_forced;
  // A restore changes no version that is locked.
  if (std::holds_alternative<FindComplianceLock>(decoded->operation)) return true;
  // The bounds of a restored range can overlap those of one that is not, so only a deletion may learn them.
  if (std::holds_alternative<DescribeRange>(decoded->operation)) {
    bool is_deleted = false;
    return run_on_bucket(transaction, [&](Bucket& bucket) { is_deleted = bucket.get_range().is_deleted; }) &&
           is_deleted;
  }
  return std::visit([]<typename Operation>(const Operation&) { return kIgnoresContent<Operation>; },
                    decoded->operation);
}

Status restore_state(Transaction& transaction, std::optional<Sequence> source, std::uint64_t restore_number) {
  Status copied;
  FHV_TRY(return, run_on_bucket(transaction, [&](Bucket& bucket) {
                  if (source) {
                    copied = copy_snapshot_state(bucket, *source);
                  } else {
                    invalidate_totals(bucket.get_state());
                  }
                  record_restore(bucket, restore_number);
                }));
  return copied;
}

Bytes read_stored_state(Transaction& transaction) {
  return transaction.get_value(make_key(Table::state)).value_or(encode(make_empty_state()));
}

Status restore_locked_state(Transaction& transaction, const std::optional<Bytes>& locked_state,
                            std::uint64_t restore_number) {
  return run_on_bucket(transaction, [&](Bucket& bucket) {
    if (const auto source = locked_state ? bucket.parse<StateRecord>(*locked_state) : std::nullopt) {
      restore_totals(bucket.get_state(), *source);
    } else {
      invalidate_totals(bucket.get_state());
    }
    record_restore(bucket, restore_number);
  });
}

Status record_import(Transaction& transaction) {
  return run_on_bucket(transaction, [](Bucket& bucket) { bucket.get_state().rollback_unix_ms = kOpenRollbackMs; });
}

Result<std::optional<std::string>> fence_writers(Transaction& transaction, const std::string& cursor) {
  const std::string table = make_key(Table::expirations);
  const std::vector<KeyValue> entries =
      transaction.scan_keys(std::max(cursor, table), get_prefix_end(table), kMaxFencedBlobCount);
  FHV_TRY(return, run_on_bucket(transaction, [&](Bucket& bucket) {
                  for (const KeyValue& entry : entries) {
                    const BlobId id = parse_number(std::string_view(entry.key).substr(entry.key.size() - sizeof id));
                    if (auto blob = bucket.load<BlobRecord>(make_key(Table::blobs, id)))
                      fence_blob(bucket, id, std::move(*blob), bucket.get_time_ms());
                  }
                }));
  return entries.size() < kMaxFencedBlobCount ? std::nullopt : std::optional(entries.back().key + '\0');
}

Status fence_shard(Transaction& transaction, HistoryPosition root_position) {
  return run_on_bucket(transaction, [&](Bucket& bucket) {
    if (is_data_shard(transaction.get_properties())) {
      ShardBlobId& freed_id = bucket.get_state().highest_freed_id;
      freed_id = std::max(freed_id, {root_position.generation, root_position.sequence});
    } else if (is_split(transaction.get_properties())) {
      bucket.edit_range().fence = std::max(bucket.get_range().fence, root_position);
    }
  });
}

}  // namespace fhv::bucket
