#include "fleet/snapshots.h"

#include "client/snapshot_client.h"
#include "fleet/reserved_names.h"
#include "fleet/restore_space.h"
#include "fleet/scan.h"
#include "fleet/usage.h"
#include "io/task_pool.h"
#include "ownership/shards.h"

namespace fhv::snapshot {
namespace {

// Outlasts a failover, and bounds the wait for a detached volume.
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kMaxPollInterval = 100ms;
// A restore that reports a failure for this long is left to the background.
constexpr Duration kRestoreFailureTimeout = 3s;
// The bucket serves meanwhile, so an unavailable key volume does not fail the restore.
constexpr Duration kSettlementTimeout = 10s;

// A root, with the client that its handle needs.
struct OpenRoot {
  std::unique_ptr<Client> client;
  std::shared_ptr<VolumeClient> volume;
};

Task<Result<OpenRoot>> open_root(Transport& transport, SnapshotPath path) {
  OpenRoot root{create_client(transport, {kRetryTimeout})};
  FHV_TRY_VALUE(co_return, volume, co_await root.client->open_volume(path.volume_name));
  FHV_TRY(co_return, check_volume_id(path, volume->get_configuration().volume));
  root.volume = std::move(volume);
  co_return root;
}

std::uint64_t get_unix_ms() { return Scheduler::get_current().get_wall_time().time_since_epoch() / 1ms; }

// Yields the first catalog that `is_final` accepts. `subject` continues if the root stops answering.
template <typename Predicate>
Task<Result<Catalog>> poll_catalog(VolumeClient& root, std::string subject, Predicate is_final) {
  for (Duration interval = 1ms;; interval = std::min(interval * 3 / 2, kMaxPollInterval)) {
    co_await sleep_for(interval);
    Result<Catalog> catalog = co_await fetch_catalog(root);
    if (!catalog && !root.get_configuration().is_deleted) {
      co_return make_error(ErrorCode::unknown, "{} continues once the volume is available: {}", subject,
                           catalog.error().message);
    }
    if (!catalog || is_final(*catalog)) co_return catalog;
  }
}

// The owner refuses too, but with an error that a client retries, since a restore ends by itself. An open import lasts
// as long as its input.
Status check_no_open_import(const Catalog& catalog, const SnapshotPath& path) {
  const std::optional<PendingRestore>& restore = catalog.state.restore;
  if (!restore || !is_open_import(*restore)) return {};
  return make_error(ErrorCode::busy, "the import of '{}' has not finished",
                    format_snapshot_path({path.volume_name, restore->pending_import->snapshot.name}));
}

Task<Status> check_shard_restorable(VolumeClient& root, std::uint32_t index, const SnapshotInfo& source) {
  const Configuration& configuration = root.get_configuration();
  const auto shard = co_await root.open_shard(get_shard_id(configuration.volume, configuration.properties, index));
  const IoCall call = make_call(DescribeShard{index < source.shard_count ? source.cut : 0});
  const Result<IoReply> reply = shard ? co_await (*shard)->execute(call) : std::unexpected(shard.error());
  if (reply) co_return Status();
  co_return make_error(is_outcome_unknown(reply.error().code) ? ErrorCode::unreachable : reply.error().code,
                       "shard {} cannot be restored: {}", index, reply.error().message);
}

// Fails if `source` does not fit although the blocked `restore` does. One that lacks space can always be replaced,
// since its snapshot can be deleted only then.
Task<Status> check_replacement_space(Transport& transport, VolumeClient& root, const PendingRestore& restore,
                                     const SnapshotInfo& source) {
  if (restore.failure->code == ErrorCode::no_space) co_return Status();
  const Result<RestorePlan> plan = co_await plan_restore(transport, root, source);
  if (plan || plan.error().code != ErrorCode::no_space) co_return Status();
  // Only the first failure is stored, and a lack of space can have followed it.
  if (!co_await plan_restore(transport, root, restore.source)) co_return Status();
  co_return std::unexpected(plan.error());
}

Task<Result<CutNumber>> send_restore(Transport& transport, VolumeClient& root, const SnapshotPath& path,
                                     std::function<void(std::string_view)> step_observer = {}) {
  FHV_TRY_VALUE(co_return, catalog, co_await fetch_catalog(root));
  FHV_TRY_VALUE(co_return, source, select_snapshot(catalog, path));
  FHV_TRY(co_return, check_no_open_import(catalog, path));
  const std::optional<PendingRestore>& restore = catalog.state.restore;
  if (!restore) {
    FHV_TRY_VALUE(co_return, shard, co_await execute_command(root, DescribeShard{}));
    // An idle shard replaces a dead copy only at its next request, and the space check must see the successor.
    FHV_TRY(co_return, co_await check_shards_restorable(root, source));
    // The measurement can take long, so the search for clients follows it. That search also explains its failures.
    const Result<RestorePlan> plan = co_await plan_restore(transport, root, source);
    FHV_TRY(co_return, co_await check_restorable(transport, root, source));
    FHV_TRY(co_return, plan);
    FHV_TRY(co_return, co_await reserve_restore_space(transport, *plan));
    if (step_observer) step_observer("checked");
    co_return co_await execute_command(
        root,
        Restore{
            .name = source.name, .id = source.id, .last_restore = shard.last_restore, .sender_unix_ms = get_unix_ms()});
  }
  if (!restore->pending_import && restore->source.id == source.id) co_return restore->number;
  if (!restore->failure) {
    co_return make_error(ErrorCode::busy, "the restore of '{}' has not finished",
                         format_snapshot_path({path.volume_name, restore->source.name}));
  }
  FHV_TRY(co_return, co_await check_shards_restorable(root, source));
  FHV_TRY(co_return, co_await check_replacement_space(transport, root, *restore, source));
  // The clients of a restore in progress are fenced already.
  co_return co_await execute_command(root, Restore{source.name, source.id, restore->number, /*is_restoring=*/true});
}

}  // namespace

Status check_snapshots_allowed(const std::string& volume_name) {
  if (!volume_name.starts_with(kKeyVolumePrefix)) return {};
  return make_error(ErrorCode::invalid_argument, "volume '{}' holds a tenant's keys, and has no snapshots",
                    volume_name);
}

Task<Result<Catalog>> list_snapshots(Transport& transport, std::string volume_name, VolumeId volume_id) {
  FHV_TRY_VALUE(co_return, root, co_await open_root(transport, {std::move(volume_name), {}, volume_id}));
  co_return co_await fetch_catalog(*root.volume);
}

Task<Result<SnapshotInfo>> create_snapshot(Transport& transport, SnapshotPath path, SnapshotId id, bool is_backup_base,
                                           std::uint64_t charged_bytes, Charging charging) {
  FHV_TRY(co_return, validate_snapshot_name(path.snapshot_name));
  if (!id) id = draw_id<SnapshotId>();
  FHV_TRY_VALUE(co_return, root, co_await open_root(transport, path));
  if (root.volume->get_configuration().properties.kind == VolumeKind::bucket)
    FHV_TRY(co_return, check_snapshots_allowed(path.volume_name));
  FHV_TRY_VALUE(co_return, initial_catalog, co_await fetch_catalog(*root.volume));
  FHV_TRY(co_return, check_no_open_import(initial_catalog, path));
  FHV_TRY(co_return, co_await execute_command(*root.volume,
                                              Create{path.snapshot_name, id, is_backup_base, charged_bytes, charging}));

  const std::string text = format_snapshot_path(path);
  const auto has_ended = [&](const Catalog& catalog) {
    const auto found = std::ranges::find(catalog.snapshots, id, &SnapshotInfo::id);
    return found == catalog.snapshots.end() || is_complete(*found) || lacks_charge(*found);
  };
  FHV_TRY_VALUE(co_return, catalog,
                co_await poll_catalog(*root.volume, fmt::format("the creation of '{}'", text), has_ended));
  const auto created = std::ranges::find(catalog.snapshots, id, &SnapshotInfo::id);
  if (created != catalog.snapshots.end()) co_return *created;
  if (catalog.state.failed_creation != id)
    co_return make_error(ErrorCode::not_found, "snapshot '{}' failed or was deleted while it was being created", text);
  const Failure& failure = catalog.state.creation_failure;
  co_return make_error(is_outcome_unknown(failure.code) ? ErrorCode::unreachable : failure.code,
                       "snapshot '{}' was not created: {}", text, failure.message);
}

Task<Status> delete_snapshot(Transport& transport, SnapshotPath path, bool is_forced) {
  FHV_TRY_VALUE(co_return, root, co_await open_root(transport, path));
  FHV_TRY_VALUE(co_return, catalog, co_await fetch_catalog(*root.volume));
  FHV_TRY_VALUE(co_return, snapshot, select_snapshot(catalog, path));
  if (catalog.state.restore && catalog.state.restore->source.id == snapshot.id) {
    FHV_TRY(co_return, check_no_open_import(catalog, path));
  }
  if (!is_forced && is_complete(snapshot)) {
    FHV_TRY_VALUE(co_return, located, co_await find_volume_members(transport, path.volume_name));
    FHV_TRY(co_return,
            co_await check_snapshot_unused(transport, std::move(located), snapshot.cut, format_snapshot_path(path)));
  }
  FHV_TRY(co_return, co_await execute_command(*root.volume, Delete{snapshot.name, snapshot.id}));
  co_return Status();
}

// The volume serves nothing during a restore, so none begins that is known not to finish.
Task<Status> check_shards_restorable(VolumeClient& root, const SnapshotInfo& source) {
  std::vector<Task<Status>> checks;
  for (std::uint32_t index = 1; index < count_cut_shards(root.get_configuration().properties); ++index)
    checks.push_back(check_shard_restorable(root, index, source));
  return await_first_failure(std::move(checks), kMaxConcurrentShardCount);
}

Task<Status> check_restorable(Transport& transport, VolumeClient& root, SnapshotInfo source) {
  FHV_TRY(co_return, co_await check_shards_restorable(root, source));
  const std::string name = root.get_configuration().properties.name;
  FHV_TRY_VALUE(co_return, located, co_await find_unique_volume(transport, name));
  if (located.id != root.get_configuration().volume)
    co_return make_error(ErrorCode::not_found, "another volume has the name '{}' now", name);
  co_return co_await check_content_replaceable(transport, std::move(located));
}

Task<Result<CutNumber>> begin_restore(Transport& transport, SnapshotPath path) {
  FHV_TRY_VALUE(co_return, root, co_await open_root(transport, path));
  co_return co_await send_restore(transport, *root.volume, path);
}

Task<Status> restore_snapshot(Transport& transport, SnapshotPath path,
                              std::function<void(std::string_view)> step_observer) {
  FHV_TRY_VALUE(co_return, root, co_await open_root(transport, path));
  FHV_TRY_VALUE(co_return, number, co_await send_restore(transport, *root.volume, path, std::move(step_observer)));
  const std::string subject = fmt::format("the restore of '{}'", format_snapshot_path(path));
  Instant last_progress_time = get_time();
  const auto has_ended_or_stalled = [&](const Catalog& catalog) {
    const std::optional<PendingRestore>& restore = catalog.state.restore;
    if (!restore && catalog.state.unsettled_restore == number)
      return get_time() - last_progress_time >= kSettlementTimeout;
    if (!restore || restore->number != number) return true;
    if (!restore->failure) last_progress_time = get_time();
    return get_time() - last_progress_time >= kRestoreFailureTimeout;
  };
  FHV_TRY_VALUE(co_return, catalog, co_await poll_catalog(*root.volume, subject, has_ended_or_stalled));
  const CatalogState& state = catalog.state;
  if (state.superseded_restore == number)
    co_return make_error(ErrorCode::fenced, "{} was replaced by that of another snapshot", subject);
  if (state.refused_restore == number)
    co_return make_error(state.restore_refusal.code, "{} was refused: {}", subject, state.restore_refusal.message);
  if (!state.restore || state.restore->number != number) co_return Status();
  co_return make_error(ErrorCode::unknown, "{} continues, and the volume serves, once this is resolved: {}", subject,
                       state.restore->failure->message);
}

}  // namespace fhv::snapshot
