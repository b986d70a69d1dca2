#pragma once

#include "client/client.h"
#include "fleet/tenant_sizes.h"

namespace fhv {

// What a request adds to a tenant.
struct QuotaDemand {
  std::uint64_t sized_bytes = 0;            // Of disks, trees and snapshots. Only a total quota limits them.
  std::uint64_t object_bytes = 0;           // That buckets get otherwise than through S3.
  std::vector<bucket::HeldVolume> volumes;  // As in bucket::QuotaHold, like the next.
  VolumeId snapshot_volume;
  bucket::HoldId hold_id;  // By default, a new one.
};

// A tenant's key volume, which records its suspension and its quota. `transport` must outlive it.
class TenantAccount {
 public:
  // A tenant without a key volume, like the empty name, has neither a suspension nor a quota.
  static Task<Result<std::unique_ptr<TenantAccount>>> open_account(Transport& transport, std::string tenant);
  // Creates the key volume if there is none.
  static Task<Result<std::unique_ptr<TenantAccount>>> create_account(Transport& transport, std::string tenant,
                                                                     std::string initiator);

  bool has_key_volume() const { return key_volume_ != nullptr; }
  bool is_suspended() const { return key_volume_ && key_volume_->get_configuration().properties.is_suspended; }
  // Fails with `wrong_state` if the tenant is suspended.
  Status check_not_suspended() const;
  const bucket::TenantQuota& get_quota() const { return quota_; }
  // The quota of either kind, or 0.
  std::uint64_t get_limit() const { return quota_.total_quota != 0 ? quota_.total_quota : quota_.bucket_quota; }
  // Fails if a tree would have no size under a total quota.
  Status check_bounded(const VolumeProperties& properties) const;

  // After a failure, call it again.
  Task<Status> set_total_quota(std::uint64_t quota);
  // Replaces the stored sum of the sizes with that of a scan. Yields that, or 0 without a total quota.
  Task<Result<std::uint64_t>> recount_sizes();

  // Makes the tenant's bucket `bucket_name` count with exactly its used bytes. It needs a quota.
  Task<Status> collect_allowance(std::string bucket_name);

  // Sets `demand` aside, and keeps renewing that. Fails with `no_space` if it exceeds the quota, and with `busy` if
  // only other holds do.
  Task<Status> hold_bytes(QuotaDemand demand);
  // Ends the holds. Unless `is_fully_used`, it also recounts. A failure only overstates the sizes.
  Task<> end_hold(bool is_fully_used);
  // Follows a request that may have given the tenant volumes or objects. Makes `bucket_names` count, calls end_hold,
  // and applies a suspension or a quota that has changed since open_account, which can have missed the new volumes.
  Task<> complete_growth(bool is_fully_used, std::vector<std::string> bucket_names, std::string initiator);

 private:
  TenantAccount(Transport& transport, std::string tenant);
  Task<Status> read_quota();
  Task<Status> update_quota(bucket::UpdateTenantQuota command);
  // Makes the key volume's figures exact, and yields the bytes that count towards the quota, without any hold.
  Task<Result<std::uint64_t>> measure_used_bytes();
  // Fails with `no_space` if `added_bytes` do not fit beside `used_bytes`.
  Status check_limit(std::uint64_t used_bytes, std::uint64_t added_bytes) const;
  Task<> renew_hold(bucket::QuotaHold hold);
  Task<Status> apply_changes(std::string initiator);

  Transport& transport_;
  const std::string tenant_;
  const std::unique_ptr<Client> client_;
  std::shared_ptr<VolumeClient> key_volume_;
  bucket::TenantQuota quota_;
  bool was_suspended_ = false;  // At open_account, like the next.
  bool had_total_quota_ = false;
  std::vector<bucket::HoldId> hold_ids_;
  TaskScope renewal_;
};

}  // namespace fhv
