#include "gateway/s3/key_replication.h"

#include "client/bucket_client.h"
#include "client/snapshot_client.h"
#include "fleet/names.h"
#include "fleet/revocations.h"
#include "gateway/s3/bucket_lookup.h"
#include "gateway/s3/key_management.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {

using bucket::KeyEntry;
using bucket::KeyState;

namespace {

Task<Status> spread_key_revocation(Transport& transport, const AccessKey& key) {
  const Revocations revocations{.token_names = {std::string(kAccessKeyPrefix) + format_access_key(key)}};
  FHV_TRY(co_return, co_await spread_revocations(transport, revocations));
  co_return Status();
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

// Yields the states by access key. It is empty if the standby has no bucket or key volume `name`.
Task<Result<std::map<std::string, KeyState>>> fetch_key_states(Client& standby, std::string name) {
  const Result<std::vector<KeyEntry>> keys = co_await list_stored_keys(standby, name);
  // With `invalid_argument`, the standby's volume of that name is no bucket.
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

// A key that the standby lacks stays pending, since an import that is running can still add it.
Task<Status> revoke_stored_keys(Transport& transport, Client& client, std::string home_name,
                                std::vector<AccessKey> keys) {
  FHV_TRY_VALUE(co_return, states, co_await fetch_key_states(client, home_name));
  for (const AccessKey& key : keys) {
    if (!states.contains(format_access_key(key))) continue;
    FHV_TRY(co_return, co_await revoke_access_key(transport, client, key));
    FHV_TRY(co_return, co_await spread_key_revocation(transport, key));
  }
  co_return Status();
}

}  // namespace

Task<Status> revoke_key_at_all_sites(Transport& transport, Client& client, AccessKey key) {
  FHV_TRY(co_return, co_await revoke_access_key(transport, client, key));
  if (!co_await can_outlive_home_volume(client, key)) co_return Status();
  co_return co_await spread_key_revocation(transport, key);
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
  for (const KeyEntry& entry : source_keys) {
    const AccessKey key = *parse_access_key(entry.access_key);
    const auto found = standby_states.find(entry.access_key);
    const bool is_revoked = entry.state == KeyState::revoking || entry.state == KeyState::revoked;
    if (entry.state == KeyState::active && found == standby_states.end()) {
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
  co_return result;
}

Task<Status> copy_revocations(Transport& source, Transport& standby_transport, Client& standby,
                              std::vector<std::string> token_names) {
  FHV_TRY_VALUE(co_return, expected, co_await fetch_revocations(source));
  FHV_TRY_VALUE(co_return, actual, co_await fetch_revocations(standby_transport));
  std::ranges::move(expected.token_names, std::back_inserter(token_names));
  Revocations tokens;
  std::map<std::string, std::vector<AccessKey>> keys;  // By home volume.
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
  for (auto& [home_name, home_keys] : keys) {
    const Status revoked = co_await revoke_stored_keys(standby_transport, standby, home_name, std::move(home_keys));
    if (!revoked) result = revoked;
  }
  co_return result;
}

}  // namespace fhv::s3
