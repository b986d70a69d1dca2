#include "gateway/s3/key_management.h"

#include "client/bucket_client.h"
#include "fleet/feature_level.h"
#include "fleet/names.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "gateway/s3/bucket_lookup.h"
#include "gateway/s3/s3_error.h"
#include "gateway/s3/tenant_quota.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {
namespace {

using bucket::KeyEntry;
using bucket::KeyState;

constexpr std::size_t kConcurrentBucketCount = 64;

Task<Result<std::shared_ptr<VolumeClient>>> open_bucket(Client& client, std::string name) {
  std::set<std::string> displaced_names;
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket_volume(client, name, displaced_names));
  if (const VolumeKind kind = volume->get_configuration().properties.kind; kind != VolumeKind::bucket) {
    co_return make_error(ErrorCode::invalid_argument, "volume '{}' has kind {}, but access keys are for buckets", name,
                         get_kind_name(kind));
  }
  co_return volume;
}

template <typename Operation>
Task<Result<typename Operation::Reply>> execute_on_bucket(Client& client, std::string name, Operation operation) {
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket(client, std::move(name)));
  FHV_TRY_VALUE(co_return, result, co_await bucket::execute_operation(*volume, std::move(operation)));
  co_return std::move(result.reply);
}

Task<Result<bucket::NoReply>> set_key_state(Client& client, std::string volume_name, const AccessKey& key,
                                            KeyState state) {
  return execute_on_bucket(client, std::move(volume_name), bucket::PutKey{key.id, format_access_key(key), state});
}

Task<Result<std::vector<KeyEntry>>> read_keys(Client& client, std::string volume_name) {
  std::vector<KeyEntry> keys;
  while (true) {
    const bucket::ListKeys command{keys.empty() ? bucket::KeyId() : keys.back().id};
    FHV_TRY_VALUE(co_return, page, co_await execute_on_bucket(client, volume_name, command));
    std::ranges::move(page.keys, std::back_inserter(keys));
    if (page.keys.size() < bucket::kMaxPageSize) co_return keys;
  }
}

// Yields those of the whole cluster if `tenant` is empty.
Task<Result<std::vector<std::string>>> list_bucket_names(Transport& transport, std::string tenant) {
  std::vector<std::string> names;
  if (tenant.empty()) {
    FHV_TRY_VALUE(co_return, volumes, co_await list_volumes(transport));
    for (Configuration& volume : volumes) {
      if (volume.properties.kind == VolumeKind::bucket) names.push_back(std::move(volume.properties.name));
    }
  } else {
    FHV_TRY_VALUE(co_return, buckets, co_await list_tenant_buckets(transport, tenant));
    for (NameEntry& bucket : buckets) names.push_back(std::move(bucket.name));
  }
  co_return names;
}

// Yields the results of `create_task(name)` for each of those buckets. One that is deleted meanwhile is skipped.
template <typename T, typename Factory>
Task<Result<std::vector<T>>> visit_buckets(Transport& transport, std::string tenant, Factory create_task) {
  FHV_TRY_VALUE(co_return, names, co_await list_bucket_names(transport, tenant));
  std::vector<T> values;
  std::optional<Error> error;
  while (!names.empty()) {
    std::vector<Task<Result<T>>> tasks;
    for (; !names.empty() && tasks.size() < kConcurrentBucketCount; names.pop_back()) {
      tasks.push_back(create_task(names.back()));
    }
    // An unavailable bucket must not keep a revocation from reaching the others.
    for (Result<T>& result : co_await await_all(std::move(tasks))) {
      if (result) values.push_back(std::move(*result));
      if (!result && result.error().code != ErrorCode::not_found) error = std::move(result.error());
    }
  }
  if (error) co_return std::unexpected(std::move(*error));
  co_return values;
}

