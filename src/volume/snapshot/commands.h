#pragma once

// The commands that manage and read snapshots and a file tree's data shards, carried in IoRequest::snapshot_command.
// Fields and alternatives are part of the wire format and of stored records: append only.
//
// The root of a volume holds the catalog. Each shard of a disk or a bucket, the root included, holds its cuts: the
// sequence that each snapshot sees there. Users change only the catalog, and the root's owner brings the shards in line
// with it (journal/decisions/snapshot-cut.md).

#include <variant>

#include "store/store.h"
#include "volume/block/commands.h"
#include "volume/file/data_shard.h"

namespace fhv::snapshot {

using SnapshotId = StrongId<struct SnapshotIdTag>;
// Numbers the cuts and the restores of a volume in their order. 0 means none.
using CutNumber = std::uint64_t;

inline constexpr std::size_t kMaxCatalogSize = 512;

struct SnapshotInfo {
  std::string name;
  SnapshotId id;
  CutNumber cut = 0;  // 0 while the snapshot is being created.
  std::uint64_t size_bytes = 0;
  std::uint32_t shard_count = 0;  // A shard with a higher index was added later, and has no cut.
  std::uint64_t created_unix_ms = 0;
  // `fhv backup run` keeps it only as the base of its next increment, so it is deleted with the volume. No import or
  // clone passes this on.
  bool is_backup_base = false;
  // What it counts towards the total quota of the volume's tenant. 0 unless the tenant has requested it.
  std::uint64_t charged_bytes = 0;
  // Only a tenant's snapshot of a bucket has it: the bytes in its latest cut, or 0 before the first. It stays
  // incomplete while they exceed `charged_bytes`.
  std::optional<std::uint64_t> required_bytes;
};

inline bool lacks_charge(const SnapshotInfo& snapshot) { return snapshot.required_bytes > snapshot.charged_bytes; }
inline bool is_complete(const SnapshotInfo& snapshot) { return snapshot.cut != 0; }

struct Failure {
  ErrorCode code = ErrorCode::unknown;
  std::string message;
};

// See import_commands.cpp.
enum class ImportStage : std::uint8_t { checking, writing, committed, aborted };

struct PendingImport {
  SnapshotInfo snapshot;  // Its cut will be the number of the restore.
  ImportStage stage = ImportStage::checking;
  std::uint64_t renewal_count = 0;
  std::uint64_t idle_ms = 0;  // How long the root has served since the last renewal, at least.
};

// The first phase in a bucket with object lock. Its shards refuse I/O as for an import and copy nothing, while the
// root's owner looks for a locked version that the restore would remove (R39).
struct LockCheck {
  CutNumber number = 0;  // Of the shards' locks. It is below that of the restore.
  std::uint64_t sender_unix_ms = 0;
  std::optional<Failure> refusal;  // The root's owner then ends the restore.
};

struct PendingRestore {
  CutNumber number = 0;
  SnapshotInfo source;
  std::optional<Failure> failure;               // Why it makes no progress. It is retried.
  std::optional<PendingImport> pending_import;  // The shards then copy nothing, and an importer writes them.
  CutNumber aborted_import = 0;  // The import that this restore rolls back. It had found every shard equal to `source`.
  HistoryPosition root_position;  // At its start.
  std::optional<LockCheck> lock_check;
  bool is_staged = false;  // Of the pending or the aborted import (staging.h).

