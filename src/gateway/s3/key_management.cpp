#include "gateway/s3/key_management.h"

#include <numeric>

#include "base/log.h"
#include "client/bucket_settings.h"
#include "client/snapshot_client.h"
#include "fleet/names.h"
#include "fleet/scan.h"
#include "fleet/tenant_sizes.h"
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

// A bucket's name, and its id if a listing has reported it.
struct BucketAddress {
  std::string name;
  VolumeId id;
};

// A lookup by name is cheaper, but can find the record of an earlier volume, whose deletion says nothing about this
// one.
Task<Result<std::shared_ptr<VolumeClient>>> open_bucket(Client& client, BucketAddress address) {
  std::set<std::string> displaced_names;
  auto volume = co_await open_bucket_volume(client, address.name, displaced_names);
  if (address.id &&
      (volume ? (*volume)->get_configuration().volume != address.id : volume.error().code == ErrorCode::not_found)) {
    co_return co_await client.open_volume_by_id(address.id);
  }
  if (!volume || is_bucket(**volume)) co_return volume;
  co_return make_error(ErrorCode::invalid_argument, "volume '{}' has kind {}, but access keys are for buckets",
                       address.name, get_kind_name((*volume)->get_configuration().properties.kind));
}

template <typename Operation>
Task<Result<typename Operation::Reply>> execute_on_bucket(Client& client, BucketAddress address, Operation operation) {
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket(client, std::move(address)));
  FHV_TRY_VALUE(co_return, result, co_await bucket::execute_operation(*volume, std::move(operation)));
  co_return std::move(result.reply);
}

Task<Result<bucket::NoReply>> set_key_state(Client& client, BucketAddress address, const AccessKey& key,
                                            KeyState state) {
  const bucket::PutKey command{key.id, format_access_key(key), state};
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket(client, std::move(address)));
  FHV_TRY(co_return, co_await bucket::execute_operation(*volume, command));
  // A range shard that lacks an active key gets it at its first use.
  if (state != KeyState::active) FHV_TRY(co_return, co_await bucket::publish_settings(*volume));
  co_return bucket::NoReply{};
}

Task<Result<bucket::BucketInfo>> fetch_totals(Client& client, BucketAddress address) {
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket(client, std::move(address)));
  FHV_TRY_VALUE(co_return, info, co_await bucket::run_operation(*volume, bucket::GetBucket{}));
  co_return co_await bucket::add_range_totals(*volume, info);
}

Task<Result<std::vector<KeyEntry>>> read_keys(Client& client, BucketAddress address) {
  std::vector<KeyEntry> keys;
  while (true) {
    const bucket::ListKeys command{keys.empty() ? bucket::KeyId() : keys.back().id};
    FHV_TRY_VALUE(co_return, page, co_await execute_on_bucket(client, address, command));
    std::ranges::move(page.keys, std::back_inserter(keys));
    if (page.keys.size() < bucket::kMaxPageSize) co_return keys;
  }
}

// Yields those of the whole cluster if `tenant` is empty.
Task<Result<std::vector<BucketAddress>>> list_bucket_addresses(Transport& transport, std::string tenant) {
  std::vector<BucketAddress> addresses;
  if (tenant.empty()) {
    FHV_TRY_VALUE(co_return, volumes, co_await list_volumes(transport));
    for (const Configuration& volume : volumes) {
      if (volume.properties.kind == VolumeKind::bucket) addresses.push_back({volume.properties.name, volume.volume});
    }
  } else {
    FHV_TRY_VALUE(co_return, buckets, co_await list_tenant_buckets(transport, tenant));
    for (const NameEntry& bucket : buckets) addresses.push_back({bucket.name, bucket.volume});
  }
  co_return addresses;
}

