#include "gateway/s3/key_replication.h"

#include "client/bucket_client.h"
#include "client/snapshot_client.h"
#include "fleet/names.h"
#include "fleet/revocations.h"
#include "fleet/scan.h"
#include "fleet/tenant_scope.h"
#include "gateway/s3/bucket_lookup.h"
#include "gateway/s3/key_management.h"
#include "io/partial_effect.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {

using bucket::KeyEntry;
using bucket::KeyState;

namespace {

using KeysByHomeVolume = std::map<std::string, std::vector<AccessKey>>;

std::string make_revocation_name(std::string_view access_key) {
  return std::string(kAccessKeyPrefix).append(access_key);
}

// True if a standby can have `key`, and a pass may not find its home volume. A backup creates its snapshot before it
// reads the keys, and a key volume cannot be deleted unless it is lost.
Task<bool> can_outlive_home_volume(Client& client, const AccessKey& key) {
  std::set<std::string> displaced_names;
  const auto home = co_await open_bucket_volume(client, get_home_volume(key), displaced_names);
  if (!home || key.scope == AccessKey::Scope::tenant) co_return !home;
  const Result<snapshot::Catalog> catalog = co_await snapshot::fetch_catalog(**home);
  co_return !catalog || catalog->state.last_number != 0;
}

// Yields the states by access key. It is empty if there is no bucket or key volume `name`.
Task<Result<std::map<std::string, KeyState>>> fetch_key_states(Client& client, std::string name) {
  const Result<std::vector<KeyEntry>> keys = co_await list_stored_keys(client, name);
  // With `invalid_argument`, the volume of that name is no bucket.
  if (!keys && keys.error().code != ErrorCode::not_found && keys.error().code != ErrorCode::invalid_argument)
    co_return std::unexpected(keys.error());
  std::map<std::string, KeyState> states;
  for (const KeyEntry& entry : keys.value_or(std::vector<KeyEntry>())) states.emplace(entry.access_key, entry.state);
  co_return states;
}

// A revocation reaches only the buckets in the tenant's index, and a pass of release 0.5 could omit one from that.
Task<Status> revoke_learned_key(Transport& transport, Client& client, std::string bucket_name, AccessKey key) {
  std::set<std::string> displaced_names;
  FHV_TRY_VALUE(co_return, volume, co_await open_bucket_volume(client, bucket_name, displaced_names));
  if (volume->get_configuration().properties.tenant != key.name) co_return Status();
  FHV_TRY(co_return, co_await activate_name_entry(transport, volume->get_configuration()));
  co_return co_await revoke_access_key(transport, client, std::move(key));
}

// Yields the tenants of all buckets that have or had `name`. The record of a deleted one keeps its last tenant.
Task<std::set<std::string>> fetch_bucket_tenants(Transport& transport, std::string name) {
  const ScanOptions options{.names = {name}, .includes_archived = true, .waits_for_all = true};
  const FleetView view = co_await scan_fleet(transport, options);
  std::set<std::string> tenants;
  for (const auto& [id, volume] : view.volumes) {
    const VolumeProperties& properties = volume.configuration.properties;
    if (properties.kind == VolumeKind::bucket && get_original_name(properties.name) == name)
      tenants.insert(properties.tenant);
  }
  co_return tenants;
}

// A key that the standby lacks stays pending, since an import that is running can still add it.
Task<Status> revoke_stored_keys(Transport& transport, Client& client, std::string home_name,
                                std::vector<AccessKey> keys, std::string requesting_tenant) {
  FHV_TRY_VALUE(co_return, states, co_await fetch_key_states(client, home_name));
  for (const AccessKey& key : keys) {
    if (!states.contains(format_access_key(key))) continue;
    FHV_TRY(co_return, co_await revoke_access_key(transport, client, key));
    FHV_TRY(co_return, co_await record_key_revocation(transport, client, key, requesting_tenant));
  }
  co_return Status();
}

// One volume that fails does not hold up the others.
Task<Status> revoke_in_home_volumes(Transport& transport, Client& client, KeysByHomeVolume keys,
                                    std::string requesting_tenant) {
  Status result;
  for (auto& [home_name, home_keys] : keys) {
    const Status revoked =
        co_await revoke_stored_keys(transport, client, home_name, std::move(home_keys), requesting_tenant);
    if (!revoked) result = revoked;
  }
  co_return result;
}

Task<Status> copy_bucket_revocations(Client& source, Transport& standby_transport, Client& standby, std::string name) {
  const std::string bucket_name(get_original_name(name));
  std::set<std::string> displaced_names;
  const auto copy = co_await open_bucket_volume(standby, bucket_name, displaced_names);
  if (!copy) co_return copy.error().code == ErrorCode::not_found ? Status() : std::unexpected(copy.error());
  const std::string tenant = (*copy)->get_configuration().properties.tenant;
  if (!is_bucket(**copy) || !validate_tenant_name(tenant)) co_return Status();
  FHV_TRY_VALUE(co_return, source_states, co_await fetch_key_states(source, get_key_volume_name(tenant)));
  FHV_TRY_VALUE(co_return, standby_states, co_await fetch_key_states(standby, get_key_volume_name(tenant)));
  std::vector<AccessKey> keys;
  for (const auto& [access_key, state] : source_states) {
    const std::optional<AccessKey> key = parse_access_key(access_key);
    if (key && get_home_volume(*key) == bucket_name && !standby_states.contains(access_key)) keys.push_back(*key);
  }
  co_return co_await revoke_stored_keys(standby_transport, standby, bucket_name, std::move(keys), tenant);
}

}  // namespace