  CutNumber get_shard_number() const { return lock_check ? lock_check->number : number; }
};

// True while the outcome depends on the importer.
inline bool is_open_import(const PendingRestore& restore) {
  return restore.pending_import && restore.pending_import->stage < ImportStage::committed;
}

struct CatalogState {
  CutNumber last_number = 0;
  // `version` rises whenever a shard may get a cut that no snapshot uses. None has one if the two are equal.
  std::uint64_t version = 0;
  std::uint64_t synchronized_version = 0;
  std::optional<PendingRestore> restore;
  CutNumber superseded_restore = 0;  // The latest one that another replaced before it had finished.
  SnapshotId failed_creation;        // The latest, and its cause.
  Failure creation_failure;
  CutNumber refused_restore = 0;  // The latest that its LockCheck has ended, and the cause.
  Failure restore_refusal;
  bool is_last_restore_refused = false;
  // An ended restore of a bucket, until its bounds are repaired and its tenant's key volume knows its usage.
  CutNumber unsettled_restore = 0;
};

struct Catalog {
  std::vector<SnapshotInfo> snapshots;  // The oldest first.
  CatalogState state;
  std::optional<block::Attachment> attachment;  // During the restore of a disk.
};

struct EmptyReply {};

// Users' commands to the root.

struct List {
  static constexpr Access kAccess = Access::tenant_read;
  using Reply = Catalog;
};

// With `increase`, Create only raises the charge of an existing snapshot.
enum class Charging : std::uint8_t { none, initial, increase };

// Adds an incomplete snapshot. The root's owner completes or removes it.
struct Create {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  std::string name;
  SnapshotId id;
  bool is_backup_base = false;  // As in SnapshotInfo, like the next.
  std::uint64_t charged_bytes = 0;
  Charging charging = Charging::none;
};

// Fails with `not_found` unless the snapshot with `name` has `id`, as do the other commands with both.
struct Delete {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  std::string name;
  SnapshotId id;
};

// Fences the volume's clients and starts a restore, or joins that of the same snapshot. It replaces a restore of
// another snapshot only if that has a failure.
struct Restore {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = CutNumber;
  std::string name;
  SnapshotId id;
  // The root's ShardStatus::last_restore when the caller looked for clients, and whether that restore was in progress.
  // The command fails with `fenced` if either has changed, since a client can have opened the volume meanwhile.
  std::optional<CutNumber> last_restore;
  bool is_restoring = false;
  std::uint64_t sender_unix_ms = 0;  // A retention has ended only if it has by this clock too.
};

// Users' commands to any shard. Each fails with `not_found` if the shard lacks a cut that it names.

// Runs a read-only command of the volume's kind on a snapshot. The reply is that command's.
struct ReadAt {
  static constexpr Access kAccess = Access::tenant_read;
  using Reply = Bytes;
  CutNumber cut = 0;
  Bytes command;
};

struct ChangedExtent {
  std::uint64_t length = 0;
  bool is_changed = false;
};

// Like block::MapExtents, for the ranges that were written or discarded between two cuts.
struct MapChanges {
  static constexpr Access kAccess = Access::tenant_read;
  using Reply = std::vector<ChangedExtent>;
  CutNumber earlier_cut = 0;  // 0 is the empty shard.
  CutNumber later_cut = 0;    // 0 is the current content.
  block::MapExtents range;
};

struct RestoreDemand {
  Address next;                     // Where to continue.
  std::uint64_t written_bytes = 0;  // Of keys, values and extents.
  std::uint64_t freed_bytes = 0;    // What they replace and no snapshot keeps.
  std::uint64_t added_bytes = 0;    // The part of written_bytes that frees nothing at its own address.
  std::uint64_t index_bytes = 0;    // An estimate of the further space that the store's index takes for the changes.
};

// Measures a prefix, from `start` on, of what a restore of `source_cut` would change now.
struct MeasureRestore {
  static constexpr Access kAccess = Access::administrator_read;
  using Reply = RestoreDemand;
  CutNumber source_cut = 0;  // 0 is the empty shard.
  Address start;
};

// The commands of the root's owner to the root.

// Issues the number of a cut. An earlier one that was not committed is abandoned.
struct IssueCut {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = CutNumber;
};

// Replies false, and only records `used_bytes`, if the snapshot's charge must cover them and does not.
struct CommitCut {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = bool;
  std::string name;
  SnapshotId id;
  CutNumber cut = 0;
  std::uint64_t version = 0;     // Of the catalog that every shard was synchronized with just before IssueCut.
  std::uint64_t used_bytes = 0;  // Of the cut, if the snapshot has `required_bytes`.
};

struct FailCreation {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  std::string name;
  SnapshotId id;
  Failure failure;
};

struct ConfirmSynchronization {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  std::uint64_t version = 0;
};

struct ReportRestoreFailure {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber number = 0;
  std::optional<Failure> failure;
};

// Without `refusal`, the shards start to copy.
struct EndLockCheck {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber number = 0;  // Of the restore.
  std::optional<Failure> refusal;
};

// Clears CatalogState::unsettled_restore if that is `number`.
struct ConfirmSettlement {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber number = 0;
};

// The commands of the root's owner to any shard. Each can be repeated, and can arrive late.

// Drops the cuts up to `horizon` that are not retained, and refuses further ones up to there.
struct Synchronize {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber horizon = 0;
  std::vector<CutNumber> retained_cuts;  // Ascending.
};

// Other mutations then wait until CheckCut, or for `hold_ms`.
struct Cut {
  static constexpr std::uint32_t kMaxHoldMs = 20'000;  // Below the 30 s after which a Linux guest aborts a request.
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber cut = 0;
  std::uint32_t hold_ms = 0;
};

// Ends the hold. The reply is true if the cut is still the shard's last committed mutation.
struct CheckCut {
  static constexpr Access kAccess = Access::administrator_read;
  using Reply = bool;
  CutNumber cut = 0;
};

// The first of an import's staged changes that has been neither applied nor discarded.
struct StagingCursor {
  CutNumber import_number = 0;
  std::string name;
};

// A shard refuses I/O of its current content while it has this record.
struct ShardRestore {
  CutNumber number = 0;
  CutNumber source_cut = 0;  // 0 is the empty shard.
  Address cursor;            // The content before it equals the source's.
  std::optional<Failure> failure;
  bool is_import = false;       // `number` then also serves as a cut, which shows the current content.
  Sequence start_sequence = 0;  // Of an import's lock. Its rollback inherits this, and undoes only the later changes.
  std::optional<std::string> writer_cursor;  // For FenceWriters, from the end of a bucket's copy until it has finished.
  // From the lock of a staged import until its changes are resolved. A restore that replaces it inherits this.
  std::optional<StagingCursor> staging_cursor;
  // For a staged import into a bucket, and its rollback. That removes the rows and the extents that are stamped above
  // `start_sequence` and reads no snapshot, since splits can have moved the objects since the base.
  bool keeps_layout = false;
};

inline bool is_copied(const ShardRestore& restore) {
  return restore.cursor.space == Address::Space::end && !restore.writer_cursor;
}

struct ShardStatus {
  CutNumber last_restore = 0;  // The latest that has begun.
  std::optional<ShardRestore> restore;
  bool has_deferred_changes = false;  // Punches, or the changes of a staged import.
};

struct DescribeShard {
  static constexpr Access kAccess = Access::administrator_read;
  using Reply = ShardStatus;
  CutNumber required_cut = 0;  // If not 0, the command fails with `not_found` unless the shard has it.
};

// Has no effect unless `number` is above ShardStatus::last_restore.
struct BeginRestore {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber number = 0;
  CutNumber source_cut = 0;
  block::Attachment attachment;
  bool is_import = false;
  CutNumber aborted_import = 0;
  bool is_staged = false;
};

// Precondition: `catalog` has a restore.
inline BeginRestore make_shard_restore(const Catalog& catalog, std::uint32_t shard_index) {
  const PendingRestore& restore = *catalog.state.restore;
  return {restore.get_shard_number(),
          shard_index < restore.source.shard_count ? restore.source.cut : 0,
          catalog.attachment.value_or(block::Attachment{}),
          restore.pending_import || restore.lock_check,
          restore.aborted_import,
          restore.is_staged};
}

// Sent once every shard is copied, and to the root last.
struct EndRestore {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber number = 0;
  bool makes_cut = false;         // With `number`, for a committed import.
  HistoryPosition root_position;  // As in PendingRestore.
};

// The commands of a shard's owner to that shard. They fail with `fenced` unless restore `number` is in progress.

// What turns the current content of [start, next) into that of the restore's source.
struct Difference {
  Address start;
  Address next;
  std::vector<Operation> operations;
};

// Starts at ShardRestore::cursor. IoReply::data has the bytes of each write_extent.
struct ReadDifference {
  static constexpr Access kAccess = Access::administrator_read;
  using Reply = Difference;
  enum class Mode : std::uint8_t {
    data,
    lost_data,  // Each write_extent becomes a lose_extent, and no data is read.
    removals,   // Starts at `removal_start` instead, and has only the punches and the deletions.
  };
  // One step takes the event loop about as long as a tenant's large write.
  static constexpr std::uint64_t kMaxBytes = 2 * kMiB;
  CutNumber number = 0;
  Mode mode = Mode::data;
  std::uint64_t max_bytes = kMaxBytes;  // With kSectorSize, the data lies within one sector.
  Address removal_start;
};

// IoRequest::data is the concatenated bytes of each write_extent.
struct WriteDifference {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber number = 0;
  Difference difference;
};

// Runs one step of bucket::fence_writers. The reply is true once there is no further one.
struct FenceWriters {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = bool;
  CutNumber number = 0;
};

struct ReportShardFailure {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber number = 0;
  Failure failure;
};

// The commands of a clone's creator and of an importer.

struct CutDescription {
  Sequence sequence = 0;
  std::uint64_t allocated_bytes = 0;  // For a cut of version 0.3, those of the current content.
};

struct DescribeCut {
  static constexpr Access kAccess = Access::administrator_read;
  using Reply = CutDescription;
  CutNumber cut = 0;
};

// To the root. The reply is the number of the restore.
struct BeginImport {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = CutNumber;
  std::string base_name;
  SnapshotId base_id;
  SnapshotInfo snapshot;
  bool is_staged = false;  // The fleet's common level must be FeatureLevel::release_0_6.
};

// To the root, whose owner aborts an import that gets none of these for 10 s. An earlier stage only renews it. This and
// WriteImport fail with `fenced` once it has ended.
struct AdvanceImport {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber number = 0;
  ImportStage stage = ImportStage::checking;
  // Unless 0, this is no renewal: the root's owner stores PendingImport::idle_ms, if `renewal_count` is current.
  std::uint64_t idle_ms = 0;
  std::uint64_t renewal_count = 0;
  Bytes bucket_command;  // Unless empty, this bucket::ImportCommand runs in the same mutation.
};

// To any shard, once the root is in the stage `writing`. IoRequest::data is the concatenated bytes of each
// write_extent.
struct WriteImport {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  CutNumber number = 0;
  std::vector<Operation> operations;
  std::uint64_t id_bound = 0;  // For a file tree, as in TreeChanges. Its later ids are higher.
  // The shard stores the punches, and applies them only after the commit. A staged import always does that.
  bool defers_punches = false;
};

// Removes some of the shard's deferred changes, and applies them if they belong to the import that has locked it.
// Yields whether any remain. It precedes EndRestore, and is not sent while an import is open.
struct ResolvePunches {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = bool;
  CutNumber number = 0;  // Of the restore.
};

struct TreeChanges {
  // In address order: the content records with their values, and then ranges of files, without data or locations.
  std::vector<Operation> operations;
  Address next;
  std::uint64_t id_bound = 0;  // No inode number or session id that the tree has issued is higher.
};

// To the root of a file tree. Lists a prefix, from `start` on, of what was written or removed between two cuts.
struct ListTreeChanges {
  static constexpr Access kAccess = Access::tenant_read;
  using Reply = TreeChanges;
  CutNumber earlier_cut = 0;  // 0 is the empty tree.
  CutNumber later_cut = 0;    // 0 is the current content.
  Address start;
  // Omits the records and the holes that equal those of `earlier_cut`, apart from change times, as after a restore.
  bool omits_equal_content = false;
};

struct ObjectChanges {
  struct Row {
    std::string key;
    Bytes earlier;  // The values at the two cuts. An empty one is absent.
    Bytes later;
  };
  std::vector<Row> rows;  // Ascending.
  std::string next;
  // The following describe the whole range at the later cut.
  std::uint64_t large_object_bytes = 0;  // An estimate of what data shards can hold.
  bool have_settings_changed = false;    // Of a root, since the earlier cut.
};

// To a range of a bucket. Lists a prefix of the rows in [start, end), which lies in one of bucket::kObjectTables, that
// differ between two cuts. They can be outside the range's bounds.
struct ListObjectChanges {
  static constexpr Access kAccess = Access::tenant_read;
  using Reply = ObjectChanges;
  CutNumber earlier_cut = 0;  // 0 is the empty range.
  CutNumber later_cut = 0;    // 0 is the current content.
  std::string start;
  std::string end;
};

// Like WriteImport, for any shard of a bucket.
struct WriteBucketImport {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = Bytes;
  CutNumber number = 0;
  Bytes command;  // A bucket::ImportCommand.
};

// See readers.h.
struct Reader {
  CutNumber cut = 0;  // 0 is the current content.
  ClientId lease;
  std::string user_name;
};

struct ReaderChange {
  Reader reader;
  bool is_open = false;
};

// From the root's owner to the root.
struct RecordReaders {
  static constexpr Access kAccess = Access::administrator_write;
  using Reply = EmptyReply;
  std::vector<ReaderChange> changes;
};

using Command =
    std::variant<List, Create, Delete, Restore, ReadAt, MapChanges, IssueCut, CommitCut, FailCreation,
                 ConfirmSynchronization, ReportRestoreFailure, Synchronize, Cut, CheckCut, DescribeShard, BeginRestore,
                 EndRestore, ReadDifference, WriteDifference, ReportShardFailure, DescribeCut, BeginImport,
                 AdvanceImport, WriteImport, MeasureRestore, RecordReaders, file::DescribeDataShard, file::AppendBlob,
                 file::ReadBlobRanges, file::ListBlobRanges, file::FreeBlobRanges, ListTreeChanges, EndLockCheck,
                 ConfirmSettlement, FenceWriters, ResolvePunches, ListObjectChanges, WriteBucketImport>;

// The codec is instantiated once, here.
Bytes encode_command(const Command& command);
Result<Command> decode_command(const Bytes& encoded);

inline Access get_access(const Command& command) {
  return std::visit([](const auto& alternative) { return alternative.kAccess; }, command);
}

// True for the commands that leave background work to the owner.
inline bool starts_work(const Command& command) {
  return std::holds_alternative<Create>(command) || std::holds_alternative<Delete>(command) ||
         std::holds_alternative<Restore>(command) || std::holds_alternative<BeginRestore>(command) ||
         std::holds_alternative<BeginImport>(command) || std::holds_alternative<AdvanceImport>(command) ||
         std::holds_alternative<EndLockCheck>(command) || std::holds_alternative<EndRestore>(command);
}

// Truncates the message, since a small record can be stored on a full disk.
Failure make_stored_failure(const Error& error);

}  // namespace fhv::snapshot
