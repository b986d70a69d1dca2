#include "node/snapshots/bucket_restore.h"

#include "client/bucket_allowances.h"
#include "fleet/reserved_names.h"

namespace fhv::bucket {

Task<Result<std::optional<snapshot::Failure>>> find_lock_violation(VolumeClient&, snapshot::SnapshotInfo,
                                                                   snapshot::LockCheck) {
  co_return snapshot::Failure{ErrorCode::unsupported, "the bucket has object lock"};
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
