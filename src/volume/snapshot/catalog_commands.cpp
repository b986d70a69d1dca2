// The commands that read and change the catalog on a volume's root.

#include <algorithm>

#include "ownership/shards.h"
#include "volume/block/snapshot_names.h"
#include "volume/block/snapshot_support.h"
#include "volume/bucket/snapshot_support.h"
#include "volume/file/snapshot_support.h"
#include "volume/snapshot/executor.h"
#include "volume/snapshot/path.h"
#include "volume/snapshot/readers.h"

namespace fhv::snapshot {
namespace {

Result<CatalogState> load_catalog_state(Transaction& transaction) {
  if (has_parent(transaction.get_properties())) {
    return make_error(ErrorCode::invalid_argument, "the snapshot command needs the root of a volume, not '{}'",
                      get_display_name(transaction.get_properties()));
  }
  return load_state<CatalogState>(transaction, KeyType::catalog_state);
}

EmptyReply store_catalog_state(Transaction& transaction, const CatalogState& state) {
  transaction.put_value(make_key(KeyType::catalog_state), encode(state));
  return {};
}

std::string format_path(const Transaction& transaction, const std::string& name) {
  return format_snapshot_path({transaction.get_properties().name, name});
}

Result<SnapshotInfo> load_snapshot(Transaction& transaction, const std::string& name, SnapshotId id) {
  FHV_TRY(return, validate_snapshot_name(name));
  FHV_TRY_VALUE(return, snapshot, find_record<SnapshotInfo>(transaction, make_key(KeyType::name, name)));
  if (snapshot && snapshot->id == id) return std::move(*snapshot);
  return make_error(ErrorCode::not_found, "snapshot '{}' was deleted", format_path(transaction, name));
}

std::unexpected<Error> make_restoring_error(const Transaction& transaction, const PendingRestore& restore) {
  const std::optional<PendingImport>& pending = restore.pending_import;
  return make_error(ErrorCode::wrong_state, "the {} of '{}' has not finished", pending ? "import" : "restore",
                    format_path(transaction, pending ? pending->snapshot.name : restore.source.name));
}

// An accepted loss can return the root to a number that its shards have passed, but it starts a new generation.
CutNumber issue_number(const Transaction& transaction, CatalogState& state) {
  return state.last_number = std::max(state.last_number + 1, transaction.get_generation() << 32);
}

bool is_bucket(const Transaction& transaction) { return transaction.get_properties().kind == VolumeKind::bucket; }

std::uint64_t get_unix_ms(const Transaction& transaction) { return transaction.get_unix_nanoseconds() / 1'000'000; }

}  // namespace

Result<Catalog> run_command(Transaction& transaction, const List&) {
  FHV_TRY_VALUE(return, state, load_catalog_state(transaction));
  FHV_TRY_VALUE(return, snapshots, list_records<SnapshotInfo>(transaction, KeyType::name));
  std::ranges::sort(snapshots, {}, [](const SnapshotInfo& snapshot) {
    return std::tuple(!is_complete(snapshot), snapshot.cut, snapshot.created_unix_ms, snapshot.id);
  });
  Catalog catalog{std::move(snapshots), std::move(state)};
  if (catalog.state.restore && transaction.get_properties().kind == VolumeKind::block) {
    FHV_TRY_VALUE(return, attachment, block::load_attachment(transaction));
    catalog.attachment = std::move(attachment);
  }
  return catalog;
}

Status check_creation(const Transaction& transaction, const Catalog& catalog, const std::string& name, SnapshotId id) {
  FHV_TRY(return, validate_snapshot_name(name));
  if (catalog.state.restore) return make_restoring_error(transaction, *catalog.state.restore);
  if (!id) return make_error(ErrorCode::invalid_argument, "the id of snapshot '{}' is 0", name);
  for (const SnapshotInfo& snapshot : catalog.snapshots) {
    if (snapshot.name != name && snapshot.id != id) continue;
    return make_error(ErrorCode::exists, "snapshot '{}' exists", format_path(transaction, snapshot.name));
  }
  if (catalog.snapshots.size() >= kMaxCatalogSize) {
    return make_error(ErrorCode::no_space, "volume '{}' has {} snapshots, which is the limit; delete one first",
                      transaction.get_properties().name, kMaxCatalogSize);
  }
  return {};
}

Result<EmptyReply> run_command(Transaction& transaction, const Create& command) {
  if (command.charging == Charging::increase) {
    FHV_TRY_VALUE(return, existing, load_snapshot(transaction, command.name, command.id));
    existing.charged_bytes = std::max(existing.charged_bytes, command.charged_bytes);
    transaction.put_value(make_key(KeyType::name, command.name), encode(existing));
    return EmptyReply{};
  }
  FHV_TRY_VALUE(return, catalog, run_command(transaction, List{}));
  FHV_TRY(return, check_creation(transaction, catalog, command.name, command.id));
  if (is_bucket(transaction)) FHV_TRY(return, bucket::check_not_closing(transaction));
  SnapshotInfo snapshot{.name = command.name,
                        .id = command.id,
                        .created_unix_ms = get_unix_ms(transaction),
                        .is_backup_base = command.is_backup_base,
                        .charged_bytes = command.charged_bytes};
  if (command.charging == Charging::initial && is_bucket(transaction)) snapshot.required_bytes = 0;
  transaction.put_value(make_key(KeyType::name, command.name), encode(snapshot));
  // The record also makes the next owner look for incomplete snapshots.
  return store_catalog_state(transaction, catalog.state);
}

Result<EmptyReply> run_command(Transaction& transaction, const Delete& command) {
  FHV_TRY_VALUE(return, state, load_catalog_state(transaction));
  FHV_TRY_VALUE(return, snapshot, load_snapshot(transaction, command.name, command.id));
  if (state.restore && state.restore->source.id == snapshot.id)
    return make_restoring_error(transaction, *state.restore);
  transaction.delete_key(make_key(KeyType::name, command.name));
  FHV_TRY(return, drop_cut(transaction, snapshot.cut));
  if (is_complete(snapshot)) remove_readers(transaction, snapshot.cut);
  if (transaction.get_properties().kind == VolumeKind::block)
    FHV_TRY(return, block::reserve_snapshot_name(transaction, command.name));
  if (!is_complete(snapshot)) issue_number(transaction, state);  // Abandons the cut in progress.
  ++state.version;
  return store_catalog_state(transaction, state);
}

Result<CutNumber> run_command(Transaction& transaction, const Restore& command) {
  FHV_TRY_VALUE(return, catalog, run_command(transaction, List{}));
  const std::optional<PendingRestore>& restore = catalog.state.restore;
  if (restore && !restore->pending_import && restore->source.id == command.id) return restore->number;
  FHV_TRY_VALUE(return, shard, run_command(transaction, DescribeShard{}));
  if (command.last_restore &&
      (command.last_restore != shard.last_restore || command.is_restoring != restore.has_value())) {
    return make_error(ErrorCode::fenced,
                      "another restore or import of volume '{}' began or ended meanwhile; repeat the command",
                      transaction.get_properties().name);
  }
  if (restore && !restore->failure) return make_restoring_error(transaction, *restore);
  FHV_TRY_VALUE(return, checks_locks, is_bucket(transaction) ? bucket::may_have_locked_versions(transaction) : false);
  // The shards may be partly restored, so they no longer show the locked versions.
  if (restore && checks_locks) {
    return make_error(ErrorCode::fenced,
                      "bucket '{}' may have locked versions, so its restore of snapshot '{}' must finish first",
                      transaction.get_properties().name, restore->source.name);
  }
  return begin_catalog_restore(transaction, catalog, command, std::nullopt, checks_locks);
}

Result<CutNumber> begin_catalog_restore(Transaction& transaction, Catalog& catalog, const Restore& command,
                                        std::optional<PendingImport> pending_import, bool checks_locks,
                                        bool is_staged) {
  FHV_TRY_VALUE(return, source, load_snapshot(transaction, command.name, command.id));
  // Its cut would otherwise hold half-restored content.
  if (const auto other = std::ranges::find_if_not(catalog.snapshots, is_complete); other != catalog.snapshots.end()) {
    return make_error(ErrorCode::wrong_state, "snapshot '{}' is being created", format_path(transaction, other->name));
  }
  // An aborted import must release its shards even if its base has lost data.
  if (!catalog.state.restore || !is_open_import(*catalog.state.restore)) {
    FHV_TRY(return, load_cut_sequence(transaction, source.cut));
  }
  CatalogState& state = catalog.state;
  // DeleteBucket would erase the objects that return.
  if (!state.restore && is_bucket(transaction)) FHV_TRY(return, bucket::check_not_closing(transaction));
  // A writer can have opened the disk since the caller's check, and a caller before version 0.4 makes none.
  if (!state.restore && transaction.get_properties().kind == VolumeKind::block) {
    FHV_TRY(return, block::check_no_writers(transaction));
  }
  if (state.restore && state.restore->pending_import) ++state.version;  // Some shards may have made its cut.
  if (state.restore) state.superseded_restore = state.restore->number;
  const bool is_rollback = state.restore && state.restore->pending_import &&
                           state.restore->pending_import->stage == ImportStage::writing &&
                           state.restore->source.id == source.id;
  const CutNumber aborted_import = is_rollback ? state.restore->number : 0;
  if (is_rollback) is_staged = state.restore->is_staged;
  std::optional<LockCheck> lock_check;
  if (checks_locks) lock_check = {issue_number(transaction, state), command.sender_unix_ms};
  state.restore = {.number = issue_number(transaction, state),
                   .source = source,
                   .pending_import = std::move(pending_import),
                   .aborted_import = aborted_import,
                   .root_position = {transaction.get_generation(), transaction.get_sequence()},
                   .lock_check = std::move(lock_check),
                   .is_staged = is_staged};
  if (transaction.get_properties().kind == VolumeKind::block) {
    FHV_TRY(return, block::fence_open_clients(transaction));
  } else if (transaction.get_properties().kind == VolumeKind::file) {
    file::end_all_sessions(transaction);
  }
  FHV_TRY(return, run_command(transaction, make_shard_restore(catalog, 0)));
  store_catalog_state(transaction, state);
  return state.restore->number;
}

Result<CutNumber> run_command(Transaction& transaction, const IssueCut&) {
  FHV_TRY_VALUE(return, state, load_catalog_state(transaction));
  issue_number(transaction, state);
  ++state.version;
  store_catalog_state(transaction, state);
  return state.last_number;
}

Result<bool> run_command(Transaction& transaction, const CommitCut& command) {
  FHV_TRY_VALUE(return, state, load_catalog_state(transaction));
  FHV_TRY_VALUE(return, snapshot, load_snapshot(transaction, command.name, command.id));
  if (is_complete(snapshot) || command.cut != state.last_number) {
    return make_error(ErrorCode::fenced, "cut {} of '{}' was abandoned", command.cut,
                      format_path(transaction, command.name));
  }
  if (snapshot.required_bytes) {
    const bool has_changed = std::exchange(snapshot.required_bytes, command.used_bytes) != command.used_bytes;
    if (lacks_charge(snapshot)) {
      if (has_changed) transaction.put_value(make_key(KeyType::name, command.name), encode(snapshot));
      return false;
    }
  }
  snapshot.cut = command.cut;
  snapshot.size_bytes = transaction.get_properties().size_bytes;
  snapshot.shard_count = count_cut_shards(transaction.get_properties());
  snapshot.created_unix_ms = get_unix_ms(transaction);
  transaction.put_value(make_key(KeyType::name, command.name), encode(snapshot));
  // Only IssueCut has raised the version since, and its cut is now in use.
  if (state.version == command.version + 1) state.synchronized_version = state.version;
  store_catalog_state(transaction, state);
  return true;
}

Result<EmptyReply> run_command(Transaction& transaction, const FailCreation& command) {
  FHV_TRY_VALUE(return, state, load_catalog_state(transaction));
  FHV_TRY_VALUE(return, snapshot, load_snapshot(transaction, command.name, command.id));
  if (is_complete(snapshot)) return EmptyReply{};
  transaction.delete_key(make_key(KeyType::name, command.name));
  state.failed_creation = command.id;
  state.creation_failure = command.failure;
  return store_catalog_state(transaction, state);
}

Result<EmptyReply> run_command(Transaction& transaction, const ConfirmSynchronization& command) {
  FHV_TRY_VALUE(return, state, load_catalog_state(transaction));
  state.synchronized_version = std::max(state.synchronized_version, command.version);
  return store_catalog_state(transaction, state);
}

Result<EmptyReply> run_command(Transaction& transaction, const ReportRestoreFailure& command) {
  FHV_TRY_VALUE(return, state, load_catalog_state(transaction));
  if (!state.restore || state.restore->number != command.number) return EmptyReply{};
  state.restore->failure = command.failure;
  return store_catalog_state(transaction, state);
}

Result<EmptyReply> run_command(Transaction& transaction, const EndLockCheck& command) {
  FHV_TRY_VALUE(return, catalog, run_command(transaction, List{}));
  std::optional<PendingRestore>& restore = catalog.state.restore;
  if (!restore || restore->number != command.number || !restore->lock_check || restore->lock_check->refusal)
    return EmptyReply{};
  restore->failure.reset();
  restore->lock_check->refusal = command.refusal;
  if (!command.refusal) {
    restore->lock_check.reset();
    FHV_TRY(return, run_command(transaction, make_shard_restore(catalog, 0)));
  }
  return store_catalog_state(transaction, catalog.state);
}

Result<EmptyReply> run_command(Transaction& transaction, const ConfirmSettlement& command) {
  FHV_TRY_VALUE(return, state, load_catalog_state(transaction));
  if (state.unsettled_restore == command.number) state.unsettled_restore = 0;
  return store_catalog_state(transaction, state);
}

// A lost mutation may have completed such a snapshot, so a second cut would give its id another content.
Status abandon_creations(Transaction& transaction) {
  FHV_TRY_VALUE(return, catalog, run_command(transaction, List{}));
  if (catalog.snapshots.empty() && catalog.state.last_number == 0) return {};
  for (const SnapshotInfo& snapshot : catalog.snapshots) {
    if (!is_complete(snapshot)) transaction.delete_key(make_key(KeyType::name, snapshot.name));
  }
  issue_number(transaction, catalog.state);
  ++catalog.state.version;
  store_catalog_state(transaction, catalog.state);
  return {};
}

Status end_catalog_restore(Transaction& transaction) {
  FHV_TRY_VALUE(return, state, load_catalog_state(transaction));
  if (auto& pending = state.restore->pending_import; pending && pending->stage == ImportStage::committed) {
    pending->snapshot.cut = state.restore->number;
    transaction.put_value(make_key(KeyType::name, pending->snapshot.name), encode(pending->snapshot));
  }
  state.is_last_restore_refused = state.restore->lock_check.has_value();
  if (const std::optional<LockCheck>& check = state.restore->lock_check) {
    state.refused_restore = state.restore->number;
    state.restore_refusal = check->refusal.value_or(Failure{});
  }
  if (is_bucket(transaction)) state.unsettled_restore = state.restore->number;
  state.restore.reset();
  store_catalog_state(transaction, state);
  return {};
}

}  // namespace fhv::snapshot
