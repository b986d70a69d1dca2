// The routes under /api/v1/volumes/NAME/keys and /api/v1/tenants/TENANT/keys.

#include "base/try.h"
#include "fleet/tenant_scope.h"
#include "gateway/s3/key_management.h"
#include "gateway/s3/key_replication.h"
#include "orchestrator/api.h"
#include "orchestrator/key_json.h"
#include "ownership/bucket_names.h"

namespace fhv {
namespace {

using s3::AccessKey;

// The header of a bucket's backup stream lists its keys, also the revoked ones, in at most 4 MiB.
constexpr std::ptrdiff_t kMaxTenantKeyCount = 1000;

struct KeyScope {
  AccessKey key;    // Without an id.
  VolumeId bucket;  // 0 for a tenant.
};

Task<Result<KeyScope>> find_key_scope(Client& client, const ApiRequest& request) {
  const std::string& name = request.parameters[0];
  if (request.path.starts_with("/api/v1/tenants/")) {
    FHV_TRY(co_return, validate_tenant_name(name));
    co_return KeyScope{{.scope = AccessKey::Scope::tenant, .name = name}};
  }
  FHV_TRY(co_return, check_unreserved_name(name));
  FHV_TRY_VALUE(co_return, volume, co_await client.open_volume(name));
  // S3 would otherwise resolve the name of a disk or a tree to the bucket that it has displaced.
  if (const VolumeKind kind = volume->get_configuration().properties.kind; kind != VolumeKind::bucket) {
    co_return make_error(ErrorCode::invalid_argument, "volume '{}' has kind {}, but access keys are for buckets", name,
                         get_kind_name(kind));
  }
  co_return KeyScope{{.name = std::string(get_original_name(name))}, volume->get_configuration().volume};
}

// A repetition of the request that has stored scope.key passes.
Task<Status> check_key_count(Client& client, const KeyScope& scope) {
  FHV_TRY_VALUE(co_return, entries, co_await s3::list_stored_keys(client, scope.key.name, scope.bucket));
  const auto is_bucket_key = [](const bucket::KeyEntry& entry) {
    const std::optional<AccessKey> key = s3::parse_access_key(entry.access_key);
    return key && key->scope == AccessKey::Scope::bucket;
  };
  if (std::ranges::count_if(entries, is_bucket_key) < kMaxTenantKeyCount ||
      std::ranges::count(entries, scope.key.id, &bucket::KeyEntry::id) > 0)
    co_return Status();
  co_return make_error(ErrorCode::no_space, "bucket '{}' has had {} access keys, so only an operator can create more",
                       scope.key.name, kMaxTenantKeyCount);
}

}  // namespace

ApiHandler::Response ApiHandler::get_keys(ApiRequest& request) {
  const std::unique_ptr<Client> client = create_caller_client(request);
  FHV_TRY_VALUE(co_return, scope, co_await find_key_scope(*client, request));
  auto entries = co_await s3::list_access_keys(transport_, *client, scope.key);
  if (!entries && (scope.bucket || entries.error().code != ErrorCode::not_found))
    co_return std::unexpected(std::move(entries.error()));
  co_return ApiReply{dump_json(format_keys(entries.value_or(std::vector<bucket::KeyEntry>())))};
}

ApiHandler::Response ApiHandler::post_key(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  const bool is_read_only = body.read_flag("read_only").value_or(false);
  FHV_TRY(co_return, body.finish());
  const std::unique_ptr<Client> client = create_caller_client(request);
  FHV_TRY_VALUE(co_return, scope, co_await find_key_scope(*client, request));
  scope.key.is_read_only = is_read_only;
  // A repetition stores the same key. A later bucket with the name gets another one.
  scope.key.id = {request.compute_repetition_hash(std::to_string(scope.bucket.value))};
  if (scope.bucket && !request.caller.tenant.empty()) FHV_TRY(co_return, co_await check_key_count(*client, scope));
  FHV_TRY_VALUE(co_return, key, co_await s3::create_access_key(transport_, *client, scope.key));
  if (scope.key.id) {
    const auto entries = co_await s3::list_access_keys(transport_, *client, scope.key);
    if (!entries) {
      co_return make_error(ErrorCode::unknown, "the key is stored, but the query for it failed: {}",
                           entries.error().message);
    }
    const auto entry = std::ranges::find(*entries, key.id, &bucket::KeyEntry::id);
    if (entry == entries->end() || entry->state != bucket::KeyState::active) {
      co_return make_error(ErrorCode::exists, "the key that was created with Idempotency-Key {:?} is revoked",
                           request.idempotency_key);
    }
  }
  co_return ApiReply{dump_json(format_new_key(key, cluster_secret_.get_secret())), 201};
}

ApiHandler::Response ApiHandler::delete_key(ApiRequest& request) {
  FHV_TRY(co_return, request.query.finish());
  const std::unique_ptr<Client> client = create_caller_client(request);
  FHV_TRY_VALUE(co_return, scope, co_await find_key_scope(*client, request));
  const std::string& access_key = request.parameters[1];
  const std::optional<AccessKey> key = s3::parse_access_key(access_key);
  if (!key || key->scope != scope.key.scope || key->name != scope.key.name)
    co_return make_error(ErrorCode::not_found, "{:?} is no access key of {:?}", access_key, request.parameters[0]);
  FHV_TRY(co_return, co_await s3::revoke_key_at_all_sites(transport_, *client, *key, request.caller.tenant));
  co_return ApiReply{dump_json({{"access_key", access_key}, {"state", "revoked"}})};
}

}  // namespace fhv
