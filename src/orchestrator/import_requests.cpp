#include "orchestrator/import_requests.h"

#include "base/try.h"
#include "fleet/tenant_scan.h"
#include "fleet/tenant_scope.h"
#include "orchestrator/tenant_account.h"

namespace fhv {
namespace {

using backup::StreamHeader;

class TenantImport final : public backup::ImportAdmission {
 public:
  TenantImport(Transport& transport, bool is_refusable) : transport_(transport), is_refusable_(is_refusable) {}

  Task<Result<StreamHeader>> run_import(backup::StreamInput& input, VolumeSpec spec, backup::ImportOptions options) {
    options.admission = this;
    Result<StreamHeader> header = co_await backup::import_stream(transport_, input, std::move(spec), options);
    if (!account_ || !has_growth_) co_return header;
    std::vector<std::string> bucket_names(properties_.kind == VolumeKind::bucket && header ? 1 : 0, properties_.name);
    co_await account_->complete_growth(/*is_fully_used=*/false, std::move(bucket_names), options.initiator);
    co_return header;
  }

  Task<Status> admit_volume(VolumeProperties& properties, std::optional<std::uint64_t> current_size) override {
    has_growth_ = current_size != properties.size_bytes || properties.kind != VolumeKind::block;
    if (properties.tenant.empty() || !has_growth_) co_return Status();
    Result<std::unique_ptr<TenantAccount>> account =
        co_await TenantAccount::open_account(transport_, properties.tenant);
    // An orchestrator applies a suspension that a standby's copy misses here.
    if (!account) co_return is_refusable_ ? Status(std::unexpected(account.error())) : Status();
    account_ = std::move(*account);
    if (!current_size) {
      FHV_TRY_VALUE(co_return, is_suspended, co_await fetch_suspension(properties.tenant));
      properties.is_suspended = is_suspended;
    }
    properties_ = properties;
    if (!is_limited()) co_return Status();
    FHV_TRY(co_return, account_->check_bounded(properties));
    if (current_size && properties.kind != VolumeKind::block) co_return co_await prepare_increment();
    if (properties.kind == VolumeKind::bucket) co_return Status();
    co_return co_await account_->hold_bytes({properties.size_bytes - current_size.value_or(0)});
  }

  Task<Status> admit_content(std::uint64_t added_bytes) override {
    if (!is_limited() || properties_.kind == VolumeKind::block) co_return Status();
    QuotaDemand demand{.object_bytes = added_bytes};
    if (properties_.kind == VolumeKind::file) {
      const std::uint64_t counted_bytes = std::max(properties_.size_bytes, stored_bytes_);
      demand = {std::max(counted_bytes, stored_bytes_ + added_bytes) - counted_bytes};
    }
    co_return co_await account_->hold_bytes(demand);
  }

 private:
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

  Transport& transport_;
  const bool is_refusable_;
  std::unique_ptr<TenantAccount> account_;
  VolumeProperties properties_;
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
