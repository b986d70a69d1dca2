#include "gateway/s3/key_replication.h"

#include "client/bucket_client.h"
#include "gateway/s3/key_management.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {

using bucket::KeyEntry;
using bucket::KeyState;

Task<Status> copy_access_keys(Client& source, Transport& standby_transport, Client& standby, Configuration volume) {
  const std::string name(get_original_name(volume.properties.name));
  FHV_TRY_VALUE(co_return, source_keys, co_await list_stored_keys(source, name, volume.volume));
  std::erase_if(source_keys, [&](const KeyEntry& entry) {
    const std::optional<AccessKey> key = parse_access_key(entry.access_key);
    return !key || get_home_volume(*key) != name;
  });
  const bool is_key_volume = name.starts_with(kKeyVolumePrefix);
  if (!is_key_volume) std::erase_if(source_keys, [](const KeyEntry& entry) { return entry.state == KeyState::active; });
  if (source_keys.empty()) co_return Status();
  const Result<std::vector<KeyEntry>> standby_keys = co_await list_stored_keys(standby, name);
  // With `invalid_argument`, the standby's volume of that name is no bucket.
  if (!standby_keys && standby_keys.error().code != ErrorCode::not_found &&
      standby_keys.error().code != ErrorCode::invalid_argument)
    co_return std::unexpected(standby_keys.error());
  std::map<std::string, KeyState> standby_states;
  for (const KeyEntry& entry : standby_keys.value_or(std::vector<KeyEntry>()))
    standby_states.emplace(entry.access_key, entry.state);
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
