#include "orchestrator/tenant_account.h"

#include "base/log.h"
#include "base/size_format.h"
#include "base/try.h"
#include "client/bucket_client.h"
#include "fleet/feature_level.h"
#include "fleet/names.h"
#include "fleet/tenant_scan.h"
#include "fleet/tenant_scope.h"
#include "gateway/s3/key_management.h"
#include "io/partial_effect.h"

namespace fhv {
namespace {

constexpr Duration kRetryTimeout = 10s;
constexpr Duration kHoldRetryDelay = 100ms;
constexpr Duration kRenewalInterval = std::chrono::milliseconds(bucket::kHoldLifetimeMs / 4);

// Includes the claims, which may still be activated.
std::vector<const VolumeView*> list_sized_volumes(const FleetView& view, const std::string& tenant) {
  std::vector<const VolumeView*> volumes;
  for (const auto& [id, volume] : view.volumes) {
    const VolumeProperties& properties = volume.configuration.properties;
    if (properties.tenant == tenant && properties.kind != VolumeKind::bucket && !has_parent(properties) &&
        !volume.configuration.is_deleted)
      volumes.push_back(&volume);
  }
  return volumes;
}

std::uint64_t add_sizes(const FleetView& view, const std::string& tenant) {
  std::uint64_t byte_count = 0;
  for (const VolumeView* volume : list_sized_volumes(view, tenant))
    byte_count += get_counted_bytes(view, *volume, volume->configuration.properties.size_bytes);
  return byte_count;
}

std::unexpected<Error> refuse_unbounded_tree(const VolumeProperties& tree) {
  return make_error(ErrorCode::invalid_argument,
                    "file tree '{}' needs a size, with which it counts towards the total quota of tenant '{}'",
                    tree.name, tree.tenant);
}

// A search for an absent volume would ask the whole fleet.
Task<bool> may_have_volume(Transport& transport, std::string name) {
  QueryNamesRequest request{.names = {std::move(name)}};
  request.roster = co_await discover_roster(transport);
  const Result<NameEntries> entries = co_await query_names(transport, std::move(request));
  co_return !entries || !entries->empty();
}

}  // namespace

std::uint64_t get_counted_bytes(const FleetView& view, const VolumeView& root, std::uint64_t size_bytes) {
  if (root.configuration.properties.kind != VolumeKind::file) return size_bytes;
  return std::max(size_bytes, ShardSet(view, root).merge_shards().allocated_bytes);
}

TenantAccount::TenantAccount(Transport& transport, std::string tenant)
    : transport_(transport), tenant_(std::move(tenant)), client_(create_client(transport, {kRetryTimeout})) {}

Task<Result<std::unique_ptr<TenantAccount>>> TenantAccount::open_account(Transport& transport, std::string tenant) {
  std::unique_ptr<TenantAccount> account(new TenantAccount(transport, tenant));
  const std::string name = get_key_volume_name(tenant);
  if (!validate_tenant_name(tenant) || !co_await may_have_volume(transport, name)) co_return account;
  Result<std::shared_ptr<VolumeClient>> volume = co_await account->client_->open_volume(name);
  if (volume) account->key_volume_ = *volume;
  const Status status = volume ? co_await account->read_quota() : std::unexpected(volume.error());
  if (status) co_return account;
  if (status.error().code == ErrorCode::not_found) {
    account->key_volume_.reset();
    co_return account;
  }
  co_return make_error(ErrorCode::unreachable, "cannot read the quota of tenant '{}': {}", tenant,
                       status.error().message);
}

Task<Result<std::unique_ptr<TenantAccount>>> TenantAccount::create_account(Transport& transport, std::string tenant,
                                                                           std::string initiator) {
  FHV_TRY(co_return, validate_tenant_name(tenant));
  FHV_TRY_VALUE(co_return, account, co_await open_account(transport, tenant));
  if (account->key_volume_) co_return std::move(account);
  const VolumeSpec spec{{.name = get_key_volume_name(tenant), .kind = VolumeKind::bucket}};
  const Status created = co_await create_volume(transport, spec, std::move(initiator));
  if (!created && created.error().code != ErrorCode::exists) co_return std::unexpected(created.error());
  FHV_TRY_VALUE(co_return, new_account, co_await open_account(transport, tenant));
  if (new_account->key_volume_) co_return std::move(new_account);
  co_return make_error(ErrorCode::busy, "another request is creating volume '{}'", spec.properties.name);
}

Task<Status> TenantAccount::read_quota() {
  const auto result = co_await bucket::execute_operation(*key_volume_, bucket::GetTenantQuota{});
  if (result) quota_ = result->reply;
  // An owner of release 0.4 has no total quota.
  co_return result || result.error().code == ErrorCode::invalid_argument ? Status() : std::unexpected(result.error());
}

Task<Status> TenantAccount::update_quota(bucket::UpdateTenantQuota command) {
  FHV_TRY_VALUE(co_return, result, co_await bucket::execute_operation(*key_volume_, command));
  quota_ = result.reply;
  co_return Status();
}

Status TenantAccount::check_not_suspended() const {
  return is_suspended() ? make_error(ErrorCode::wrong_state, "tenant '{}' is suspended", tenant_) : Status();
}

Status TenantAccount::check_bounded(const VolumeProperties& properties) const {
  const bool is_unbounded = properties.kind == VolumeKind::file && properties.size_bytes == 0;
  return quota_.total_quota != 0 && is_unbounded ? refuse_unbounded_tree(properties) : Status();
}

Task<Status> TenantAccount::set_total_quota(std::uint64_t quota) {
  const std::uint64_t added_bytes = quota_.added_bytes;
  FHV_TRY_VALUE(co_return, view, co_await scan_whole_tenant(transport_, tenant_));
  FHV_TRY(co_return, require_upgraded_nodes(view.nodes, FeatureLevel::release_0_5, "a total quota"));
  for (const VolumeView* volume : list_sized_volumes(view, tenant_)) {
    const VolumeProperties& properties = volume->configuration.properties;
    if (quota != 0 && properties.size_bytes == 0) co_return refuse_unbounded_tree(properties);
  }
  FHV_TRY(co_return,
          co_await update_quota({.total_quota = quota, .recount = {{add_sizes(view, tenant_), added_bytes}}}));
  if (quota == 0) co_return Status();
  // A creation that saw no quota has ended before this scan, or recounts by itself.
  if (const Result<std::uint64_t> counted = co_await recount_sizes(); !counted)
    co_return make_partial_failure(counted.error(), "the quota is stored, but repeat the command");
  co_return co_await s3::collect_allowances(transport_, *client_, tenant_);
}

Task<Result<std::uint64_t>> TenantAccount::recount_sizes() {
  if (quota_.total_quota == 0) co_return 0;
  const std::uint64_t added_bytes = quota_.added_bytes;
  FHV_TRY_VALUE(co_return, view, co_await scan_whole_tenant(transport_, tenant_));
  const std::uint64_t byte_count = add_sizes(view, tenant_);
  FHV_TRY(co_return, co_await update_quota({.recount = {{byte_count, added_bytes}}}));
  co_return byte_count;
}

Task<Status> TenantAccount::hold_bytes(std::uint64_t byte_count) {
  if (quota_.total_quota == 0 || byte_count == 0) co_return Status();
  // The caller has changed nothing yet, and a hold that it does not know of expires.
  const auto refuse = [this](const Error& error) {
    return make_error(ErrorCode::unreachable, "cannot check the quota of tenant '{}': {}", tenant_, error.message);
  };
  const bucket::QuotaHold hold{draw_id<bucket::HoldId>(), byte_count};
  const Instant deadline = get_time() + kRetryTimeout;
  for (Duration delay{};; delay = kHoldRetryDelay) {
    if (const Status status = co_await update_quota({.hold = hold}); !status) co_return refuse(status.error());
    if (!quota_.is_hold_refused) break;
    if (get_time() >= deadline)
      co_return make_error(ErrorCode::busy, "other requests hold the rest of the quota of tenant '{}'", tenant_);
    co_await sleep_for(draw_jitter(delay));
    const Result<std::uint64_t> sizes = co_await recount_sizes();
    if (!sizes) co_return refuse(sizes.error());
    const Result<s3::TenantUsage> buckets = co_await s3::fetch_tenant_usage(transport_, *client_, tenant_);
    if (!buckets) co_return refuse(buckets.error());
    if (const std::uint64_t used_bytes = *sizes + buckets->used_bytes;
        quota_.total_quota != 0 && used_bytes + byte_count > quota_.total_quota) {
      co_return make_error(ErrorCode::no_space, "tenant '{}' uses {} of its quota of {}, so it cannot add {}", tenant_,
                           format_size(used_bytes), format_size(quota_.total_quota), format_size(byte_count));
    }
    if (const Status status = co_await s3::collect_allowances(transport_, *client_, tenant_); !status)
      co_return refuse(status.error());
  }
  hold_ = hold;
  renewal_.spawn(renew_hold());
  co_return Status();
}

Task<> TenantAccount::renew_hold() {
  while (true) {
    co_await sleep_for(kRenewalInterval);
    std::ignore = co_await update_quota({.hold = hold_});
  }
}

Task<> TenantAccount::end_hold(bool is_fully_used) {
  renewal_.cancel();
  Status status;
  if (hold_) status = co_await update_quota({.ended_hold = std::exchange(hold_, std::nullopt)->id});
  if (status && !is_fully_used) {
    if (const Result<std::uint64_t> counted = co_await recount_sizes(); !counted)
      status = std::unexpected(counted.error());
  }
  if (!status) {
    log_message(LogLevel::warning,
                "the buckets of tenant '{0}' may get too little of its quota until 'fhv tenant quota {0}': {1}",
                tenant_, status.error().message);
  }
}

}  // namespace fhv
