#include "fleet/snapshots.h"

#include "client/snapshot_client.h"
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
// A store adds about this fraction to the content, for checksums and parity.
constexpr std::int64_t kStoreOverheadDivisor = 32;
// RestoreDemand::index_bytes for a tree of empty files, and for a disk of single sectors, relative to their content.
constexpr std::uint64_t kTreeIndexFactor = 16;
constexpr std::uint64_t kDiskIndexDivisor = 2;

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

// The volume serves nothing during a restore, so none begins that is known not to finish.
Task<Status> check_shards_restorable(VolumeClient& root, const SnapshotInfo& source) {
  std::vector<Task<Status>> checks;
  for (std::uint32_t index = 1; index < count_cut_shards(root.get_configuration().properties); ++index)
    checks.push_back(check_shard_restorable(root, index, source));
  return await_first_failure(std::move(checks), kMaxConcurrentShardCount);
}

// Adds to `total` what the restore of `source` demands of each complete copy of shard `index`.
Task<Status> measure_shard_growth(VolumeClient& root, std::uint32_t index, const SnapshotInfo& source,
                                  RestoreDemand& total) {
  const Configuration& configuration = root.get_configuration();
  std::shared_ptr<VolumeClient> shard;
  if (index != 0) {
    FHV_TRY_VALUE(co_return, opened,
                  co_await root.open_shard(get_shard_id(configuration.volume, configuration.properties, index)));
    shard = std::move(opened);
  }
  for (MeasureRestore command{index < source.shard_count ? source.cut : 0};
       command.start.space != Address::Space::end;) {
    FHV_TRY_VALUE(co_return, demand, co_await execute_command(shard ? *shard : root, command));
    total.written_bytes += demand.written_bytes;
    total.freed_bytes += demand.freed_bytes;
    total.added_bytes += demand.added_bytes;
    total.index_bytes += demand.index_bytes;
    command.start = std::move(demand.next);
  }
  co_return Status();
}

// Fails unless each step of a restore can pass check_space on `node`. `demands` has one element per copy there, and the
// backfill of those copies takes `backfill_bytes` more.
Status check_node_space(const NodeStatus& node, const std::vector<RestoreDemand>& demands,
                        std::uint64_t backfill_bytes) {
  auto growth = static_cast<std::int64_t>(backfill_bytes);
  std::uint64_t step_bytes = 0;
  bool adds_content = false;
  for (const RestoreDemand& demand : demands) {
    growth += static_cast<std::int64_t>(demand.written_bytes + demand.index_bytes - demand.freed_bytes);
    step_bytes = std::max(step_bytes, std::min(demand.written_bytes, ReadDifference::kMaxBytes));
    adds_content |= demand.added_bytes > 0;
  }
  growth += growth / kStoreOverheadDivisor;
  step_bytes += step_bytes / kStoreOverheadDivisor;
  if (node.free_bytes == 0 && node.write_limit) {
    if (step_bytes > *node.write_limit) {
      return make_error(ErrorCode::no_space,
                        "the restore writes {} bytes at a time on node {}, which can reclaim only {} bytes: free "
                        "space there, or move the volume",
                        step_bytes, node.node.name, *node.write_limit);
    }
    // What the restore frees first refills the node's room for garbage.
    const std::uint64_t margin_bytes = node.capacity_bytes / kGrowthMarginDivisor;
    growth += static_cast<std::int64_t>(margin_bytes - std::min(margin_bytes, *node.write_limit));
  }
  if (!adds_content || std::cmp_less_equal(growth, node.free_bytes)) return {};
  return make_error(ErrorCode::no_space,
                    "the restore needs {} bytes{} on node {}, which has {} bytes free: free space there, move the "
                    "volume, or delete other snapshots",
                    growth, backfill_bytes > 0 ? ", with the volume's backfill," : "", node.node.name, node.free_bytes);
}