Task<Status> revoke_key_at_all_sites(Transport& transport, Client& client, AccessKey key,
                                     std::string requesting_tenant) {
  FHV_TRY(co_return, co_await revoke_access_key(transport, client, key));
  if (!co_await can_outlive_home_volume(client, key)) co_return Status();
  const Status recorded = co_await record_key_revocation(transport, client, key, std::move(requesting_tenant));
  if (recorded) co_return recorded;
  co_return make_partial_failure(recorded.error(),
                                 "the key is revoked, but not yet for backups, so repeat the request");
}

Task<Status> record_key_revocation(Transport& transport, Client& client, AccessKey key, std::string requesting_tenant) {
  // Earlier releases accepted names of tenants that no key volume can have.
  if (key.scope == AccessKey::Scope::bucket && validate_tenant_name(requesting_tenant))
    co_return co_await store_tenant_revocation(transport, client, std::move(requesting_tenant), std::move(key));
  const Revocations revocations{.token_names = {make_revocation_name(format_access_key(key))}};
  FHV_TRY(co_return, co_await spread_revocations(transport, revocations));
  co_return Status();
}

Task<Result<std::vector<AccessKey>>> merge_revocations(Transport& transport, Client& client, std::string name,
                                                       bool is_increment, std::set<std::string> tenants,
                                                       std::vector<bucket::ImportSettings::Key>& keys) {
  const std::string bucket_name(get_original_name(name));
  std::map<std::string, KeyState> bucket_states;
  if (is_increment && !keys.empty()) {
    FHV_TRY_VALUE(co_return, states, co_await fetch_key_states(client, bucket_name));
    bucket_states = std::move(states);
  }
  std::vector<AccessKey> revoked_keys;
  std::map<std::string, bool*> added_keys;  // The value is `is_revoked`.
  for (bucket::ImportSettings::Key& entry : keys) {
    const std::optional<AccessKey> key = parse_access_key(entry.access_key);
    if (!key || key->scope != AccessKey::Scope::bucket || key->name != bucket_name) continue;
    const auto stored = bucket_states.find(entry.access_key);
    const bool is_stored = stored != bucket_states.end();
    if (entry.is_revoked && (!is_stored || stored->second != KeyState::revoked)) revoked_keys.push_back(*key);
    if (!entry.is_revoked && !is_stored) added_keys.emplace(entry.access_key, &entry.is_revoked);
  }
  if (added_keys.empty()) co_return revoked_keys;
  FHV_TRY_VALUE(co_return, revocations, co_await fetch_revocations(transport));
  for (const auto& [access_key, is_revoked] : added_keys)
    *is_revoked = std::ranges::binary_search(revocations.token_names, make_revocation_name(access_key));
  tenants.merge(co_await fetch_bucket_tenants(transport, bucket_name));
  for (const std::string& tenant : tenants) {
    if (!validate_tenant_name(tenant)) continue;
    FHV_TRY_VALUE(co_return, states, co_await fetch_key_states(client, get_key_volume_name(tenant)));
    for (const auto& [access_key, is_revoked] : added_keys) *is_revoked |= states.contains(access_key);
  }
  co_return revoked_keys;
}

