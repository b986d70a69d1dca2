#pragma once

#include "volume/snapshot/records.h"

namespace fhv::snapshot {

// Like a CommandExecutor. `execute_content_command` is the one of the volume's kind.
Result<Bytes> execute_snapshot_command(Transaction& transaction, const Configuration& configuration,
                                       const Bytes& command, const Bytes& data,
                                       CommandExecutor execute_content_command);

// Fails with `busy` while the shard is being restored. Every command of the volume's kind must pass it, unless it reads
// a snapshot. Such a `command` passes if it only opens or closes one, or concerns the settings of a bucket.
Status check_not_restoring(Transaction& transaction, const Bytes& command = {});

// In loss_recovery.cpp. After an accepted loss, a mutating transaction drops the cuts that lack a write. Until one has
// committed, a read-only one fails with `busy`.
Status recover_from_accepted_loss(Transaction& transaction, const Configuration& configuration);

// In catalog_commands.cpp.
Result<Catalog> run_command(Transaction& transaction, const List& command);
Result<EmptyReply> run_command(Transaction& transaction, const Create& command);
Result<EmptyReply> run_command(Transaction& transaction, const Delete& command);
Result<CutNumber> run_command(Transaction& transaction, const Restore& command);
Result<CutNumber> run_command(Transaction& transaction, const IssueCut& command);
Result<bool> run_command(Transaction& transaction, const CommitCut& command);
Result<EmptyReply> run_command(Transaction& transaction, const FailCreation& command);
Result<EmptyReply> run_command(Transaction& transaction, const ConfirmSynchronization& command);
Result<EmptyReply> run_command(Transaction& transaction, const ReportRestoreFailure& command);
Result<EmptyReply> run_command(Transaction& transaction, const EndLockCheck& command);
Result<EmptyReply> run_command(Transaction& transaction, const ConfirmSettlement& command);
// Fails unless `catalog` can get a snapshot with `name` and `id`.
Status check_creation(const Transaction& transaction, const Catalog& catalog, const std::string& name, SnapshotId id);
// Replaces any restore in `catalog`, which is the current one. Returns the number of the new one.
Result<CutNumber> begin_catalog_restore(Transaction& transaction, Catalog& catalog, const Restore& command,
                                        std::optional<PendingImport> pending_import = std::nullopt,
                                        bool checks_locks = false, bool is_staged = false);
// Removes the incomplete snapshots, and makes the shards drop every cut that the catalog does not list.
Status abandon_creations(Transaction& transaction);
// Removes CatalogState::restore, and adds the snapshot of a committed import.
Status end_catalog_restore(Transaction& transaction);

// In cut_commands.cpp.
Result<std::vector<ChangedExtent>> run_command(Transaction& transaction, const MapChanges& command);
Result<EmptyReply> run_command(Transaction& transaction, const Synchronize& command);
Result<EmptyReply> run_command(Transaction& transaction, const Cut& command);
Result<bool> run_command(Transaction& transaction, const CheckCut& command);
Result<CutDescription> run_command(Transaction& transaction, const DescribeCut& command);
// Cuts at this mutation.
Status add_cut(Transaction& transaction, CutNumber cut);
// Has no effect if the shard lacks `cut`.
Status drop_cut(Transaction& transaction, CutNumber cut);

// In restore_commands.cpp.
Result<ShardStatus> run_command(Transaction& transaction, const DescribeShard& command);
Result<RestoreDemand> run_command(Transaction& transaction, const MeasureRestore& command);
Result<EmptyReply> run_command(Transaction& transaction, const RecordReaders& command);
Result<EmptyReply> run_command(Transaction& transaction, const BeginRestore& command);
Result<EmptyReply> run_command(Transaction& transaction, const EndRestore& command);
Result<Difference> run_command(Transaction& transaction, const ReadDifference& command);
Result<EmptyReply> run_command(Transaction& transaction, const WriteDifference& command, const Bytes& data);
Result<EmptyReply> run_command(Transaction& transaction, const ReportShardFailure& command);
Result<bool> run_command(Transaction& transaction, const FenceWriters& command);

// In tree_changes.cpp.
struct CutInterval {
  Sequence after = 0;
  Sequence through = 0;
};
// An `earlier_cut` of 0 is the empty shard, and a `later_cut` of 0 its current content.
Result<CutInterval> load_cut_interval(Transaction& transaction, CutNumber earlier_cut, CutNumber later_cut);
Result<TreeChanges> run_command(Transaction& transaction, const ListTreeChanges& command);

// In object_changes.cpp.
Result<ObjectChanges> run_command(Transaction& transaction, const ListObjectChanges& command);

// In import_commands.cpp.
Result<Bytes> run_command(Transaction& transaction, const WriteBucketImport& command, const Bytes& data);
Result<CutNumber> run_command(Transaction& transaction, const BeginImport& command);
Result<EmptyReply> run_command(Transaction& transaction, const AdvanceImport& command);
Result<EmptyReply> run_command(Transaction& transaction, const WriteImport& command, const Bytes& data);
Result<bool> run_command(Transaction& transaction, const ResolvePunches& command);
bool has_deferred_changes(Transaction& transaction, const std::optional<ShardRestore>& restore);

}  // namespace fhv::snapshot
