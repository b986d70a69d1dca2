#include "orchestrator/import_requests.h"

#include "base/log.h"
#include "base/try.h"
#include "fleet/tenant_scan.h"
#include "fleet/tenant_scope.h"
#include "gateway/s3/key_replication.h"
#include "orchestrator/tenant_account.h"

namespace fhv {
namespace {

using backup::StreamHeader;

constexpr ClientOptions kClientOptions{.retry_timeout = 10s};

class TenantImport final : public backup::ImportAdmission {
 public:
  TenantImport(Transport& transport, bool is_refusable) : transport_(transport), is_refusable_(is_refusable) {}

  Task<Result<StreamHeader>> run_import(backup::StreamInput& input, VolumeSpec spec, backup::ImportOptions options) {
    options.admission = this;
    Result<StreamHeader> header = co_await backup::import_stream(transport_, input, std::move(spec), options);
    if (header && !revoked_keys_.empty()) co_await record_revocations();
    if (!account_ || !has_growth_) co_return header;
    std::vector<std::string> bucket_names(properties_.kind == VolumeKind::bucket && header ? 1 : 0, properties_.name);
    co_await account_->complete_growth(/*is_fully_used=*/false, std::move(bucket_names), options.initiator);
    co_return header;
  }

  // A stream has the keys as of its export.
  Task<Status> admit_header(StreamHeader& header, VolumeSpec spec) override {
    const std::unique_ptr<Client> client = create_client(transport_, kClientOptions);
    const std::set<std::string> tenants{header.tenant, spec.properties.tenant};
    Result<std::vector<s3::AccessKey>> revoked_keys = co_await s3::merge_revocations(
        transport_, *client, spec.properties.name, header.base.has_value(), tenants, header.bucket_settings.keys);
    if (!revoked_keys) {
      co_return make_error(ErrorCode::unreachable, "cannot check whether the stream's access keys are revoked: {}",
                           revoked_keys.error().message);
    }
    revoked_keys_ = std::move(*revoked_keys);
    co_return Status();
  }

  Task<Status> admit_volume(VolumeProperties& properties, std::optional<std::uint64_t> current_size) override {
    tenant_ = properties.tenant;
    has_growth_ = current_size != properties.size_bytes || properties.kind != VolumeKind::block;
    if (properties.tenant.empty() || !has_growth_) co_return Status();
    Result<std::unique_ptr<TenantAccount>> account =
        co_await TenantAccount::open_account(transport_, properties.tenant);
    properties_ = properties;
    // An orchestrator applies a suspension that a standby's copy misses here.
    if (!account && !is_refusable_) co_return Status();
    const bool is_content_increment = current_size && properties.kind != VolumeKind::block;
    if (!account && is_content_increment) co_return co_await prepare_unchecked_increment(account.error());
    if (!account) co_return std::unexpected(account.error());
    account_ = std::move(*account);
    if (!current_size) {
      FHV_TRY_VALUE(co_return, is_suspended, co_await fetch_suspension(properties.tenant));
      properties.is_suspended = is_suspended;
    }
    if (!is_limited()) co_return Status();
    FHV_TRY(co_return, account_->check_bounded(properties));
    if (is_content_increment) co_return co_await prepare_increment();
    if (properties.kind == VolumeKind::bucket) co_return Status();
    co_return co_await account_->hold_bytes({properties.size_bytes - current_size.value_or(0)});
  }

  // A recount would add the size to its hold.
  Task<> confirm_size() override {
    if (account_) co_await account_->end_hold(/*is_fully_used=*/true);
  }

  Task<Status> admit_content(std::uint64_t added_bytes) override {
    if ((!is_limited() && growth_refusal_) || properties_.kind == VolumeKind::block) co_return Status();
    QuotaDemand demand{.object_bytes = added_bytes};
    if (properties_.kind == VolumeKind::file) {
      const std::uint64_t counted_bytes = std::max(properties_.size_bytes, stored_bytes_);
      demand = {std::max(counted_bytes, stored_bytes_ + added_bytes) - counted_bytes};
    }
    if (!account_) co_return demand.sized_bytes + demand.object_bytes == 0 ? Status() : growth_refusal_;
    co_return co_await account_->hold_bytes(demand);
  }