Task<Status> copy_access_keys(Client& source, Transport& standby_transport, Client& standby, Configuration volume) {
  const std::string name(get_original_name(volume.properties.name));
  FHV_TRY_VALUE(co_return, source_keys, co_await list_stored_keys(source, name, volume.volume));
  const bool is_key_volume = name.starts_with(kKeyVolumePrefix);
  std::erase_if(source_keys, [&](const KeyEntry& entry) {
    return !parse_access_key(entry.access_key) || (!is_key_volume && entry.state == KeyState::active);
  });
  if (source_keys.empty()) co_return Status();
  FHV_TRY_VALUE(co_return, standby_states, co_await fetch_key_states(standby, name));
  Status result;  // One key that fails must not hold up the revocation of another.
  KeysByHomeVolume bucket_keys;
  for (const KeyEntry& entry : source_keys) {
    const AccessKey key = *parse_access_key(entry.access_key);
    const auto found = standby_states.find(entry.access_key);
    const bool is_revoked = entry.state == KeyState::revoking || entry.state == KeyState::revoked;
    if (is_key_volume && key.scope == AccessKey::Scope::bucket) {
      if (found == standby_states.end()) bucket_keys[key.name].push_back(key);
    } else if (entry.state == KeyState::active && found == standby_states.end()) {
      const Result<AccessKey> created = co_await create_access_key(standby_transport, standby, key);
      if (!created) result = std::unexpected(created.error());
    } else if (is_revoked && found != standby_states.end() && found->second != KeyState::revoked) {
      Task<Status> revocation = get_home_volume(key) == name
                                    ? revoke_access_key(standby_transport, standby, key)
                                    : revoke_learned_key(standby_transport, standby, name, key);
      const Status revoked = co_await revocation;
      if (!revoked) result = revoked;
    }
  }
  if (bucket_keys.empty()) co_return result;
  FHV_TRY(co_return, co_await revoke_in_home_volumes(standby_transport, standby, std::move(bucket_keys),
                                                     name.substr(kKeyVolumePrefix.size())));
  co_return result;
}

Task<Status> copy_tenant_revocations(Client& source, Transport& standby_transport, Client& standby,
                                     std::vector<std::string> names) {
  Status result;
  for (const std::string& name : names) {
    const Status copied = co_await copy_bucket_revocations(source, standby_transport, standby, name);
    if (!copied) result = copied;
  }
  co_return result;
}

Task<Status> copy_revocations(Transport& source, Transport& standby_transport, Client& standby,
                              std::vector<std::string> token_names) {
  FHV_TRY_VALUE(co_return, expected, co_await fetch_revocations(source));
  FHV_TRY_VALUE(co_return, actual, co_await fetch_revocations(standby_transport));
  std::ranges::move(expected.token_names, std::back_inserter(token_names));
  Revocations tokens;
  KeysByHomeVolume keys;
  for (const std::string& name : token_names) {
    if (std::ranges::binary_search(actual.token_names, name)) continue;
    if (!name.starts_with(kAccessKeyPrefix)) {
      tokens.token_names.push_back(name);
    } else if (const std::optional<AccessKey> key = parse_access_key(name.substr(kAccessKeyPrefix.size()))) {
      keys[get_home_volume(*key)].push_back(*key);
    }
  }
  Status result;
  if (!tokens.token_names.empty()) {
    const Result<RevocationReport> report = co_await spread_revocations(standby_transport, std::move(tokens));
    if (!report) result = std::unexpected(report.error());
  }
  FHV_TRY(co_return, co_await revoke_in_home_volumes(standby_transport, standby, std::move(keys), ""));
  co_return result;
}

}  // namespace fhv::s3
