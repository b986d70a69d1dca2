#include "fleet/tenant_scope.h"

#include "base/try.h"
#include "base/visible_text.h"
#include "fleet/reserved_names.h"

namespace fhv {
namespace {

std::unexpected<Error> make_absence(const std::string& tenant, const std::string& name) {
  return make_error(ErrorCode::not_found, "tenant '{}' has no volume {:?}", tenant, name);
}

class TenantClient final : public Client {
 public:
  TenantClient(std::unique_ptr<Client> client, std::string tenant)
      : client_(std::move(client)), tenant_(std::move(tenant)) {}

  Task<Result<std::shared_ptr<VolumeClient>>> open_volume(std::string name) override {
    co_return check_tenant(co_await client_->open_volume(name), name);
  }
  Task<Result<std::shared_ptr<VolumeClient>>> open_volume_by_id(VolumeId volume) override {
    co_return check_tenant(co_await client_->open_volume_by_id(volume), fmt::format("{:016x}", volume.value));
  }
  Duration get_retry_timeout() const override { return client_->get_retry_timeout(); }

 private:
  Result<std::shared_ptr<VolumeClient>> check_tenant(Result<std::shared_ptr<VolumeClient>> volume,
                                                     const std::string& name) const {
    if (!volume) return volume.error().code == ErrorCode::not_found ? make_absence(tenant_, name) : volume;
    if (belongs_to_tenant((*volume)->get_configuration().properties, tenant_)) return volume;
    return make_absence(tenant_, name);
  }

  const std::unique_ptr<Client> client_;
  const std::string tenant_;
};

}  // namespace

Status validate_tenant_name(const std::string& tenant) {
  FHV_TRY(return, validate_visible_text("tenant", tenant));
  if (validate_properties({.name = tenant, .kind = VolumeKind::bucket}) &&
      get_key_volume_name(tenant).size() <= kMaxVolumeNameLength)
    return {};
  return make_error(ErrorCode::invalid_argument,
                    "tenant name {:?} must have 1 to {} ASCII letters, digits, '.', '_' and '-', and start with a "
                    "letter or digit",
                    tenant, kMaxVolumeNameLength - kKeyVolumePrefix.size());
}

std::vector<ShardSet> list_tenant_volumes(const FleetView& view, const std::string& tenant) {
  if (tenant.empty()) return list_shard_sets_and_degraded_claims(view);
  std::vector<ShardSet> sets = list_shard_sets(view);
  std::erase_if(sets, [&](const ShardSet& set) { return set.get_root().configuration.properties.tenant != tenant; });
  return sets;
}

Task<Result<LocatedVolume>> find_tenant_volume(Transport& transport, std::string tenant, std::string name) {
  Result<LocatedVolume> located = co_await find_volume_members(transport, name);
  if (located ? located->get_configuration().properties.tenant != tenant : located.error().code == ErrorCode::not_found)
    co_return make_absence(tenant, name);
  co_return located;
}

std::unique_ptr<Client> create_tenant_client(Transport& transport, std::string tenant, ClientOptions options) {
  std::unique_ptr<Client> client = create_client(transport, options);
  if (tenant.empty()) return client;
  return std::make_unique<TenantClient>(std::move(client), std::move(tenant));
}

}  // namespace fhv