// Yields the results of `create_task(address)` for each of those buckets. One that is deleted meanwhile is skipped.
template <typename T, typename Factory>
Task<Result<std::vector<T>>> visit_buckets(Transport& transport, std::string tenant, Factory create_task) {
  FHV_TRY_VALUE(co_return, addresses, co_await list_bucket_addresses(transport, tenant));
  std::vector<T> values;
  std::optional<Error> error;
  while (!addresses.empty()) {
    std::vector<Task<Result<T>>> tasks;
    for (; !addresses.empty() && tasks.size() < kConcurrentBucketCount; addresses.pop_back()) {
      tasks.push_back(create_task(addresses.back()));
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

// Yields nullopt also if the home volume does not exist.
Task<Result<std::optional<KeyEntry>>> find_home_entry(Client& client, AccessKey key) {
  const BucketAddress home{get_home_volume(key)};
  const auto keys = co_await read_keys(client, home);
  if (!keys && keys.error().code != ErrorCode::not_found) co_return std::unexpected(keys.error());
  if (!keys) co_return std::nullopt;
  const auto entry = std::ranges::find(*keys, key.id, &KeyEntry::id);
  co_return entry == keys->end() ? std::nullopt : std::optional(*entry);
}

// By access key.
struct RecordedKeys {
  std::map<std::string, KeyEntry> home;
  std::multimap<std::string, KeyEntry> learned;  // The buckets' copies of tenant keys.
};

Task<Result<bucket::NoReply>> add_recorded_keys(Client& client, BucketAddress address, RecordedKeys& recorded) {
  FHV_TRY_VALUE(co_return, entries, co_await read_keys(client, address));
  for (const KeyEntry& entry : entries) {
    const auto key = parse_access_key(entry.access_key);
    if (key && get_home_volume(*key) == get_original_name(address.name)) {
      recorded.home.emplace(entry.access_key, entry);
    } else if (key && key->scope == AccessKey::Scope::tenant) {
      recorded.learned.emplace(entry.access_key, entry);
    }
  }
  co_return bucket::NoReply{};
}

// Reads the buckets of `tenant`, or all buckets and key volumes if it is empty.
Task<Status> add_keys_of_buckets(Transport& transport, Client& client, std::string tenant, RecordedKeys& recorded) {
  const auto add_keys = [&](const BucketAddress& address) { return add_recorded_keys(client, address, recorded); };
  FHV_TRY(co_return, co_await visit_buckets<bucket::NoReply>(transport, tenant, add_keys));
  co_return Status();
}

// Yields the most advanced state that a bucket has learned for `key`, if any has.
Task<Result<std::optional<KeyState>>> find_learned_state(Transport& transport, Client& client, AccessKey key) {
  std::optional<KeyState> state;
  if (key.scope != AccessKey::Scope::tenant) co_return state;
  RecordedKeys recorded;
  FHV_TRY(co_return, co_await add_keys_of_buckets(transport, client, key.name, recorded));
  for (auto [entry, end] = recorded.learned.equal_range(format_access_key(key)); entry != end; ++entry)
    state = std::max(state.value_or(KeyState::active), entry->second.state);
  co_return state;
}

// A key volume that has lost writes, or was deleted, can lack a key that a bucket still accepts. It refuses that key
// like a suspended one. It can also lack a revocation, which may have reached only some of the buckets.
Task<Result<std::vector<KeyEntry>>> merge_recorded_keys(Client& client, RecordedKeys recorded) {
  for (auto& [access_key, entry] : recorded.learned) {
    if (entry.state == KeyState::revoked || recorded.home.contains(access_key)) continue;
    // The key may have been created since its key volume was read.
    FHV_TRY_VALUE(co_return, home_entry, co_await find_home_entry(client, *parse_access_key(access_key)));
    entry.state = KeyState::suspended;
    recorded.home.emplace(access_key, home_entry.value_or(entry));
  }
  for (const auto& [access_key, entry] : recorded.learned) {
    const auto home = recorded.home.find(access_key);
    if (entry.state == KeyState::revoked && home != recorded.home.end() && home->second.state != KeyState::revoked)
      home->second.state = KeyState::revoking;
  }
  std::vector<KeyEntry> keys;
  keys.reserve(recorded.home.size());
  for (auto& [access_key, entry] : recorded.home) keys.push_back(std::move(entry));
  co_return keys;
}

Task<Status> add_tenant_keys(Transport& transport, Client& client, AccessKey scope, RecordedKeys& recorded) {
  const BucketAddress home{get_home_volume(scope)};
  const auto home_result = co_await add_recorded_keys(client, home, recorded);
  if (!home_result && home_result.error().code != ErrorCode::not_found) co_return std::unexpected(home_result.error());
  const Status status = co_await add_keys_of_buckets(transport, client, scope.name, recorded);
  if (!status) {
    log_message(LogLevel::warning, "if '{}' has lost writes or was deleted, a bucket may accept further keys: {}",
                home.name, status.error().message);
  }
  if (!home_result && recorded.learned.empty()) co_return std::unexpected(home_result.error());
  co_return Status();
}

Task<Result<std::vector<KeyEntry>>> read_scope_keys(Transport& transport, Client& client, AccessKey scope) {
  RecordedKeys recorded;
  if (scope.scope == AccessKey::Scope::tenant) {
    FHV_TRY(co_return, validate_properties({.name = scope.name, .kind = VolumeKind::bucket}));
    FHV_TRY(co_return, co_await add_tenant_keys(transport, client, scope, recorded));
  } else if (scope.name.empty()) {
    FHV_TRY(co_return, co_await add_keys_of_buckets(transport, client, "", recorded));
  } else {
    const BucketAddress address{scope.name};
    co_return co_await read_keys(client, address);
  }
  co_return co_await merge_recorded_keys(client, std::move(recorded));
}

// Creates the key volume of `tenant` if there is none.
Task<Status> set_key_volume_state(Transport& transport, Client& client, std::string tenant, AccessKey key,
                                  KeyState state) {
  const VolumeSpec key_volume{{.name = get_key_volume_name(tenant), .kind = VolumeKind::bucket}};
  const BucketAddress address{key_volume.properties.name};
  auto stored = co_await set_key_state(client, address, key, state);
  if (!stored && stored.error().code == ErrorCode::not_found) {
    const Status created = co_await create_volume(transport, key_volume, "key create");
    if (!created && created.error().code != ErrorCode::exists) co_return created;
    stored = co_await set_key_state(client, address, key, state);
  }
  FHV_TRY(co_return, stored);
  co_return Status();
}

Task<Status> revoke_in_tenant_buckets(Transport& transport, Client& client, const AccessKey& key) {
  auto revoked = co_await visit_buckets<bucket::NoReply>(transport, key.name, [&](const BucketAddress& address) {
    return set_key_state(client, address, key, KeyState::revoked);
  });
  if (revoked) co_return Status();
  co_return make_error(ErrorCode::unknown, "key {} may still open some buckets, so repeat the command: {}",
                       format_access_key(key), revoked.error().message);
}

Task<Result<std::shared_ptr<VolumeClient>>> open_tenant(Client& client, std::string tenant) {
  const BucketAddress address{std::string(kKeyVolumePrefix) + tenant};
  auto key_volume = co_await open_bucket(client, address);
  if (key_volume || key_volume.error().code != ErrorCode::not_found) co_return key_volume;
  co_return make_error(ErrorCode::not_found, "tenant '{}' does not exist; `fhv key create --tenant` creates it",
                       tenant);
}

Task<Result<bucket::NoReply>> return_named_allowance(Client& client, VolumeClient& key_volume, BucketAddress address) {
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket(client, std::move(address)));
  FHV_TRY(co_return, co_await bucket::return_allowance(key_volume, *volume));
  co_return bucket::NoReply{};
}

// A bucket that an import or a restore has locked answers only for its snapshots. It counts with the one that it has
// started from, or that it will equal.
Task<Result<std::uint64_t>> collect_bucket_usage(Client& client, VolumeClient& key_volume, BucketAddress address) {
  FHV_TRY_VALUE(co_return, root, co_await open_bucket(client, std::move(address)));
  FHV_TRY_VALUE(co_return, catalog, co_await snapshot::fetch_catalog(*root));
  if (const auto& restore = catalog.state.restore)
    co_return co_await measure_bucket_cut(*root, restore->source.cut, restore->source.shard_count);
  FHV_TRY(co_return, co_await bucket::return_allowance(key_volume, *root));
  co_return co_await measure_bucket(*root);
}

}  // namespace

Task<Result<AccessKey>> create_access_key(Transport& transport, Client& client, AccessKey key) {
  if (key.scope == AccessKey::Scope::bucket) key.name = std::string(get_original_name(key.name));
  FHV_TRY(co_return, validate_properties({.name = key.name, .kind = VolumeKind::bucket}));
  FHV_TRY(co_return, check_unreserved_name(key.name));
  if (!key.id) key.id = draw_id<bucket::KeyId>();
  if (key.scope == AccessKey::Scope::tenant) {
    FHV_TRY(co_return, co_await set_key_volume_state(transport, client, key.name, key, KeyState::active));
    co_return key;
  }
  const BucketAddress home{key.name};
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket(client, home));
  FHV_TRY(co_return, co_await publish_unused_bucket(transport, *volume));
  FHV_TRY(co_return, co_await apply_tenant_quota(client, *volume));
  FHV_TRY(co_return, co_await set_key_state(client, home, key, KeyState::active));
  co_return key;
}

