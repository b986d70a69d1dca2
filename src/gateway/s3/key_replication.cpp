#include "gateway/s3/key_replication.h"

#include "client/bucket_client.h"
#include "gateway/s3/key_management.h"

namespace fhv::s3 {

using bucket::KeyEntry;
using bucket::KeyState;

Task<Status> copy_access_keys(Client& source, Transport& standby_transport, Client& standby, Configuration volume) {
  const std::string& name = volume.properties.name;
  FHV_TRY_VALUE(co_return, source_keys, co_await list_stored_keys(source, name, volume.volume));
  std::erase_if(source_keys, [&](const KeyEntry& entry) {
    const std::optional<AccessKey> key = parse_access_key(entry.access_key);
    return !key || get_home_volume(*key) != name;
  });
  if (source_keys.empty()) co_return Status();
  const Result<std::shared_ptr<VolumeClient>> home = co_await standby.open_volume(name);
  if (!home && home.error().code != ErrorCode::not_found) co_return std::unexpected(home.error());
  if (!name.starts_with(kKeyVolumePrefix) &&
      (!home || (*home)->get_configuration().properties.tenant != volume.properties.tenant)) {
    co_return Status();
  }
  std::map<std::string, KeyState> standby_states;
  if (home) {
    FHV_TRY_VALUE(co_return, standby_keys, co_await list_stored_keys(standby, name));
    for (const KeyEntry& entry : standby_keys) standby_states.emplace(entry.access_key, entry.state);
  }
  Status result;  // One key that fails must not hold up the revocation of another.
  for (const KeyEntry& entry : source_keys) {
    const AccessKey key = *parse_access_key(entry.access_key);
    const auto found = standby_states.find(entry.access_key);
    const bool is_revoked = entry.state == KeyState::revoking || entry.state == KeyState::revoked;
    if (entry.state == KeyState::active && found == standby_states.end()) {
      const Result<AccessKey> created = co_await create_access_key(standby_transport, standby, key);
      if (!created) result = std::unexpected(created.error());
    } else if (is_revoked && found != standby_states.end() && found->second != KeyState::revoked) {
      const Status revoked = co_await revoke_access_key(standby_transport, standby, key);
      if (!revoked) result = revoked;
    }
  }
  co_return result;
}

}  // namespace fhv::s3
