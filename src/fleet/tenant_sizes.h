#pragma once

// What a tenant's volumes count towards its quota. The references must outlive each task.

#include "client/client.h"
#include "fleet/view.h"
#include "volume/bucket/tenant_commands.h"
#include "volume/snapshot/commands.h"

namespace fhv {

// What `root` counts towards a total quota, besides a bucket's objects, if it has `size_bytes` and its snapshots have
// `charged_bytes`. A tree can be shrunk below its content, and a restore brings back what its snapshots hold, so it
// counts with what it stores if that is more.
std::uint64_t get_counted_bytes(const FleetView& view, const VolumeView& root, std::uint64_t size_bytes,
                                std::uint64_t charged_bytes = 0);

// Yields the sum of SnapshotInfo::charged_bytes, or what the snapshots are known to store if `root` is unavailable.
Task<std::uint64_t> fetch_charged_bytes(Transport& transport, const FleetView& view, const VolumeView& root);

// The roots of `tenant`. Includes the claims, which may still be activated.
std::vector<const VolumeView*> list_counted_volumes(const FleetView& view, const std::string& tenant);

struct TenantSizes {
  std::uint64_t byte_count = 0;  // The sum of get_counted_bytes over list_counted_volumes.
  bucket::SizeRecount recount;   // Without what holds count.
};

// The result must precede the scan that count_tenant_sizes gets.
Task<Result<bucket::TenantQuota>> read_recount_base(VolumeClient& key_volume);
Task<TenantSizes> count_tenant_sizes(Transport& transport, const FleetView& view, const std::string& tenant,
                                     const bucket::TenantQuota& base);

// Replaces the sum that `key_volume` stores with that of a scan, and yields TenantSizes::byte_count. Updates `quota`.
Task<Result<std::uint64_t>> recount_tenant_sizes(Transport& transport, VolumeClient& key_volume, std::string tenant,
                                                 bucket::TenantQuota& quota);

// Yields the used bytes of the bucket `root` at `cut`, which has `shard_count` shards.
Task<Result<std::uint64_t>> measure_bucket_cut(VolumeClient& root, std::uint64_t cut, std::uint32_t shard_count);
// The same for its current content.
Task<Result<std::uint64_t>> measure_bucket(VolumeClient& root);
// The hold for what a restore of `snapshot_id` adds to the bucket `root_id`. The request takes it, and the root's owner
// renews it, so it lasts as long as the restore.
bucket::HoldId make_restore_hold_id(VolumeId root_id, snapshot::SnapshotId snapshot_id);
// False if the bucket `root` shows that its tenant has no quota: setting one gives every bucket an allowance.
Task<bool> may_have_tenant_quota(VolumeClient& root);

}  // namespace fhv