// Leaves out the tenant keys that a bucket has learned, which their key volume lists.
Task<Result<std::vector<KeyEntry>>> read_home_keys(Client& client, std::string volume_name) {
  FHV_TRY_VALUE(co_return, keys, co_await read_keys(client, volume_name));
  std::erase_if(keys, [&](const KeyEntry& entry) {
    const auto key = parse_access_key(entry.access_key);
    return !key || get_home_volume(*key) != get_original_name(volume_name);
  });
  co_return std::move(keys);
}

Task<Result<bool>> is_known_to_tenant_buckets(Transport& transport, Client& client, const AccessKey& key) {
  const auto read_bucket_keys = [&](const std::string& name) { return read_keys(client, name); };
  FHV_TRY_VALUE(co_return, lists, co_await visit_buckets<std::vector<KeyEntry>>(transport, key.name, read_bucket_keys));
  co_return std::ranges::any_of(lists,
                                [&](const auto& keys) { return std::ranges::count(keys, key.id, &KeyEntry::id) != 0; });
}

Task<Status> revoke_in_tenant_buckets(Transport& transport, Client& client, const AccessKey& key) {
  auto revoked = co_await visit_buckets<bucket::NoReply>(transport, key.name, [&](const std::string& name) {
    return set_key_state(client, name, key, KeyState::revoked);
  });
  if (revoked) co_return Status();
  co_return make_error(ErrorCode::unknown, "key {} may still open some buckets, so repeat the command: {}",
                       format_access_key(key), revoked.error().message);
}

Task<Result<std::shared_ptr<VolumeClient>>> open_tenant(Client& client, std::string tenant) {
  auto key_volume = co_await open_bucket(client, std::string(kKeyVolumePrefix) + tenant);
  if (key_volume || key_volume.error().code != ErrorCode::not_found) co_return key_volume;
  co_return make_error(ErrorCode::not_found, "tenant '{}' does not exist; `fhv key create --tenant` creates it",
                       tenant);
}

Task<Result<bucket::NoReply>> return_named_allowance(Client& client, VolumeClient& key_volume, std::string name) {
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket(client, std::move(name)));
  FHV_TRY(co_return, co_await return_allowance(key_volume, *volume));
  co_return bucket::NoReply{};
}

}  // namespace

Task<Result<AccessKey>> create_access_key(Transport& transport, Client& client, AccessKey key) {
  if (key.scope == AccessKey::Scope::bucket) key.name = std::string(get_original_name(key.name));
  const VolumeSpec home{{.name = get_home_volume(key), .kind = VolumeKind::bucket}};
  FHV_TRY(co_return, validate_properties({.name = key.name, .kind = VolumeKind::bucket}));
  FHV_TRY(co_return, check_unreserved_name(key.name));
  key.id = draw_id<bucket::KeyId>();
  if (key.scope == AccessKey::Scope::bucket) {
    FHV_TRY_VALUE(co_return, volume, co_await open_bucket(client, key.name));
    FHV_TRY(co_return, co_await apply_tenant_quota(client, *volume));
  }
  auto added = co_await set_key_state(client, home.properties.name, key, KeyState::active);
  if (!added && added.error().code == ErrorCode::not_found && key.scope == AccessKey::Scope::tenant) {
    const Status created = co_await create_volume(transport, home, "key create");
    if (!created && created.error().code != ErrorCode::exists) co_return std::unexpected(created.error());
    added = co_await set_key_state(client, home.properties.name, key, KeyState::active);
  }
  if (!added) co_return std::unexpected(std::move(added.error()));
  co_return key;
}

Task<Result<std::vector<KeyEntry>>> list_access_keys(Transport& transport, Client& client, std::string volume_name) {
  std::vector<KeyEntry> keys;
  if (volume_name.empty()) {
    FHV_TRY_VALUE(co_return, lists,
                  co_await visit_buckets<std::vector<KeyEntry>>(
                      transport, "", [&](const std::string& name) { return read_home_keys(client, name); }));
    for (std::vector<KeyEntry>& list : lists) std::ranges::move(list, std::back_inserter(keys));
  } else {
    FHV_TRY_VALUE(co_return, list, co_await read_keys(client, volume_name));
    keys = std::move(list);
  }
  std::erase_if(keys, [](const KeyEntry& entry) { return entry.state == KeyState::revoked; });
  std::ranges::sort(keys, {}, &KeyEntry::created_unix_ms);
  co_return keys;
}

