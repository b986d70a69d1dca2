#include "node/snapshots/snapshot_coordinator.h"

#include "fleet/tenant_sizes.h"
#include "io/task_pool.h"
#include "node/snapshots/bucket_restore.h"
#include "ownership/shards.h"

namespace fhv::snapshot {
namespace {

// A shard holds this long at most, so it bounds the stall if another shard or the coordinator fails during a cut. It
// doubles with each attempt, and is at least twice the time that the shards have just taken to commit.
constexpr Duration kInitialHoldTime = 250ms;
// Outlasts several failovers.
constexpr Duration kCreationTimeout = 30s;
constexpr Duration kChargePollInterval = 10ms;
// An importer renews every second. It also bounds how long a disk refuses I/O after its importer was killed.
constexpr Duration kImportTimeout = 10s;
constexpr Duration kMinIdleStoreInterval = 5ms;
constexpr Duration kMaxIdleStoreInterval = 2s;

template <typename Reply>
Task<Status> discard_reply(Task<Result<Reply>> task) {
  FHV_TRY(co_return, co_await task);
  co_return Status();
}

Task<Status> require_unbroken_hold(Task<Result<bool>> check, std::uint32_t index) {
  FHV_TRY_VALUE(co_return, is_unbroken, co_await check);
  if (is_unbroken) co_return Status();
  co_return make_error(ErrorCode::busy, "shard {} resumed writes before every shard had cut", index);
}

}  // namespace

std::uint32_t Coordinator::get_shard_count() const { return count_cut_shards(root_.get_configuration().properties); }

template <typename Request>
Task<Result<typename Request::Reply>> Coordinator::execute_on_shard(std::uint32_t index, Request command) {
  if (index == 0) co_return co_await execute_command(root_, std::move(command));
  const Configuration& root = root_.get_configuration();
  const auto shard = co_await root_.open_shard(get_shard_id(root.volume, root.properties, index));
  Result<typename Request::Reply> reply =
      shard ? co_await execute_command(**shard, std::move(command)) : std::unexpected(shard.error());
  if (!reply) reply.error().message = fmt::format("shard {}: {}", index, reply.error().message);
  co_return reply;
}

template <typename Request>
Task<Status> Coordinator::execute_on_shards(Request command, std::uint32_t first_index, std::size_t max_running_count) {
  std::vector<Task<Status>> tasks;
  for (std::uint32_t index = first_index; index < get_shard_count(); ++index)
    tasks.push_back(discard_reply(execute_on_shard(index, command)));
  return await_first_failure(std::move(tasks), max_running_count);
}

Task<Result<Progress>> Coordinator::run_step() {
  FHV_TRY_VALUE(co_return, catalog, co_await fetch_catalog(root_));
  restore_failure_ = catalog.state.restore ? catalog.state.restore->failure : std::nullopt;
  update_hold_renewal(catalog.state);
  if (const auto next = std::ranges::find_if_not(catalog.snapshots, is_complete); next != catalog.snapshots.end()) {
    FHV_TRY(co_return, co_await create_snapshot(catalog, *next));
    co_return Progress::advanced;
  }
  // A restore can wait for the space that a deletion frees, and a deletion for a shard that the restore reports.
  Result<Progress> progress = Progress::idle;
  if (catalog.state.restore) progress = co_await advance_restore(catalog);
  if (catalog.state.synchronized_version != catalog.state.version) {
    FHV_TRY(co_return, co_await synchronize_shards(catalog));
    FHV_TRY(co_return, co_await execute_command(root_, ConfirmSynchronization{catalog.state.version}));
  }
  if (!catalog.state.restore && catalog.state.unsettled_restore != 0)
    progress = co_await settle_restore(catalog.state.unsettled_restore);
  co_return progress;
}

void Coordinator::update_hold_renewal(const CatalogState& state) {
  const VolumeProperties& properties = root_.get_configuration().properties;
  if (properties.kind != VolumeKind::bucket || properties.tenant.empty()) return;
  if (!state.restore && state.unsettled_restore != 0) return;  // The restored bytes do not count yet.
  const SnapshotId id = state.restore && !state.restore->pending_import ? state.restore->source.id : SnapshotId{};
  if (std::exchange(held_snapshot_id_, id) == id) return;
  hold_renewal_.cancel();
  if (id) hold_renewal_.spawn(bucket::renew_restore_hold(transport_, root_, id));
}

// No cut is in progress, so each one up to the last number is either in the catalog or never will be.
Task<Status> Coordinator::synchronize_shards(const Catalog& catalog) {
  Synchronize command{catalog.state.last_number};
  for (const SnapshotInfo& snapshot : catalog.snapshots) {
    if (is_complete(snapshot)) command.retained_cuts.push_back(snapshot.cut);
  }
  if (const std::optional<PendingRestore>& restore = catalog.state.restore; restore && restore->pending_import)
    command.retained_cuts.push_back(restore->number);
  return execute_on_shards(std::move(command), 0, kMaxConcurrentShardCount);
}

Task<Status> Coordinator::create_snapshot(const Catalog& catalog, const SnapshotInfo& snapshot) {
  if (creation_.id != snapshot.id) creation_ = {snapshot.id, get_time() + kCreationTimeout, kInitialHoldTime};
  const Status status = co_await attempt_cut(catalog, snapshot);
  if (status || (is_retryable(status.error()) && get_time() < creation_.deadline)) co_return status;
  creation_ = {};
  const FailCreation failure{snapshot.name, snapshot.id, make_stored_failure(status.error())};
  co_return co_await discard_reply(execute_command(root_, failure));
}

// If no shard has committed a mutation after its cut by the time that all have cut, then every write in the snapshot
// began before any write outside it was acknowledged or read (R26).
Task<Status> Coordinator::attempt_cut(const Catalog& catalog, const SnapshotInfo& snapshot) {
  // This also opens the connections, and keeps the other shards from holding for one that cannot commit.
  const Instant start_time = get_time();
  FHV_TRY(co_return, co_await synchronize_shards(catalog));
  const Duration commit_time = get_time() - start_time;
  FHV_TRY_VALUE(co_return, cut, co_await execute_command(root_, IssueCut{}));
  const std::uint32_t shard_count = get_shard_count();
  if (shard_count == 1) {
    FHV_TRY(co_return, co_await execute_command(root_, Cut{cut}));
  } else {
    const Duration hold_time =
        std::min<Duration>(std::max(creation_.hold_time, 2 * commit_time), Cut::kMaxHoldMs * 1ms);
    const auto hold_ms = static_cast<std::uint32_t>(hold_time / 1ms);
    creation_.hold_time = 2 * hold_time;
    const Status cut_status = co_await execute_on_shards(Cut{cut, hold_ms}, 0, shard_count);
    std::vector<Task<Status>> checks;
    checks.reserve(shard_count);
    for (std::uint32_t index = 0; index < shard_count; ++index)
      checks.push_back(require_unbroken_hold(execute_on_shard(index, CheckCut{cut}), index));
    const Status check_status = co_await await_first_failure(std::move(checks), shard_count);
    if (!cut_status || !check_status) co_return cut_status ? check_status : cut_status;
  }
  CommitCut commit{snapshot.name, snapshot.id, cut, catalog.state.version};
  if (snapshot.required_bytes) {
    FHV_TRY_VALUE(co_return, used_bytes, co_await measure_bucket_cut(root_, cut, shard_count));
    commit.used_bytes = used_bytes;
  }
  // The creator raises the charge by the puts that have completed since its measurement, unless it has crashed.
  while (true) {
    FHV_TRY_VALUE(co_return, is_committed, co_await execute_command(root_, commit));
    if (is_committed) co_return Status();
    if (get_time() >= creation_.deadline)
      co_return make_error(ErrorCode::busy, "its {} bytes were not charged to the tenant in time", commit.used_bytes);
    co_await sleep_for(kChargePollInterval);
  }
}

// The next generation continues from the stored idle time. The intervals between its updates start short and double, so
// even a short generation contributes half of its time.
Task<Result<Progress>> Coordinator::watch_import(const PendingRestore& restore) {
  const PendingImport& pending = *restore.pending_import;
  const Instant now = get_time();
  ImportRenewal& renewal = import_renewal_;
  if (renewal.number != restore.number || renewal.count != pending.renewal_count) {
    const Duration store_delay = renewal.number == restore.number ? kMaxIdleStoreInterval : kMinIdleStoreInterval;
    renewal = {restore.number, pending.renewal_count, now - std::chrono::milliseconds(pending.idle_ms), now,
               now + store_delay};
  }
  if (const Duration idle_time = now - renewal.time; idle_time < kImportTimeout) {
    if (now < renewal.next_store_time) co_return Progress::waiting;
    renewal.next_store_time = now + std::min(now - renewal.observation_time, kMaxIdleStoreInterval);
    const AdvanceImport update{.number = restore.number,
                               .idle_ms = static_cast<std::uint64_t>(idle_time / 1ms),
                               .renewal_count = renewal.count};
    FHV_TRY(co_return, co_await execute_command(root_, update));
    co_return Progress::waiting;
  }
  FHV_TRY(co_return, co_await execute_command(root_, AdvanceImport{restore.number, ImportStage::aborted}));
  co_return Progress::advanced;
}

Task<Result<Progress>> Coordinator::advance_restore(const Catalog& catalog) {
  const PendingRestore& restore = *catalog.state.restore;
  if (is_open_import(restore)) co_return co_await watch_import(restore);
  bool are_all_copied = true;
  std::vector<Task<Status>> tasks;
  tasks.reserve(get_shard_count());
  for (std::uint32_t index = 0; index < get_shard_count(); ++index)
    tasks.push_back(advance_shard_restore(index, catalog, are_all_copied));
  Status status = co_await await_first_failure(std::move(tasks), kMaxConcurrentShardCount);
  if (status && are_all_copied) {
    status =
        co_await (restore.lock_check && !restore.lock_check->refusal ? check_locks(restore) : end_restore(restore));
    if (status) co_return Progress::advanced;
  }
  if (status.has_value() == restore.failure.has_value()) {
    ReportRestoreFailure report{restore.number};
    if (!status) report.failure = make_stored_failure(status.error());
    FHV_TRY(co_return, co_await execute_command(root_, report));
  }
  FHV_TRY(co_return, status);
  co_return Progress::waiting;
}

Task<Status> Coordinator::check_locks(const PendingRestore& restore) {
  FHV_TRY_VALUE(co_return, refusal, co_await bucket::find_lock_violation(root_, restore.source, *restore.lock_check));
  co_return co_await discard_reply(execute_command(root_, EndLockCheck{restore.number, std::move(refusal)}));
}

Task<Status> Coordinator::end_restore(const PendingRestore& restore) {
  const EndRestore end{restore.get_shard_number(),
                       restore.pending_import && restore.pending_import->stage == ImportStage::committed,
                       restore.root_position};
  FHV_TRY(co_return, co_await execute_on_shards(end, 1, kMaxConcurrentShardCount));
  co_return co_await discard_reply(execute_command(root_, end));
}

Task<Result<Progress>> Coordinator::settle_restore(CutNumber number) {
  FHV_TRY_VALUE(co_return, is_settled, co_await bucket::report_restored_usage(transport_, root_));
  if (!is_settled) co_return Progress::waiting;
  FHV_TRY(co_return, co_await execute_command(root_, ConfirmSettlement{number}));
  co_return Progress::advanced;
}

Task<Status> Coordinator::advance_shard_restore(std::uint32_t index, const Catalog& catalog, bool& are_all_copied) {
  const PendingRestore& restore = *catalog.state.restore;
  FHV_TRY_VALUE(co_return, shard, co_await execute_on_shard(index, DescribeShard{}));
  if (shard.last_restore < restore.get_shard_number()) {
    are_all_copied = false;
    BeginRestore command = make_shard_restore(catalog, index);
    // The importer had locked every shard, so this one has lost the import's writes and must not make its cut.
    if (restore.pending_import && restore.pending_import->stage == ImportStage::committed) command.is_import = false;
    co_return co_await discard_reply(execute_on_shard(index, std::move(command)));
  }
  for (bool has_changes = shard.restore && shard.has_deferred_changes; has_changes;) {
    FHV_TRY_VALUE(co_return, has_more, co_await execute_on_shard(index, ResolvePunches{restore.get_shard_number()}));
    has_changes = has_more;
  }
  // Without the record, an earlier owner has ended the restore there.
  if (!shard.restore || is_copied(*shard.restore)) co_return Status();
  are_all_copied = false;
  if (const std::optional<Failure>& failure = shard.restore->failure)
    co_return make_error(failure->code, "{}", failure->message);
  co_return Status();
}

}  // namespace fhv::snapshot