Task<Status> store_tenant_revocation(Transport& transport, Client& client, std::string tenant, AccessKey key) {
  return set_key_volume_state(transport, client, std::move(tenant), std::move(key), KeyState::revoked);
}

Task<Result<std::vector<KeyEntry>>> list_access_keys(Transport& transport, Client& client, AccessKey scope) {
  FHV_TRY_VALUE(co_return, keys, co_await read_scope_keys(transport, client, std::move(scope)));
  std::erase_if(keys, [](const KeyEntry& entry) { return entry.state == KeyState::revoked; });
  std::ranges::sort(keys, {}, &KeyEntry::created_unix_ms);
  co_return keys;
}

Task<Result<std::vector<KeyEntry>>> list_stored_keys(Client& client, std::string name, VolumeId id) {
  return read_keys(client, {std::move(name), id});
}

Task<Status> revoke_access_key(Transport& transport, Client& client, AccessKey key) {
  const BucketAddress home{get_home_volume(key)};
  const bool is_tenant_key = key.scope == AccessKey::Scope::tenant;
  const auto keys = co_await read_keys(client, home);
  if (!keys && keys.error().code != ErrorCode::not_found) co_return std::unexpected(keys.error());
  if (!keys || std::ranges::count(*keys, key.id, &KeyEntry::id) == 0) {
    // After a loss or a deletion of the key volume, the buckets that learned the key still accept it.
    FHV_TRY_VALUE(co_return, state, co_await find_learned_state(transport, client, key));
    if (!state)
      co_return make_error(ErrorCode::not_found, "volume '{}' lists no access key {}", home.name,
                           format_access_key(key));
    if (!keys) co_return co_await revoke_in_tenant_buckets(transport, client, key);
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

Task<Status> resume_access_key(Transport& transport, Client& client, AccessKey key) {
  const BucketAddress home{get_home_volume(key)};
  FHV_TRY_VALUE(co_return, entry, co_await find_home_entry(client, key));
  KeyState state = entry && entry->access_key == format_access_key(key) ? entry->state : KeyState::revoked;
  if (!entry || state == KeyState::active || state == KeyState::suspended) {
    // The home volume can have lost the key's creation, or only its revocation.
    const auto learned_state = co_await find_learned_state(transport, client, key);
    if (!learned_state) {
      co_return make_error(learned_state.error().code,
                           "an unavailable bucket may store the revocation of access key {}; repeat the command once "
                           "all buckets of tenant '{}' serve, or use `fhv key create`: {}",
                           format_access_key(key), key.name, learned_state.error().message);
    }
    state = learned_state->value_or(state);
  }
  if (state == KeyState::revoking || state == KeyState::revoked) {
    co_return make_error(ErrorCode::not_found,
                         "access key {} is revoked, or volume '{}' does not list it; use `fhv key create`",
                         format_access_key(key), home.name);
  }
  FHV_TRY(co_return, co_await set_key_state(client, home, key, KeyState::active));
  co_return Status();
}

Task<Status> set_tenant_quota(Transport& transport, Client& client, std::string tenant, std::uint64_t quota) {
  FHV_TRY_VALUE(co_return, key_volume, co_await open_tenant(client, tenant));
  // From here on, a bucket is subjected to the quota before it learns its first key.
  FHV_TRY(co_return, co_await bucket::execute_operation(*key_volume, bucket::SetTenantQuota{quota}));
  if (quota == 0) co_return Status();
  co_return co_await collect_allowances(transport, client, std::move(tenant));
}

Task<Status> collect_allowances(Transport& transport, Client& client, std::string tenant) {
  FHV_TRY_VALUE(co_return, key_volume, co_await open_tenant(client, tenant));
  const auto visited = co_await visit_buckets<bucket::NoReply>(transport, tenant, [&](const BucketAddress& address) {
    return return_named_allowance(client, *key_volume, address);
  });
  if (visited) co_return Status();
  co_return make_error(ErrorCode::unknown,
                       "the quota may not yet limit every bucket of tenant '{}', so repeat the command: {}", tenant,
                       visited.error().message);
}

Task<Result<std::uint64_t>> collect_tenant_usage(Transport& transport, Client& client, std::string tenant) {
  FHV_TRY_VALUE(co_return, key_volume, co_await open_tenant(client, tenant));
  const auto collect = [&](const BucketAddress& address) { return collect_bucket_usage(client, *key_volume, address); };
  FHV_TRY_VALUE(co_return, byte_counts, co_await visit_buckets<std::uint64_t>(transport, tenant, collect));
  co_return std::reduce(byte_counts.begin(), byte_counts.end());
}

Task<Result<std::uint64_t>> fetch_tenant_usage(Transport& transport, Client& client, std::string tenant) {
  const auto read_bucket = [&](const BucketAddress& address) { return fetch_totals(client, address); };
  FHV_TRY_VALUE(co_return, buckets, co_await visit_buckets<bucket::BucketInfo>(transport, tenant, read_bucket));
  std::uint64_t used_bytes = 0;
  for (const bucket::BucketInfo& info : buckets) used_bytes += info.used_bytes;
  co_return used_bytes;
}

}  // namespace fhv::s3
