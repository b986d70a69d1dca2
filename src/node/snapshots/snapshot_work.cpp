#include "node/snapshots/snapshot_work.h"

#include "fleet/restore_space.h"
#include "node/repair/scrubber.h"
#include "node/roles/former_copies.h"
#include "node/roles/owner_role.h"
#include "node/roles/owner_work.h"
#include "node/snapshots/snapshot_coordinator.h"
#include "ownership/shards.h"
#include "replication/intact_changes.h"
#include "store/cached_reads.h"
#include "volume/snapshot/records.h"

namespace fhv {
namespace {

using namespace snapshot;

// A restored extent has a new stamp, so no node could supply it later. This succeeds once every node has supplied what
// it holds of `lost`.
Task<Status> salvage_difference(Volume& volume, Difference lost) {
  for (const Operation& operation : lost.operations) {
    if (operation.type != Operation::Type::lose_extent) continue;
    const AddressRange range = get_address_range(operation);
    FHV_TRY(co_return, co_await require_no_former_copy(volume, range));
    // The current copies' nodes can have quarantined ones.
    for (const Member& copy : {volume.get_configuration().owner, volume.get_configuration().mirror}) {
      const RepairSource source = make_repair_source(volume, copy);
      FHV_TRY(co_return, co_await salvage_range(source, range));
    }
  }
  co_return Status();
}

// It bisects a step that fails with `corrupt`. A sector that both copies have lost stays lost in the restored content.
Task<Status> copy_difference(Volume& volume, VolumeClient& shard, CutNumber number) {
  std::uint64_t max_bytes = ReadDifference::kMaxBytes;
  for (Address cursor; cursor.space != Address::Space::end;) {
    ReadDifference read{.number = number, .max_bytes = max_bytes};
    Result<IoReply> reply = co_await shard.execute(make_call(read));
    if (reply || reply.error().code != ErrorCode::corrupt) {
      max_bytes = std::min(2 * max_bytes, ReadDifference::kMaxBytes);
    } else if (max_bytes > kSectorSize) {
      max_bytes /= 2;
      continue;
    } else {
      // If the index is readable before the data fails again, the damage is that of the sector.
      const ReadDifference lost_read{number, ReadDifference::Mode::lost_data, max_bytes};
      FHV_TRY_VALUE(co_return, lost_reply, co_await shard.execute(make_call(lost_read)));
      FHV_TRY_VALUE(co_return, lost, decode<Difference>(lost_reply.result));
      FHV_TRY(co_return, co_await salvage_difference(volume, std::move(lost)));
      reply = co_await shard.execute(make_call(read));
      if (!reply && reply.error().code == ErrorCode::corrupt) reply = std::move(lost_reply);
    }
    FHV_TRY(co_return, reply);
    FHV_TRY_VALUE(co_return, difference, decode<Difference>(reply->result));
    cursor = difference.next;
    IoCall call = make_call(WriteDifference{number, std::move(difference)});
    call.data = Bytes::concatenate(reply->data);
    FHV_TRY(co_return, co_await shard.execute(std::move(call)));
  }
  co_return Status();
}

Task<Status> fence_writers(VolumeClient& shard, CutNumber number) {
  while (true) {
    FHV_TRY_VALUE(co_return, is_finished, co_await execute_command(shard, FenceWriters{number}));
    if (is_finished) co_return Status();
  }
}

// Frees what lies after the cursor and is absent from the source. The cursor stays, so this can be repeated.
Task<Status> remove_later_content(VolumeClient& shard) {
  FHV_TRY_VALUE(co_return, status, co_await execute_command(shard, DescribeShard{}));
  if (!status.restore) co_return Status();
  const ShardRestore& restore = *status.restore;
  ReadDifference read{
      .number = restore.number, .mode = ReadDifference::Mode::removals, .removal_start = restore.cursor};
  while (read.removal_start.space != Address::Space::end) {
    FHV_TRY_VALUE(co_return, removals, co_await execute_command(shard, read));
    read.removal_start = std::move(removals.next);
    if (removals.operations.empty()) continue;
    const WriteDifference write{restore.number, {restore.cursor, restore.cursor, std::move(removals.operations)}};
    FHV_TRY(co_return, co_await execute_command(shard, write));
  }
  co_return Status();
}

Task<> set_reservations(Volume& volume, std::uint64_t target_bytes) {
  const Configuration& configuration = volume.get_configuration();
  volume.get_node().store.get_ledger().set_reservation(configuration.volume, target_bytes);
  const ReserveSpaceRequest request{{{configuration.volume, target_bytes}}};
  co_await volume.get_node().transport.call(configuration.mirror.name, request);
}

Task<> renew_reservations(Volume& volume, std::uint64_t target_bytes) {
  while (true) {
    co_await sleep_for(SpaceLedger::kLifetime / 4);
    co_await set_reservations(volume, target_bytes);
  }
}

// Runs copy_difference while both copies reserve its space. The command has reserved that on the copies of its time. It
// is measured again after a move or a restart, for an import's rollback, and if `restore` replaces `reserved_restore`.
Task<Status> copy_with_reservation(Volume& volume, VolumeClient& shard, const ShardRestore& restore,
                                   CutNumber& reserved_restore) {
  if (restore.keeps_layout) co_return co_await copy_difference(volume, shard, restore.number);  // It only frees space.
  const CutNumber previous_restore = std::exchange(reserved_restore, restore.number);
  std::uint64_t target_bytes = volume.get_node().store.get_ledger().get_reservation(shard.get_configuration().volume);
  if (target_bytes == 0 || (previous_restore != 0 && previous_restore != restore.number)) {
    const Result<RestoreDemand> demand = co_await measure_restore(shard, {restore.source_cut, restore.cursor});
    if (demand) target_bytes = compute_target_bytes(volume.get_copy().allocated_bytes, *demand);
  }
  co_await set_reservations(volume, target_bytes);
  TaskScope renewals;
  renewals.spawn(renew_reservations(volume, target_bytes));
  FHV_TRY(co_return, co_await copy_difference(volume, shard, restore.number));
  renewals.cancel();
  reserved_restore = 0;
  co_await set_reservations(volume, 0);
  co_return Status();
}

bool has_accepted_loss(const Configuration& configuration) {
  return configuration.reported_loss.accepted_generation != 0;
}

// An accepted loss can remove the source's cut. The content after the cursor then stays unchanged, like any range whose
// writes are lost. Yields false, without an effect, if the shard has that cut.
Task<Result<bool>> skip_lost_source(VolumeClient& shard, ShardRestore restore) {
  const Result<ShardStatus> status = co_await execute_command(shard, DescribeShard{restore.source_cut});
  if (status || status.error().code != ErrorCode::not_found) co_return false;
  const WriteDifference remainder{restore.number, {restore.cursor, {Address::Space::end}}};
  FHV_TRY(co_return, co_await execute_command(shard, remainder));
  co_return true;
}

// An accepted loss can return a shard into a restore that the root has finished, and for which it sends no further
// EndRestore. The root's record exists from before a shard's until after it, so its absence proves that case.
Task<Result<Progress>> end_orphaned_restore(VolumeClient& shard, CutNumber number) {
  FHV_TRY_VALUE(co_return, root, co_await shard.open_shard(get_root_id(shard.get_configuration())));
  FHV_TRY_VALUE(co_return, catalog, co_await fetch_catalog(*root));
  if (catalog.state.restore) co_return Progress::waiting;
  FHV_TRY_VALUE(co_return, has_deferred_changes, co_await execute_command(shard, ResolvePunches{number}));
  if (!has_deferred_changes) FHV_TRY(co_return, co_await execute_command(shard, EndRestore{number}));
  co_return Progress::advanced;
}

struct RestoreHistory {
  CutNumber freed_restore = 0;     // The last one for which remove_later_content has finished.
  CutNumber reserved_restore = 0;  // The unfinished one for which this generation has reserved space.
};

Task<Result<Progress>> run_restore_step(Volume& volume, VolumeClient& shard, RestoreHistory& history) {
  const Configuration& configuration = shard.get_configuration();
  const Result<ShardStatus> shard_status = co_await execute_command(shard, DescribeShard{});
  if (!shard_status && shard_status.error().code == ErrorCode::busy && has_accepted_loss(configuration)) {
    // Any mutation runs recover_from_accepted_loss, and this one has no other effect.
    FHV_TRY(co_return, co_await execute_command(shard, Synchronize{}));
    co_return Progress::advanced;
  }
  if (!shard_status) co_return std::unexpected(shard_status.error());
  const std::optional<ShardRestore>& restore = shard_status->restore;
  if (!restore) co_return Progress::idle;
  if (is_copied(*restore)) {
    if (!has_accepted_loss(configuration) || !has_parent(configuration.properties)) co_return Progress::idle;
    co_return co_await end_orphaned_restore(shard, restore->number);
  }
  Status status =
      co_await (restore->writer_cursor ? fence_writers(shard, restore->number)
                                       : copy_with_reservation(volume, shard, *restore, history.reserved_restore));
  if (!status && status.error().code == ErrorCode::no_space && history.freed_restore != restore->number) {
    status = co_await remove_later_content(shard);
    if (status) history.freed_restore = restore->number;
  }
  if (status) co_return Progress::advanced;
  if (has_accepted_loss(configuration) && !restore->writer_cursor) {
    FHV_TRY_VALUE(co_return, is_skipped, co_await skip_lost_source(shard, *restore));
    if (is_skipped) co_return Progress::advanced;
  }
  if (!is_retryable(status.error()) && !restore->failure)
    co_await execute_command(shard, ReportShardFailure{restore->number, make_stored_failure(status.error())});
  co_return std::unexpected(status.error());
}

}  // namespace

class SnapshotWork::Workers {
 public:
  explicit Workers(Volume& volume) : volume_(volume) {}

