#pragma once

#include "client/client.h"
#include "fleet/view.h"
#include "volume/bucket/tenant_commands.h"

namespace fhv {

// What the disk or tree `root` counts towards a total quota if it has `size_bytes`. A tree can be shrunk below its
// content, and a restore brings back what its snapshots hold, so it counts with what it stores if that is more.
std::uint64_t get_counted_bytes(const FleetView& view, const VolumeView& root, std::uint64_t size_bytes);

// A tenant's key volume, which records its suspension and its quota. `transport` must outlive it.
class TenantAccount {
 public:
  // A tenant without a key volume, like the empty name, has neither a suspension nor a quota.
  static Task<Result<std::unique_ptr<TenantAccount>>> open_account(Transport& transport, std::string tenant);
  // Creates the key volume if there is none.
  static Task<Result<std::unique_ptr<TenantAccount>>> create_account(Transport& transport, std::string tenant,
                                                                     std::string initiator);

  bool is_suspended() const { return key_volume_ && key_volume_->get_configuration().properties.is_suspended; }
  // Fails with `wrong_state` if the tenant is suspended.
  Status check_not_suspended() const;
  const bucket::TenantQuota& get_quota() const { return quota_; }
  // Fails if a tree would have no size under a total quota.
  Status check_bounded(const VolumeProperties& properties) const;

  // After a failure, call it again.
  Task<Status> set_total_quota(std::uint64_t quota);
  // Replaces the stored sum of the sizes with that of a scan. Yields that, or 0 without a total quota.
  Task<Result<std::uint64_t>> recount_sizes();

  // Sets `byte_count` aside, and keeps renewing that. Fails with `no_space` if they exceed the quota, and with `busy`
  // if only other holds do. Call it at most once.
  Task<Status> hold_bytes(std::uint64_t byte_count);
  // Ends the hold, if there is one. Unless `is_fully_used`, it also recounts. A failure only overstates the sizes.
  Task<> end_hold(bool is_fully_used);

 private:
  TenantAccount(Transport& transport, std::string tenant);
  Task<Status> read_quota();
  Task<Status> update_quota(bucket::UpdateTenantQuota command);
  Task<> renew_hold();

  Transport& transport_;
  const std::string tenant_;
  const std::unique_ptr<Client> client_;
  std::shared_ptr<VolumeClient> key_volume_;
  bucket::TenantQuota quota_;
  std::optional<bucket::QuotaHold> hold_;
  TaskScope renewal_;
};

}  // namespace fhv
