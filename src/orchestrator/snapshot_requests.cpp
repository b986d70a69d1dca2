#include "orchestrator/snapshot_requests.h"

#include "client/snapshot_client.h"
#include "fleet/shards.h"
#include "fleet/volumes.h"
#include "io/partial_effect.h"
#include "orchestrator/tenant_account.h"

namespace fhv {
namespace {

constexpr ClientOptions kClientOptions{.retry_timeout = 10s};
constexpr Duration kSettlementTimeout = 10s;
constexpr Duration kSettlementPollInterval = 50ms;

// A disk or a tree can be filled until the cut, and then be overwritten, and no quota may fail those writes.
Task<Result<std::uint64_t>> measure_snapshot_charge(Transport& transport, VolumeClient& root) {
  const VolumeProperties properties = root.get_configuration().properties;
  if (properties.kind == VolumeKind::bucket) co_return co_await measure_bucket(root);
  if (properties.kind == VolumeKind::block) co_return properties.size_bytes;
  FHV_TRY_VALUE(co_return, located, co_await find_volume(transport, properties.name));
  const VolumeView tree = ShardSet(located.view, located.get_volume()).merge_shards();
  co_return std::max(properties.size_bytes, tree.allocated_bytes - std::min(tree.allocated_bytes, tree.snapshot_bytes));
}

// Creates the snapshot with `charged_bytes`, or raises its charge from `previous_bytes` to that.
Task<Result<snapshot::SnapshotInfo>> charge_snapshot(Transport& transport, TenantAccount& account,
                                                     const snapshot::SnapshotPath& path, snapshot::SnapshotId id,
                                                     std::optional<std::uint64_t> previous_bytes,
                                                     std::uint64_t charged_bytes) {
  const QuotaDemand demand{.sized_bytes = charged_bytes - previous_bytes.value_or(0),
                           .snapshot_volume = path.volume_id};
  FHV_TRY(co_return, co_await account.hold_bytes(demand));
  const auto charging = previous_bytes ? snapshot::Charging::increase : snapshot::Charging::initial;
  Result<snapshot::SnapshotInfo> created =
      co_await snapshot::create_snapshot(transport, path, id, /*is_backup_base=*/false, charged_bytes, charging);
  // After an unknown outcome the hold expires instead, since the snapshot can still follow a recount.
  if (created || !is_outcome_unknown(created.error().code)) co_await account.end_hold(created.has_value());
  co_return created;
}

Task<Result<QuotaDemand>> measure_restore_growth(VolumeClient& root, const snapshot::SnapshotPath& path) {
  FHV_TRY_VALUE(co_return, catalog, co_await snapshot::fetch_catalog(root));
  FHV_TRY_VALUE(co_return, source, snapshot::select_snapshot(catalog, path));
  const std::optional<snapshot::PendingRestore>& pending = catalog.state.restore;
  if ((pending && pending->source.id == source.id) || !is_complete(source)) co_return QuotaDemand{};
  FHV_TRY_VALUE(co_return, restored_bytes, co_await measure_bucket_cut(root, source.cut, source.shard_count));
  // A locked bucket counts with the source of its restore, which can be blocked because that source is unreadable.
  std::uint64_t current_bytes = 0;
  if (pending) {
    current_bytes = (co_await measure_bucket_cut(root, pending->source.cut, pending->source.shard_count)).value_or(0);
  } else {
    FHV_TRY_VALUE(co_return, used_bytes, co_await measure_bucket(root));
    current_bytes = used_bytes;
  }
  co_return QuotaDemand{.object_bytes = restored_bytes - std::min(restored_bytes, current_bytes),
                        .hold_id = make_restore_hold_id(root.get_configuration().volume, source.id)};
}

// Yields whether the restore of `root` has ended, and its owner has reported the restored bytes to the key volume.
Task<bool> wait_until_settled(VolumeClient& root) {
  for (const Instant deadline = get_time() + kSettlementTimeout; get_time() < deadline;) {
    const Result<snapshot::Catalog> catalog = co_await snapshot::fetch_catalog(root);
    if (catalog && !catalog->state.restore && catalog->state.unsettled_restore == 0) co_return true;
    co_await sleep_for(kSettlementPollInterval);
  }
  co_return false;
}

}  // namespace

Task<Result<snapshot::SnapshotInfo>> create_tenant_snapshot(Transport& transport, snapshot::SnapshotPath path,
                                                            snapshot::SnapshotId id) {
  FHV_TRY(co_return, snapshot::validate_snapshot_name(path.snapshot_name));
  const std::unique_ptr<Client> client = create_client(transport, kClientOptions);
  FHV_TRY_VALUE(co_return, root, co_await client->open_volume(path.volume_name));
  FHV_TRY(co_return, check_volume_id(path, root->get_configuration().volume));
  path.volume_id = root->get_configuration().volume;
  FHV_TRY_VALUE(co_return, account,
                co_await TenantAccount::open_account(transport, root->get_configuration().properties.tenant));
  FHV_TRY_VALUE(co_return, charged_bytes, co_await measure_snapshot_charge(transport, *root));
  if (!id) id = draw_id<snapshot::SnapshotId>();
  FHV_TRY_VALUE(co_return, created,
                co_await charge_snapshot(transport, *account, path, id, std::nullopt, charged_bytes));
  // Puts can complete between the measurement and the cut, and a new owner repeats the cut.
  Result<snapshot::SnapshotInfo> charged = created;
  while (charged && lacks_charge(*charged))
    charged = co_await charge_snapshot(transport, *account, path, id, charged->charged_bytes, *charged->required_bytes);
  if (charged) co_return charged;
  const auto deleted = co_await snapshot::execute_command(*root, snapshot::Delete{created.name, created.id});
  if (deleted || deleted.error().code == ErrorCode::not_found) {
    const Error& error = charged.error();
    co_return make_error(is_outcome_unknown(error.code) ? ErrorCode::unreachable : error.code, "{}", error.message);
  }
  co_return make_partial_failure(charged.error(), fmt::format("snapshot '{}' may exist", format_snapshot_path(path)));
}

Task<Status> run_admitted_restore(Transport& transport, snapshot::SnapshotPath path, Task<Status> restore) {
  const std::unique_ptr<Client> client = create_client(transport, kClientOptions);
  FHV_TRY_VALUE(co_return, root, co_await client->open_volume(path.volume_name));
  const VolumeProperties properties = root->get_configuration().properties;
  if (properties.kind != VolumeKind::bucket) co_return co_await restore;
  const auto opened = co_await TenantAccount::open_account(transport, properties.tenant);
  if (opened && (*opened)->get_limit() == 0) co_return co_await restore;
  if (!opened && !co_await may_have_tenant_quota(*root)) co_return co_await restore;
  FHV_TRY_VALUE(co_return, growth, co_await measure_restore_growth(*root, path));
  if (growth.object_bytes == 0) co_return co_await restore;
  if (!opened) co_return std::unexpected(opened.error());
  TenantAccount* const account = opened->get();
  FHV_TRY(co_return, co_await account->hold_bytes(growth));
  const Status status = co_await restore;
  // The root's owner renews the hold of a restore that is still running, and it then expires.
  const bool may_have_begun = status || is_outcome_unknown(status.error().code);
  if (may_have_begun && !co_await wait_until_settled(*root)) co_return status;
  co_await account->end_hold(/*is_fully_used=*/false);
  co_return status;
}

}  // namespace fhv