 private:
  // The stream's revocations must outlast the bucket, whose earlier streams have those keys as active.
  Task<> record_revocations() {
    const std::unique_ptr<Client> client = create_client(transport_, kClientOptions);
    for (const s3::AccessKey& key : revoked_keys_) {
      const Status status = co_await s3::record_key_revocation(transport_, *client, key, tenant_);
      if (status) continue;
      log_message(LogLevel::warning, "only the bucket '{}' stores the stream's revocations, such as that of {}: {}",
                  key.name, s3::format_access_key(key), status.error().message);
      break;
    }
  }

  bool is_limited() const {
    if (!is_refusable_ || !account_) return false;
    return (properties_.kind == VolumeKind::bucket ? account_->get_limit() : account_->get_quota().total_quota) != 0;
  }

  // A name that earlier releases accepted can have no key volume, so only its volumes record a suspension.
  Task<Result<bool>> fetch_suspension(std::string tenant) {
    if (validate_tenant_name(tenant)) co_return account_->is_suspended();
    FHV_TRY_VALUE(co_return, view, co_await scan_tenant(transport_, tenant));
    co_return std::ranges::any_of(list_counted_volumes(view, tenant),
                                  [](const VolumeView* root) { return root->configuration.properties.is_suspended; });
  }

  // A bucket that an increment has locked cannot return its allowance.
  Task<Status> prepare_increment() {
    if (properties_.kind == VolumeKind::bucket) co_return co_await account_->collect_allowance(properties_.name);
    FHV_TRY_VALUE(co_return, tree, co_await find_volume(transport_, properties_.name));
    stored_bytes_ = get_counted_bytes(tree.view, tree.get_volume(), 0);
    co_return Status();
  }

  // Without the key volume, an increment is refused only if it adds to what a quota may count.
  Task<Status> prepare_unchecked_increment(Error account_error) {
    if (properties_.kind == VolumeKind::bucket) {
      const std::unique_ptr<Client> client = create_client(transport_, kClientOptions);
      FHV_TRY_VALUE(co_return, root, co_await client->open_volume(properties_.name));
      if (co_await may_have_tenant_quota(*root)) growth_refusal_ = std::unexpected(std::move(account_error));
      co_return Status();
    }
    if (properties_.size_bytes == 0) co_return Status();  // No total quota admits such a tree.
    growth_refusal_ = std::unexpected(std::move(account_error));
    co_return co_await prepare_increment();
  }

  Transport& transport_;
  const bool is_refusable_;
  std::unique_ptr<TenantAccount> account_;
  Status growth_refusal_;  // An error if there is no `account_`, but may be a quota.
  VolumeProperties properties_;
  std::string tenant_;
  std::vector<s3::AccessKey> revoked_keys_;
  bool has_growth_ = false;         // False for an increment that keeps a disk's size.
  std::uint64_t stored_bytes_ = 0;  // By a tree, before an increment.
};

}  // namespace

Task<Result<StreamHeader>> import_user_stream(Transport& transport, backup::StreamInput& input, VolumeSpec spec,
                                              backup::ImportOptions options) {
  // The name in a stream can be from a release that had no rule for it.
  if (!spec.properties.tenant.empty()) FHV_TRY(co_return, validate_tenant_name(spec.properties.tenant));
  TenantImport import(transport, /*is_refusable=*/true);
  co_return co_await import.run_import(input, std::move(spec), std::move(options));
}

Task<Result<StreamHeader>> import_backup_stream(Transport& transport, backup::StreamInput& input, VolumeSpec spec,
                                                backup::ImportOptions options) {
  TenantImport import(transport, /*is_refusable=*/false);
  co_return co_await import.run_import(input, std::move(spec), std::move(options));
}

}  // namespace fhv
