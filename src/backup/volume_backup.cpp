#include "backup/volume_backup.h"

#include <fmt/chrono.h>

#include <ranges>

#include "backup/lifecycle_pause.h"
#include "backup/snapshot_names.h"
#include "base/log.h"
#include "client/bucket_changes.h"
#include "client/snapshot_client.h"
#include "fleet/names.h"
#include "fleet/reserved_names.h"
#include "fleet/snapshots.h"
#include "fleet/tenant_scope.h"
#include "fleet/usage.h"
#include "fleet/volumes.h"
#include "ownership/bucket_names.h"
#include "ownership/shards.h"

namespace fhv::backup {
namespace {

using namespace snapshot;

// Outlasts the rollback of an import whose importer was killed.
constexpr Duration kUnlockTimeout = 30s;
constexpr Duration kUnlockPollInterval = 100ms;
// The cut of the snapshot that a full import adds.
constexpr CutNumber kInitialCut = 1;
constexpr std::string_view kInitiator = "backup run";

std::string format_snapshot_name(const std::string& prefix, std::uint64_t unix_ms) {
  return fmt::format("{}{:%Y%m%dT%H%M%S}.{:03}Z", prefix, fmt::gmtime(static_cast<std::time_t>(unix_ms / 1000)),
                     unix_ms % 1000);
}

// As the key volume of `tenant` records it.
Task<Result<bool>> fetch_suspension(Transport& transport, std::string tenant) {
  if (!validate_tenant_name(tenant)) co_return false;
  const Result<LocatedVolume> key_volume = co_await find_volume(transport, get_key_volume_name(tenant));
  if (key_volume) co_return key_volume->get_configuration().properties.is_suspended;
  if (key_volume.error().code == ErrorCode::not_found) co_return false;
  co_return std::unexpected(key_volume.error());
}

Task<Result<bool>> find_tree_change(VolumeClient& root, CutNumber cut) {
  for (ListTreeChanges command{cut}; command.start.space != Address::Space::end;) {
    FHV_TRY_VALUE(co_return, changes, co_await execute_command(root, command));
    if (!changes.operations.empty()) co_return true;
    command.start = std::move(changes.next);
  }
  co_return false;
}

Task<Result<bool>> find_shard_change(VolumeClient& shard, CutNumber cut) {
  const std::uint64_t size = get_local_size(shard.get_configuration().properties);
  for (std::uint64_t offset = 0; offset < size;) {
    FHV_TRY_VALUE(co_return, extents, co_await execute_command(shard, MapChanges{cut, 0, {offset, size - offset}}));
    for (const ChangedExtent& extent : extents) {
      if (extent.is_changed) co_return true;
      offset += extent.length;
    }
  }
  co_return false;
}

// Yields false only if nothing has been written since `snapshot`.
Task<Result<bool>> find_volume_change(VolumeClient& root, SnapshotInfo snapshot) {
  const Configuration configuration = root.get_configuration();
  const VolumeProperties& properties = configuration.properties;
  if (properties.kind == VolumeKind::file) co_return co_await find_tree_change(root, snapshot.cut);
  if (properties.kind == VolumeKind::bucket) co_return co_await bucket::find_bucket_change(root, std::move(snapshot));
  if (count_shards(properties) != snapshot.shard_count) co_return true;
  for (std::uint32_t index = 0; index < snapshot.shard_count; ++index) {
    Result<std::shared_ptr<VolumeClient>> shard;
    if (index > 0) shard = co_await root.open_shard(get_shard_id(configuration.volume, properties, index));
    FHV_TRY(co_return, shard);
    FHV_TRY_VALUE(co_return, has_change, co_await find_shard_change(index > 0 ? **shard : root, snapshot.cut));
    if (has_change) co_return true;
  }
  co_return false;
}

// Yields false if the snapshot stays, as an open one does until a later pass.
Task<bool> delete_unused_snapshot(Transport& transport, SnapshotPath path) {
  const Status status = co_await delete_snapshot(transport, path);
  if (status || status.error().code == ErrorCode::not_found) co_return true;
  log_message(LogLevel::warning, "cannot delete '{}': {}", format_snapshot_path(path), status.error().message);
  co_return false;
}

}  // namespace

bool VolumeBackup::has_prefix(const SnapshotInfo& snapshot) const {
  return is_complete(snapshot) && snapshot.name.starts_with(policy_.snapshot_prefix) &&
         is_backup_snapshot_name(snapshot.name);
}

// For the source's snapshots. A former standby has imported ones with the prefix, if both directions use one path.
// Release 0.5 does not mark the snapshots that a pass creates.
bool VolumeBackup::is_own_snapshot(const SnapshotInfo& snapshot) const {
  return has_prefix(snapshot) && (snapshot.is_backup_base || snapshot.cut > max_imported_cut_);
}

Task<Result<bool>> VolumeBackup::check_standby() {
  const std::uint64_t start_unix_ms = get_unix_milliseconds();
  FHV_TRY(co_return, co_await load_catalogs());
  if (!base_) co_return false;
  FHV_TRY(co_return, co_await copy_properties());
  FHV_TRY_VALUE(co_return, has_change, co_await find_change());
  if (has_change) co_return false;
  is_content_equal_ = true;
  recovery_unix_ms_ = std::max(recovery_unix_ms_, start_unix_ms);
  FHV_TRY_VALUE(co_return, is_outdated, co_await is_base_outdated());
  // Only a later snapshot keeps the creator of an unsent one from committing it.
  if (is_outdated ||
      std::ranges::any_of(source_catalog_.snapshots, std::bind_front(&VolumeBackup::is_unsent_snapshot, this)))
    co_return false;
  co_await delete_old_snapshots();
  co_return true;
}

// A base from a backup in the other direction is the operator's to delete, and that backup has left the standby's
// lifecycle rules running. A base from release 0.5 prevents the deletion of its volume.
Task<Result<bool>> VolumeBackup::is_base_outdated() {
  if (!is_own_snapshot(*base_)) co_return true;
  if (base_->is_backup_base) co_return false;
  const std::string owner_name = source_root_->get_configuration().owner.name;
  FHV_TRY_VALUE(co_return, owner, co_await source_.transport.call(owner_name, GetNodeRequest{}));
  co_return owner.feature_level >= FeatureLevel::release_0_6;
}

Task<Status> VolumeBackup::send_changes() {
  if (base_ && volume_.properties.kind == VolumeKind::bucket) {
    if (!is_own_snapshot(*base_)) FHV_TRY(co_return, co_await resume_interrupted_rules(*source_root_));
    FHV_TRY(co_return, co_await prepare_lifecycle_pause(*standby_root_, is_content_equal_));
  }
  const SnapshotPath path{get_name(), format_snapshot_name(policy_.snapshot_prefix, get_unix_milliseconds()),
                          volume_.volume};
  FHV_TRY_VALUE(co_return, snapshot, co_await create_snapshot(source_.transport, path, {}, /*is_backup_base=*/true));
  const Status status = co_await send_snapshot(snapshot);
  // After an unknown outcome, the import may be about to commit.
  if (!status && is_outcome_unknown(status.error().code)) co_return status;
  const Status loaded = co_await load_catalogs();
  if (loaded && base_) co_await delete_old_snapshots();
  if (loaded && !status && is_unsent_snapshot(snapshot)) co_await delete_unused_snapshot(source_.transport, path);
  co_return status ? loaded : status;
}

bool VolumeBackup::is_unsent_snapshot(const SnapshotInfo& snapshot) const {
  return is_own_snapshot(snapshot) && (!base_ || snapshot.cut > base_->cut);
}

// An import writes nothing if the source has a later snapshot of a backup once the standby is locked. So from here on,
// no snapshot before `snapshot` arrives there (R42).
Task<Status> VolumeBackup::confirm_lock(const SnapshotInfo& snapshot, TaskScope& deletions) {
  FHV_TRY(co_return, co_await load_source_catalog());
  SnapshotId latest_id;
  for (const SnapshotInfo& info : source_catalog_.snapshots) latest_id = has_prefix(info) ? info.id : latest_id;
  if (latest_id != snapshot.id)
    co_return make_error(ErrorCode::busy, "snapshot '{}' was deleted, or another pass has replaced it", snapshot.name);
  if (standby_root_) {
    FHV_TRY_VALUE(co_return, catalog, co_await fetch_catalog(*standby_root_));
    standby_catalog_ = std::move(catalog);
  }
  deletions.spawn(delete_unsent_snapshots(snapshot.cut));
  co_return Status();
}

// The oldest goes first, since each can be what keeps the creator of an earlier one from committing that.
Task<> VolumeBackup::delete_unsent_snapshots(CutNumber sent_cut) {
  for (const SnapshotInfo& snapshot : source_catalog_.snapshots) {
    if (!is_unsent_snapshot(snapshot) || snapshot.cut >= sent_cut ||
        std::ranges::count(standby_catalog_.snapshots, snapshot.id, &SnapshotInfo::id) != 0)
      continue;
    const SnapshotPath path{get_name(), snapshot.name, volume_.volume};
    if (!co_await delete_unused_snapshot(source_.transport, path)) break;
  }
}

// A tenant's bucket can share its name with a volume of another kind, whose creation displaces it (R25).
Task<Result<std::shared_ptr<VolumeClient>>> VolumeBackup::open_standby_volume() {
  const std::string name(get_original_name(get_name()));
  Result<std::shared_ptr<VolumeClient>> volume = co_await standby_.client.open_volume(name);
  // The handle can be cached from before a displacement or a deletion, which only a request reveals.
  if (volume && (*volume)->get_configuration().properties.kind != volume_.properties.kind) {
    std::ignore = co_await fetch_catalog(**volume);
    volume = co_await standby_.client.open_volume(name);
  }
  if (!volume && (volume.error().code != ErrorCode::not_found || !is_displaced_name(get_name()))) co_return volume;
  if (volume && (*volume)->get_configuration().properties.kind == volume_.properties.kind) co_return volume;
  if (volume_.properties.kind == VolumeKind::bucket)
    co_return co_await standby_.client.open_volume(make_displaced_name(name));
  if (!can_displace((*volume)->get_configuration().properties)) co_return volume;
  co_return make_error(ErrorCode::not_found, "only a tenant's bucket has the name '{}'", name);
}

Task<Status> VolumeBackup::load_catalogs() {
  base_.reset();
  standby_catalog_ = {};
  Result<std::shared_ptr<VolumeClient>> standby_root = co_await open_standby_volume();
  for (const Instant deadline = get_time() + kUnlockTimeout; standby_root; co_await sleep_for(kUnlockPollInterval)) {
    Result<Catalog> catalog = co_await fetch_catalog(**standby_root);
    if (!catalog) {
      standby_root = std::unexpected(std::move(catalog.error()));
      break;
    }
    standby_catalog_ = std::move(*catalog);
    if (!standby_catalog_.state.restore) break;
    if (get_time() >= deadline) co_return make_error(ErrorCode::busy, "the standby is running an import or a restore");
  }
  if (!standby_root && standby_root.error().code != ErrorCode::not_found)
    co_return make_error(standby_root.error().code, "on the standby: {}", standby_root.error().message);
  standby_root_ = standby_root.value_or(nullptr);
  FHV_TRY(co_return, co_await load_source_catalog());
  if (!standby_root_) co_return Status();
  for (const SnapshotInfo& snapshot : standby_catalog_.snapshots | std::views::reverse) {
    const auto found = std::ranges::find(source_catalog_.snapshots, snapshot.id, &SnapshotInfo::id);
    if (found == source_catalog_.snapshots.end() || !is_complete(*found)) continue;
    base_ = *found;
    recovery_unix_ms_ = std::max(recovery_unix_ms_, found->created_unix_ms);
    co_return Status();
  }
  co_return make_error(ErrorCode::wrong_state,
                       "the standby's volume '{}' shares no snapshot with the source's, so it may be the last backup "
                       "of a deleted volume; delete it on the standby to start a new backup",
                       get_standby_name());
}

Task<Status> VolumeBackup::load_source_catalog() {
  FHV_TRY_VALUE(co_return, root, co_await source_.client.open_volume_by_id(volume_.volume));
  source_root_ = std::move(root);
  FHV_TRY_VALUE(co_return, catalog, co_await fetch_catalog(*source_root_));
  source_catalog_ = std::move(catalog);
  const auto is_unmarked = [&](const SnapshotInfo& info) { return has_prefix(info) && !info.is_backup_base; };
  if (std::ranges::none_of(source_catalog_.snapshots, is_unmarked)) co_return Status();
  // The cut of an increment is the number of its restore.
  FHV_TRY_VALUE(co_return, status, co_await execute_command(*source_root_, DescribeShard{}));
  max_imported_cut_ = std::max(status.last_restore, kInitialCut);
  co_return Status();
}

// After a write to the standby, only an import can tell whether its content differs.
Task<Result<bool>> VolumeBackup::find_change() {
  const VolumeProperties& properties = source_root_->get_configuration().properties;
  if (properties.kind == VolumeKind::block && properties.size_bytes != base_->size_bytes) co_return true;
  FHV_TRY_VALUE(co_return, has_source_changed, co_await find_volume_change(*source_root_, *base_));
  if (has_source_changed) co_return true;
  co_return co_await find_volume_change(*standby_root_,
                                        *std::ranges::find(standby_catalog_.snapshots, base_->id, &SnapshotInfo::id));
}

Task<Status> VolumeBackup::send_snapshot(SnapshotInfo snapshot) {
  TaskScope deletions;
  const SnapshotTransfer transfer{{get_name(), snapshot.name, volume_.volume},
                                  base_ ? base_->name : std::string(),
                                  standby_root_ ? get_standby_name() : std::string(get_original_name(get_name())),
                                  [&] { return confirm_lock(snapshot, deletions); }};
  const Status status = co_await policy_.transfer_snapshot(transfer);
  co_await deletions.join();
  co_return status;
}

// An increment changes none of these.
Task<Status> VolumeBackup::copy_properties() {
  const Configuration& standby = standby_root_->get_configuration();
  const VolumeProperties &expected = volume_.properties, &actual = standby.properties;
  PropertyChange change{.expected_id = standby.volume};
  if (expected.kind != VolumeKind::block && expected.size_bytes != actual.size_bytes)
    change.size_bytes = expected.size_bytes;
  if (expected.iops_limit != actual.iops_limit) change.iops_limit = expected.iops_limit;
  if (expected.bandwidth_limit != actual.bandwidth_limit) change.bandwidth_limit = expected.bandwidth_limit;
  // A bucket has learned the keys of its tenant, whose revocations must keep reaching it.
  const bool is_bucket = expected.kind == VolumeKind::bucket;
  const bool is_tenant_fixed = is_bucket && !actual.tenant.empty();
  if (is_tenant_fixed && !expected.tenant.empty() && expected.tenant != actual.tenant) {
    co_return make_error(ErrorCode::wrong_state,
                         "the standby's bucket '{}' belongs to tenant '{}', not '{}'; delete it on the standby to "
                         "start a new backup",
                         get_standby_name(), actual.tenant, expected.tenant);
  }
  if (expected.tenant != actual.tenant && !is_tenant_fixed) change.tenant = expected.tenant;
  if (change.tenant) {
    FHV_TRY_VALUE(co_return, is_suspended, co_await fetch_suspension(standby_.transport, *change.tenant));
    change.is_suspended = is_suspended;
  }
  if (change.tenant && is_bucket) {
    Configuration adopted = standby;
    adopted.properties.tenant = expected.tenant;
    FHV_TRY(co_return, co_await activate_name_entry(standby_.transport, std::move(adopted)));
  }
  if (!change.size_bytes && !change.iops_limit && !change.bandwidth_limit && !change.tenant) co_return Status();
  FHV_TRY(co_return, co_await update_volume(standby_.transport, get_standby_name(), change, std::string(kInitiator)));
  co_return Status();
}

Task<> VolumeBackup::delete_old_snapshots() {
  std::vector<std::pair<Transport*, SnapshotPath>> deletions;
  for (const SnapshotInfo& snapshot : source_catalog_.snapshots) {
    if (is_own_snapshot(snapshot) && snapshot.cut < base_->cut)
      deletions.emplace_back(&source_.transport, SnapshotPath{get_name(), snapshot.name, volume_.volume});
  }
  std::size_t count = 0;
  for (const SnapshotInfo& snapshot : standby_catalog_.snapshots | std::views::reverse) {
    if (!has_prefix(snapshot) || snapshot.is_backup_base) continue;
    if (++count <= policy_.keep_count || snapshot.id == base_->id) continue;
    deletions.emplace_back(&standby_.transport,
                           SnapshotPath{get_standby_name(), snapshot.name, standby_root_->get_configuration().volume});
  }
  for (const auto& [transport, path] : deletions) co_await delete_unused_snapshot(*transport, path);
}

}  // namespace fhv::backup
