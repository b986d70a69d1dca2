#include "orchestrator/tenant_account.h"

#include "base/log.h"
#include "base/size_format.h"
#include "base/try.h"
#include "client/bucket_allowances.h"
#include "fleet/names.h"
#include "fleet/suspension.h"
#include "fleet/tenant_scan.h"
#include "fleet/tenant_scope.h"
#include "gateway/s3/key_management.h"
#include "io/partial_effect.h"

namespace fhv {
namespace {

constexpr Duration kRetryTimeout = 10s;
constexpr Duration kHoldRetryDelay = 100ms;
constexpr Duration kRenewalInterval = std::chrono::milliseconds(bucket::kHoldLifetimeMs / 4);

std::unexpected<Error> refuse_unbounded_tree(const VolumeProperties& tree) {
  return make_error(ErrorCode::invalid_argument,
                    "file tree '{}' needs a size, with which it counts towards the total quota of tenant '{}'",
                    tree.name, tree.tenant);
}

// The caller has changed nothing yet, and a hold that it does not know of expires.
std::unexpected<Error> refuse_unchecked(const std::string& tenant, const Error& cause) {
  return make_error(ErrorCode::unreachable, "cannot check the quota of tenant '{}': {}", tenant, cause.message);
}

// A search for an absent volume would ask the whole fleet.
Task<bool> may_have_volume(Transport& transport, std::string name) {
  QueryNamesRequest request{.names = {std::move(name)}};
  request.roster = co_await discover_roster(transport);
  const Result<NameEntries> entries = co_await query_names(transport, std::move(request));
  co_return !entries || !entries->empty();
}

}  // namespace

TenantAccount::TenantAccount(Transport& transport, std::string tenant)
    : transport_(transport), tenant_(std::move(tenant)), client_(create_client(transport, {kRetryTimeout})) {}

Task<Result<std::unique_ptr<TenantAccount>>> TenantAccount::open_account(Transport& transport, std::string tenant) {
  std::unique_ptr<TenantAccount> account(new TenantAccount(transport, tenant));
  const std::string name = get_key_volume_name(tenant);
  if (!validate_tenant_name(tenant) || !co_await may_have_volume(transport, name)) co_return account;
  Result<std::shared_ptr<VolumeClient>> volume = co_await account->client_->open_volume(name);
  if (volume) account->key_volume_ = *volume;
  const Status status = volume ? co_await account->read_quota() : std::unexpected(volume.error());
  if (status) {
    account->was_suspended_ = account->is_suspended();
    account->had_total_quota_ = account->quota_.total_quota != 0;
    co_return account;
  }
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
  FHV_TRY_VALUE(co_return, result, co_await bucket::execute_operation(*key_volume_, bucket::GetTenantQuota{}));
  quota_ = result.reply;
  co_return Status();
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
  FHV_TRY_VALUE(co_return, base, co_await read_recount_base(*key_volume_));
  FHV_TRY_VALUE(co_return, view, co_await scan_whole_tenant(transport_, tenant_));
  for (const VolumeView* volume : list_counted_volumes(view, tenant_)) {
    const VolumeProperties& properties = volume->configuration.properties;
    if (quota != 0 && properties.kind == VolumeKind::file && properties.size_bytes == 0)
      co_return refuse_unbounded_tree(properties);
  }
  const TenantSizes sizes = co_await count_tenant_sizes(transport_, view, tenant_, base);
  const bucket::UpdateTenantQuota command{.total_quota = quota, .recount = sizes.recount};
  FHV_TRY(co_return, co_await update_quota(command));
  if (quota == 0) co_return Status();
  // A creation that saw no quota has ended before this scan, or recounts by itself.
  if (const Result<std::uint64_t> counted = co_await recount_sizes(); !counted)
    co_return make_partial_failure(counted.error(), "the quota is stored, but repeat the command");
  co_return co_await s3::collect_allowances(transport_, *client_, tenant_);
}

Task<Result<std::uint64_t>> TenantAccount::recount_sizes() {
  if (quota_.total_quota == 0) co_return 0;
  co_return co_await recount_tenant_sizes(transport_, *key_volume_, tenant_, quota_);
}

Task<Result<std::uint64_t>> TenantAccount::measure_used_bytes() {
  const Result<std::uint64_t> sizes = co_await recount_sizes();
  if (!sizes) co_return refuse_unchecked(tenant_, sizes.error());
  const Result<std::uint64_t> buckets = co_await s3::collect_tenant_usage(transport_, *client_, tenant_);
  if (!buckets) co_return refuse_unchecked(tenant_, buckets.error());
  co_return *sizes + *buckets;
}

Status TenantAccount::check_limit(std::uint64_t used_bytes, std::uint64_t added_bytes) const {
  const std::uint64_t limit = get_limit();
  if (limit == 0 || added_bytes <= limit - std::min(limit, used_bytes)) return {};
  return make_error(ErrorCode::no_space, "tenant '{}' uses {} of its quota of {}, so it cannot add {}", tenant_,
                    format_size(used_bytes), format_size(limit), format_size(added_bytes));
}

Task<Status> TenantAccount::hold_bytes(QuotaDemand demand) {
  const std::uint64_t byte_count = demand.object_bytes + (quota_.total_quota != 0 ? demand.sized_bytes : 0);
  if (get_limit() == 0 || byte_count == 0) co_return Status();
  demand.volumes.resize(std::min(demand.volumes.size(), bucket::kMaxHeldVolumeCount));
  const bucket::QuotaHold hold{demand.hold_id ? demand.hold_id : draw_id<bucket::HoldId>(), byte_count,
                               std::move(demand.volumes), demand.snapshot_volume};
  const bucket::UpdateTenantQuota command{.hold = hold};
  const Instant deadline = get_time() + kRetryTimeout;
  for (Duration delay{};; delay = kHoldRetryDelay) {
    if (const Status status = co_await update_quota(command); !status)
      co_return refuse_unchecked(tenant_, status.error());
    if (!quota_.is_hold_refused) break;
    if (get_time() >= deadline)
      co_return make_error(ErrorCode::busy, "other requests hold the rest of the quota of tenant '{}'", tenant_);
    co_await sleep_for(draw_jitter(delay));
    FHV_TRY_VALUE(co_return, used_bytes, co_await measure_used_bytes());
    FHV_TRY(co_return, check_limit(used_bytes, byte_count));
  }
  hold_ids_.push_back(hold.id);
  renewal_.spawn(renew_hold(hold));
  co_return Status();
}

Task<> TenantAccount::renew_hold(bucket::QuotaHold hold) {
  const bucket::UpdateTenantQuota command{.hold = std::move(hold)};
  while (true) {
    co_await sleep_for(kRenewalInterval);
    std::ignore = co_await update_quota(command);
  }
}

Task<Status> TenantAccount::collect_allowance(std::string bucket_name) {
  const Result<std::shared_ptr<VolumeClient>> root = co_await client_->open_volume(bucket_name);
  if (!root) co_return root.error().code == ErrorCode::not_found ? Status() : std::unexpected(root.error());
  const VolumeProperties properties = (*root)->get_configuration().properties;
  if (properties.kind == VolumeKind::bucket && properties.tenant == tenant_)
    FHV_TRY(co_return, co_await bucket::apply_tenant_quota(*key_volume_, **root));
  co_return Status();
}

Task<> TenantAccount::complete_growth(bool is_fully_used, std::vector<std::string> bucket_names,
                                      std::string initiator) {
  Status status;
  if (get_limit() == 0) bucket_names.clear();
  for (const std::string& name : bucket_names) {
    if (const Status collected = co_await collect_allowance(name); !collected) status = collected;
  }
  co_await end_hold(is_fully_used && bucket_names.empty());
  if (const Status applied = co_await apply_changes(std::move(initiator)); !applied) status = applied;
  if (!status) {
    log_message(LogLevel::warning, "a volume of tenant '{}' may have missed its suspension or quota: {}", tenant_,
                status.error().message);
  }
}

Task<Status> TenantAccount::apply_changes(std::string initiator) {
  FHV_TRY_VALUE(co_return, current, co_await open_account(transport_, tenant_));
  if (current->is_suspended() != was_suspended_)
    FHV_TRY(co_return, co_await set_suspension(transport_, tenant_, std::nullopt, std::move(initiator)));
  if (!had_total_quota_) FHV_TRY(co_return, co_await current->recount_sizes());
  co_return Status();
}

Task<> TenantAccount::end_hold(bool is_fully_used) {
  renewal_.cancel();
  Status status;
  for (; status && !hold_ids_.empty(); hold_ids_.pop_back())
    status = co_await update_quota({.ended_hold = hold_ids_.back()});
  if (status && !is_fully_used) {
    if (const Result<std::uint64_t> counted = co_await recount_sizes(); !counted)
      status = std::unexpected(counted.error());
  }
  if (!status) {
    log_message(LogLevel::warning, "the quota of tenant '{}' counts too much until its next recount: {}", tenant_,
                status.error().message);
  }
}

}  // namespace fhv
