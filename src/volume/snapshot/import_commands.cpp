// The commands of an incremental import, which is a restore of the stream's base that waits for the importer:
//
//   checking   The shards refuse I/O, and the importer compares them with the base.
//   writing    The importer writes the stream. An abort now starts a restore that undoes those writes.
//   committed  The root's owner has the shards apply the changes that a rollback would need space to undo.
//              It then ends the restore, and each shard cuts the new snapshot as it does. No write can come between
//              those cuts, so they need no hold.
//   aborted    Nothing was written, and the root's owner ends the restore.

#include "volume/bucket/import_commands.h"

#include "ownership/shards.h"
#include "volume/file/snapshot_support.h"
#include "volume/snapshot/executor.h"
#include "volume/snapshot/initial_keys.h"
#include "volume/snapshot/path.h"
#include "volume/snapshot/staging.h"

namespace fhv::snapshot {
namespace {

constexpr std::size_t kMaxPunchCountPerRecord = 256;

void store_punches(Transaction& transaction, CutNumber import_number, std::span<const ExtentRange> ranges) {
  for (std::size_t index = 0; index < ranges.size(); index += kMaxPunchCountPerRecord) {
    const auto part = ranges.subspan(index, std::min(kMaxPunchCountPerRecord, ranges.size() - index));
    transaction.put_value(make_key(KeyType::punches, fmt::format("{:x}.{:x}", transaction.get_sequence(), index)),
                          encode(DeferredPunches{import_number, {part.begin(), part.end()}}));
  }
}

std::vector<KeyValue> scan_punch_records(Transaction& transaction, std::size_t max_count) {
  return transaction.scan_keys(make_key(KeyType::punches), make_key(KeyType::punches, "\xff"), max_count);
}

// Yields whether the import is staged.
Result<bool> check_import_lock(Transaction& transaction, CutNumber number) {
  FHV_TRY_VALUE(return, restore, find_record<ShardRestore>(transaction, make_key(KeyType::restore)));
  if (restore && restore->is_import && restore->number == number)
    return restore->staging_cursor && restore->staging_cursor->import_number == number;
  return make_error(ErrorCode::fenced, "the import into volume '{}' has timed out", transaction.get_properties().name);
}

Result<Bytes> write_operations(Transaction& transaction, const WriteImport& command, const Bytes& data,
                               bool defers_punches) {
  const VolumeProperties& properties = transaction.get_properties();
  const bool is_tree = properties.kind == VolumeKind::file;
  if (is_tree) FHV_TRY(return, file::raise_ids_above(transaction, command.id_bound));
  const std::uint64_t size = is_tree ? kMaxObjectSize : get_local_size(properties);
  std::size_t position = 0;
  std::vector<ExtentRange> deferred_ranges;
  for (const Operation& operation : command.operations) {
    const bool is_record = is_tree && file::is_backup_key(operation.key);
    if (is_record && operation.type == Operation::Type::put_key) {
      transaction.put_value(operation.key, operation.data);
      continue;
    }
    if (is_record && operation.type == Operation::Type::delete_key) {
      transaction.delete_key(operation.key);
      continue;
    }
    const std::uint64_t object = is_tree ? operation.object : 0;
    const bool is_write = operation.type == Operation::Type::write_extent && operation.length <= data.size() - position;
    if ((!is_write && operation.type != Operation::Type::punch_extent) || operation.length == 0 ||
        operation.offset > size || operation.length > size - operation.offset) {
      return make_error(ErrorCode::invalid_argument, "the import has an invalid operation at offset {} of '{}'",
                        operation.offset, get_display_name(properties));
    }
    if (is_write) {
      transaction.write_extent(object, operation.offset, data.slice(position, operation.length));
      position += operation.length;
    } else if (defers_punches) {
      deferred_ranges.push_back({object, operation.offset, operation.length});
    } else {
      transaction.punch_extent({object, operation.offset, operation.length});
    }
  }
  store_punches(transaction, command.number, deferred_ranges);
  return Bytes();
}

}  // namespace

Result<CutNumber> run_command(Transaction& transaction, const BeginImport& command) {
  const VolumeProperties& properties = transaction.get_properties();
  if (properties.kind == VolumeKind::block && command.snapshot.size_bytes > properties.size_bytes) {
    return make_error(ErrorCode::invalid_argument, "volume '{}' is not a disk of at least {} bytes", properties.name,
                      command.snapshot.size_bytes);
  }
  FHV_TRY_VALUE(return, catalog, run_command(transaction, List{}));
  FHV_TRY(return, check_creation(transaction, catalog, command.snapshot.name, command.snapshot.id));
  PendingImport pending{command.snapshot};
  pending.snapshot.shard_count = count_cut_shards(properties);
  return begin_catalog_restore(transaction, catalog, {command.base_name, command.base_id}, std::move(pending),
                               /*checks_locks=*/false, command.is_staged);
}

Result<EmptyReply> run_command(Transaction& transaction, const AdvanceImport& command) {
  FHV_TRY_VALUE(return, catalog, run_command(transaction, List{}));
  std::optional<PendingRestore>& restore = catalog.state.restore;
  if (!restore || restore->number != command.number || !is_open_import(*restore)) {
    return make_error(ErrorCode::fenced, "the import into volume '{}' has timed out",
                      transaction.get_properties().name);
  }
  PendingImport& pending = *restore->pending_import;
  if (pending.stage == ImportStage::writing && command.stage == ImportStage::aborted) {
    FHV_TRY(return, begin_catalog_restore(transaction, catalog, {restore->source.name, restore->source.id}));
    return EmptyReply{};
  }
  if (!command.bucket_command.empty())
    FHV_TRY(return, bucket::execute_import_command(transaction, command.bucket_command, {}));
  pending.stage = std::max(pending.stage, command.stage);
  if (command.idle_ms == 0) {
    ++pending.renewal_count;
    pending.idle_ms = 0;
  } else if (command.renewal_count == pending.renewal_count) {
    pending.idle_ms = command.idle_ms;
  }
  transaction.put_value(make_key(KeyType::catalog_state), encode(catalog.state));
  return EmptyReply{};
}

Result<EmptyReply> run_command(Transaction& transaction, const WriteImport& command, const Bytes& data) {
  FHV_TRY_VALUE(return, is_staged, check_import_lock(transaction, command.number));
  const auto write_import = [&](Transaction& target) {
    return write_operations(target, command, data, command.defers_punches && !is_staged);
  };
  FHV_TRY(return, is_staged ? stage_changes(transaction, command.number, write_import) : write_import(transaction));
  return EmptyReply{};
}

Result<bool> run_command(Transaction& transaction, const ResolvePunches& command) {
  FHV_TRY_VALUE(return, restore, find_record<ShardRestore>(transaction, make_key(KeyType::restore)));
  if (!restore || restore->number != command.number) return false;
  if (std::optional<StagingCursor>& cursor = restore->staging_cursor) {
    const bool is_committed = restore->is_import && restore->number == cursor->import_number;
    FHV_TRY_VALUE(return, next_cursor, resolve_staged_changes(transaction, *cursor, is_committed));
    cursor = std::move(next_cursor);
    transaction.put_value(make_key(KeyType::restore), encode(*restore));
    return has_deferred_changes(transaction, restore);
  }
  const std::vector<KeyValue> rows = scan_punch_records(transaction, 2);
  if (rows.empty()) return false;
  FHV_TRY_VALUE(return, punches, decode<DeferredPunches>(rows.front().value));
  if (restore->is_import && restore->number == punches.import_number) {
    for (const ExtentRange& range : punches.ranges) transaction.punch_extent(range);
  }
  transaction.delete_key(rows.front().key);
  return rows.size() > 1;
}

bool has_deferred_changes(Transaction& transaction, const std::optional<ShardRestore>& restore) {
  return (restore && restore->staging_cursor) || !scan_punch_records(transaction, 1).empty();
}

Result<Bytes> run_command(Transaction& transaction, const WriteBucketImport& command, const Bytes& data) {
  FHV_TRY_VALUE(return, is_staged, check_import_lock(transaction, command.number));
  const auto write_import = [&](Transaction& target) {
    return bucket::execute_import_command(target, command.command, data);
  };
  return is_staged ? stage_changes(transaction, command.number, write_import) : write_import(transaction);
}

ChangeBatch make_initial_keys(SnapshotInfo snapshot, Sequence sequence, const VolumeProperties& properties,
                              std::uint64_t allocated_bytes) {
  const bool is_root = !has_parent(properties);
  snapshot.cut = 1;
  ChangeBatch batch{.snapshots = SnapshotSet{sequence, {sequence}}};
  const auto add_key = [&](std::string key, const auto& record) {
    batch.changes.push_back({sequence, {.key = std::move(key), .data = encode(record)}});
  };
  // An imported bucket has access keys, so its owner must subject it to its tenant's quota, as after a restore.
  const CutNumber unsettled_restore = properties.kind == VolumeKind::bucket ? snapshot.cut : 0;
  if (is_root)
    add_key(make_key(KeyType::catalog_state),
            CatalogState{.last_number = snapshot.cut, .unsettled_restore = unsettled_restore});
  add_key(make_cut_key(snapshot.cut), CutRecord{snapshot.cut, sequence, allocated_bytes});
  if (is_root) add_key(make_key(KeyType::name, snapshot.name), snapshot);
  add_key(make_key(KeyType::shard_state), ShardState{.horizon = snapshot.cut});
  return batch;
}

}  // namespace fhv::snapshot
