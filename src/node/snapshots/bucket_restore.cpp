#include "node/snapshots/bucket_restore.h"

#include "client/bucket_allowances.h"
#include "client/bucket_changes.h"
#include "client/bucket_snapshot.h"
#include "fleet/reserved_names.h"
#include "fleet/tenant_sizes.h"

namespace fhv::bucket {
namespace {

// Keeps the refusal within the length of a stored failure.
constexpr std::size_t kMaxQuotedKeyLength = 100;

// Yields the latest time that `check`'s sender and every range's clocks have reached.
Task<Result<std::uint64_t>> read_agreed_time(VolumeClient& root, const snapshot::LockCheck& check) {
  std::uint64_t time_ms = check.sender_unix_ms;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor read_clocks = [&](std::uint32_t index, VolumeClient&) -> Task<Status> {
    FHV_TRY_VALUE(co_return, range, co_await open_snapshot_shard(root, check.number, index));
    FHV_TRY_VALUE(co_return, status, co_await run_operation(*range, DescribeRange{}));
    // Until that repair, which the lock prevents, it is unknown which range has a key's versions.
    if (!status.is_confirmed())
      co_return make_error(ErrorCode::fenced, "shard {} awaits the repair of its bounds; repeat the command", index);
    FHV_TRY_VALUE(co_return, info, co_await run_operation(*range, GetBucket{}));
    time_ms = std::min(time_ms, info.agreed_unix_ms);
    co_return Status();
  };
  FHV_TRY(co_return, co_await visit_ranges(root, read_clocks));
  co_return time_ms;
}

// The earlier side of `difference` is the snapshot.
bool violates_lock(const VersionDifference& difference, std::uint64_t time_ms) {
  if (!difference.later || !difference.later->info.attributes.lock) return false;
  const ObjectLock& current = *difference.later->info.attributes.lock;
  const ObjectLock restored =
      difference.has_same_content() ? difference.earlier->info.attributes.lock.value_or(ObjectLock{}) : ObjectLock{};
  if (current.has_legal_hold == true && restored.has_legal_hold != true) return true;
  const Retention& retention = current.retention;
  return retention.mode != RetentionMode::none && time_ms < retention.until_unix_ms &&
         (restored.retention.mode < retention.mode || restored.retention.until_unix_ms < retention.until_unix_ms);
}

Task<Status> check_locked_versions(VolumeClient& root, snapshot::SnapshotInfo source, snapshot::LockCheck check) {
  FHV_TRY_VALUE(co_return, time_ms, co_await read_agreed_time(root, check));
  FHV_TRY_VALUE(co_return, restored, co_await read_cut_layout(root, source.cut, source.shard_count));
  FHV_TRY_VALUE(co_return, current,
                co_await read_cut_layout(root, check.number, count_shards(root.get_configuration().properties)));
  for (VersionComparison comparison(root, std::move(restored), std::move(current));;) {
    FHV_TRY_VALUE(co_return, differences, co_await comparison.read_differences());
    if (differences.empty()) co_return Status();
    for (const VersionDifference& difference : differences) {
      if (!violates_lock(difference, time_ms)) continue;
      co_return make_error(ErrorCode::fenced, "it would remove or unlock a locked version of the object {:?}",
                           difference.key.substr(0, kMaxQuotedKeyLength));
    }
  }
}

}  // namespace

// The bucket serves nothing meanwhile, so only the unavailability of a shard is waited out.
Task<Result<std::optional<snapshot::Failure>>> find_lock_violation(VolumeClient& root, snapshot::SnapshotInfo source,
                                                                   snapshot::LockCheck check) {
  const Status status = co_await check_locked_versions(root, std::move(source), std::move(check));
  if (status) co_return std::nullopt;
  if (is_retryable(status.error())) co_return std::unexpected(status.error());
  co_return snapshot::make_stored_failure(status.error());
}

Task<> renew_restore_hold(Transport& transport, VolumeClient& root, snapshot::SnapshotId snapshot_id) {
  const UpdateTenantQuota renewal{.hold =
                                      QuotaHold{make_restore_hold_id(root.get_configuration().volume, snapshot_id)}};
  const std::unique_ptr<Client> client = create_client(transport, {10s});
  for (Duration delay = 1s;; delay = std::chrono::milliseconds(kHoldLifetimeMs / 4)) {
    co_await sleep_for(delay);
    const auto key_volume =
        co_await client->open_volume(get_key_volume_name(root.get_configuration().properties.tenant));
    if (key_volume) std::ignore = co_await execute_operation(**key_volume, renewal);
  }
}

Task<Result<bool>> report_restored_usage(Transport& transport, VolumeClient& root) {
  FHV_TRY_VALUE(co_return, statuses, co_await describe_ranges(root));
  const auto is_repaired = [](const auto& entry) { return entry.second.is_closed || entry.second.is_repaired(); };
  if (!std::ranges::all_of(statuses, is_repaired)) co_return false;
  const std::string tenant = root.get_configuration().properties.tenant;
  if (tenant.empty() || statuses.at(0).is_closed) co_return true;
  const std::unique_ptr<Client> client = create_client(transport, {10s});
  const auto key_volume = co_await client->open_volume(get_key_volume_name(tenant));
  if (!key_volume && key_volume.error().code == ErrorCode::not_found) co_return true;
  FHV_TRY(co_return, key_volume);
  FHV_TRY_VALUE(co_return, has_quota, co_await apply_tenant_quota(**key_volume, root));
  if (!has_quota) co_return true;
  FHV_TRY_VALUE(co_return, extension, co_await request_allowance(**key_volume, root, /*missing_bytes=*/1));
  if (extension.grant.is_sufficient) co_return true;
  // The other buckets' allowances include what the restore has taken back.
  std::uint64_t other_bytes = 0;
  FHV_TRY(co_return, co_await return_allowances(*client, **key_volume, root.get_configuration().volume, other_bytes));
  co_return true;
}

}  // namespace fhv::bucket