Task<Status> revoke_access_key(Transport& transport, Client& client, AccessKey key) {
  const std::string home = get_home_volume(key);
  const bool is_tenant_key = key.scope == AccessKey::Scope::tenant;
  const auto keys = co_await read_keys(client, home);
  if (!keys && keys.error().code != ErrorCode::not_found) co_return std::unexpected(keys.error());
  if (!keys || std::ranges::count(*keys, key.id, &KeyEntry::id) == 0) {
    // Earlier releases let an operator delete the key volume, and the buckets that learned the key still accept it.
    if (is_tenant_key) {
      FHV_TRY_VALUE(co_return, is_known, co_await is_known_to_tenant_buckets(transport, client, key));
      if (is_known) co_return co_await revoke_in_tenant_buckets(transport, client, key);
    }
    co_return make_error(ErrorCode::not_found, "volume '{}' lists no access key {}", home, format_access_key(key));
  }
  if (is_tenant_key) {
    // From here on no bucket learns the key, except through a check that has already passed (see BucketHandle).
    FHV_TRY(co_return, co_await set_key_state(client, home, key, KeyState::revoking));
    FHV_TRY(co_return, co_await revoke_in_tenant_buckets(transport, client, key));
  }
  auto recorded = co_await set_key_state(client, home, key, KeyState::revoked);
  if (recorded) co_return Status();
  if (!is_tenant_key) co_return std::unexpected(std::move(recorded.error()));
  // A refusal would claim that the command had no effect.
  co_return make_error(ErrorCode::unknown, "key {} opens no bucket, but is still listed, so repeat the command: {}",
                       format_access_key(key), recorded.error().message);
}

Task<Status> set_tenant_quota(Transport& transport, Client& client, std::string tenant, std::uint64_t quota) {
  FHV_TRY_VALUE(co_return, key_volume, co_await open_tenant(client, tenant));
  // An owner of release 0.2 would drop a bucket's allowance.
  FHV_TRY(co_return, require_feature_level(co_await query_nodes(transport, transport.list_nodes()),
                                           FeatureLevel::shards, "a tenant's quota"));
  // From here on, a bucket is subjected to the quota before it learns its first key.
  FHV_TRY(co_return, co_await bucket::execute_operation(*key_volume, bucket::SetTenantQuota{quota}));
  if (quota == 0) co_return Status();
  const auto visited = co_await visit_buckets<bucket::NoReply>(
      transport, tenant, [&](const std::string& name) { return return_named_allowance(client, *key_volume, name); });
  if (visited) co_return Status();
  co_return make_error(ErrorCode::unknown,
                       "the quota may not yet limit every bucket of tenant '{}', so repeat the command: {}", tenant,
                       visited.error().message);
}

Task<Result<TenantUsage>> fetch_tenant_usage(Transport& transport, Client& client, std::string tenant) {
  FHV_TRY_VALUE(co_return, key_volume, co_await open_tenant(client, tenant));
  FHV_TRY_VALUE(co_return, state, co_await bucket::execute_operation(*key_volume, bucket::GetBucket{}));
  const auto read_bucket = [&](const std::string& name) {
    return execute_on_bucket(client, name, bucket::GetBucket{});
  };
  FHV_TRY_VALUE(co_return, buckets, co_await visit_buckets<bucket::BucketInfo>(transport, tenant, read_bucket));
  TenantUsage usage{state.reply.tenant_quota};
  for (const bucket::BucketInfo& info : buckets) usage.used_bytes += info.used_bytes;
  co_return usage;
}

}  // namespace fhv::s3