  void notify() {
    restore_loop_.notify();
    if (!has_parent(volume_.get_configuration().properties)) coordinator_loop_.notify();
  }
  const std::optional<Failure>& get_restore_failure() const { return coordinator_.get_restore_failure(); }

 private:
  Volume& volume_;
  LocalVolume restored_shard_{volume_};
  LocalVolume root_{volume_};
  Coordinator coordinator_{volume_.get_node().transport, root_};
  RestoreHistory restore_history_;
  StepLoop restore_loop_{volume_, "snapshot work",
                         [this] { return run_restore_step(volume_, restored_shard_, restore_history_); }};
  StepLoop coordinator_loop_{volume_, "snapshot work", [this] { return coordinator_.run_step(); }};
};

SnapshotWork::SnapshotWork(Volume& volume) : volume_(volume) {}
SnapshotWork::~SnapshotWork() = default;

void SnapshotWork::resume() { volume_.spawn(find_pending_work()); }

void SnapshotWork::notify_change() {
  if (!workers_) workers_ = std::make_unique<Workers>(volume_);
  workers_->notify();
}

void SnapshotWork::describe_blocked_restore(VolumeStatus& status) const {
  if (!workers_ || !workers_->get_restore_failure()) return;
  status.damage = fmt::format("STOPPED: a restore is blocked: {}{}{}", workers_->get_restore_failure()->message,
                              status.damage.empty() ? "" : "; ", status.damage);
}

// The workers' own reads repair a damaged index.
Task<> SnapshotWork::find_pending_work() {
  Store& store = volume_.get_node().store;
  const VolumeId id = volume_.get_configuration().volume;
  if (has_accepted_loss(volume_.get_configuration())) co_return notify_change();
  if (co_await run_cached_read(store, [&] { return may_have_pending_work(store, id).value_or(true); })) notify_change();
}

}  // namespace fhv