// Fails with `no_space` if a node that answers lacks the space to finish the restore of `source`.
Task<Status> check_restore_space(Transport& transport, VolumeClient& root, const SnapshotInfo& source) {
  const Configuration configuration = root.get_configuration();
  FHV_TRY_VALUE(co_return, located, co_await find_volume(transport, configuration.properties.name));
  std::vector<const VolumeView*> shards;
  for (std::uint32_t index = 0; index < count_cut_shards(configuration.properties); ++index) {
    const auto shard = located.view.volumes.find(get_shard_id(configuration.volume, configuration.properties, index));
    if (shard == located.view.volumes.end())
      co_return make_error(ErrorCode::unreachable, "no node reported shard {}", index);
    shards.push_back(&shard->second);
  }
  std::vector<RestoreDemand> demands;
  demands.reserve(shards.size());
  for (const VolumeView* shard : shards) {
    const std::uint64_t byte_count = shard->allocated_bytes;
    const bool is_disk = configuration.properties.kind == VolumeKind::block;
    demands.push_back({.written_bytes = byte_count,
                       .added_bytes = byte_count,
                       .index_bytes = is_disk ? byte_count / kDiskIndexDivisor : byte_count * kTreeIndexFactor});
  }
  const auto check_growths = [&]() -> Status {
    std::map<const NodeStatus*, std::vector<RestoreDemand>> node_demands;
    std::map<const NodeStatus*, std::uint64_t> backfill_bytes;
    for (std::size_t index = 0; index < shards.size(); ++index) {
      for (const Member& copy : {shards[index]->configuration.owner, shards[index]->configuration.mirror}) {
        const NodeStatus* node = located.view.nodes.find_status(copy);
        if (node == nullptr) continue;
        RestoreDemand& demand = node_demands[node].emplace_back(demands[index]);
        if (std::ranges::count(shards[index]->complete_copies, copy.name) > 0) continue;
        // An incomplete copy can lack the replaced data, and receives the rest while the restore runs.
        const std::uint64_t missing_bytes =
            copy == shards[index]->configuration.mirror ? get_backfill_bytes(*shards[index]) : 0;
        backfill_bytes[node] += missing_bytes - std::min(missing_bytes, demand.freed_bytes);
        demand.freed_bytes = 0;
        demand.added_bytes = demand.written_bytes;
      }
    }
    for (const auto& [node, copy_demands] : node_demands)
      FHV_TRY(return, check_node_space(*node, copy_demands, backfill_bytes[node]));
    return {};
  };
  // A restore writes at most what the shards hold, so nodes with that much space need no measurement.
  if (check_growths()) co_return Status();
  std::ranges::fill(demands, RestoreDemand{});
  std::vector<Task<Status>> measurements;
  measurements.reserve(shards.size());
  for (std::uint32_t index = 0; index < shards.size(); ++index)
    measurements.push_back(measure_shard_growth(root, index, source, demands[index]));
  FHV_TRY(co_return, co_await await_first_failure(std::move(measurements), kMaxConcurrentShardCount));
  co_return check_growths();
}

// Fails if `source` does not fit although the blocked `restore` does. One that lacks space can always be replaced,
// since its snapshot can be deleted only then.
Task<Status> check_replacement_space(Transport& transport, VolumeClient& root, const PendingRestore& restore,
                                     const SnapshotInfo& source) {
  if (restore.failure->code == ErrorCode::no_space) co_return Status();
  const Status space = co_await check_restore_space(transport, root, source);
  if (space || space.error().code != ErrorCode::no_space) co_return Status();
  // Only the first failure is stored, and a lack of space can have followed it.
  if (!co_await check_restore_space(transport, root, restore.source)) co_return Status();
  co_return space;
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
    const Status space = co_await check_restore_space(transport, root, source);
    FHV_TRY(co_return, co_await check_restorable(transport, root, source));
    FHV_TRY(co_return, space);
    if (step_observer) step_observer("checked");
    co_return co_await execute_command(root, Restore{source.name, source.id, shard.last_restore});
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

Task<Result<Catalog>> list_snapshots(Transport& transport, std::string volume_name, VolumeId volume_id) {
  FHV_TRY_VALUE(co_return, root, co_await open_root(transport, {std::move(volume_name), {}, volume_id}));
  co_return co_await fetch_catalog(*root.volume);
}

Task<Result<SnapshotInfo>> create_snapshot(Transport& transport, SnapshotPath path, SnapshotId id) {
  FHV_TRY(co_return, validate_snapshot_name(path.snapshot_name));
  if (!id) id = draw_id<SnapshotId>();
  FHV_TRY_VALUE(co_return, root, co_await open_root(transport, path));
  FHV_TRY_VALUE(co_return, initial_catalog, co_await fetch_catalog(*root.volume));
  FHV_TRY(co_return, check_no_open_import(initial_catalog, path));
  FHV_TRY(co_return, co_await execute_command(*root.volume, Create{path.snapshot_name, id}));

  const std::string text = format_snapshot_path(path);
  const auto has_ended = [&](const Catalog& catalog) {
    const auto found = std::ranges::find(catalog.snapshots, id, &SnapshotInfo::id);
    return found == catalog.snapshots.end() || is_complete(*found);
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
    FHV_TRY_VALUE(co_return, located, co_await find_volume(transport, path.volume_name));
    FHV_TRY(co_return,
            co_await check_snapshot_unused(transport, std::move(located), snapshot.cut, format_snapshot_path(path)));
  }
  FHV_TRY(co_return, co_await execute_command(*root.volume, Delete{snapshot.name, snapshot.id}));
  co_return Status();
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
    if (!restore || restore->number != number) return true;
    if (!restore->failure) last_progress_time = get_time();
    return get_time() - last_progress_time >= kRestoreFailureTimeout;
  };
  FHV_TRY_VALUE(co_return, catalog, co_await poll_catalog(*root.volume, subject, has_ended_or_stalled));
  const CatalogState& state = catalog.state;
  if (state.superseded_restore == number)
    co_return make_error(ErrorCode::fenced, "{} was replaced by that of another snapshot", subject);
  if (!state.restore || state.restore->number != number) co_return Status();
  co_return make_error(ErrorCode::unknown, "{} continues, and the volume serves, once this is resolved: {}", subject,
                       state.restore->failure->message);
}

}  // namespace fhv::snapshot
