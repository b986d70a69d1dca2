#include "orchestrator/key_json.h"

#include <nlohmann/json.hpp>

#include "gateway/s3/text.h"

namespace fhv {
namespace {

using s3::AccessKey;

const char* get_scope_name(const AccessKey& key) { return key.scope == AccessKey::Scope::tenant ? "tenant" : "volume"; }

const char* get_state_name(bucket::KeyState state) {
  if (state == bucket::KeyState::suspended) return "suspended";
  return state == bucket::KeyState::active ? "active" : "revoking";
}

}  // namespace

Json format_new_key(const AccessKey& key, const ClusterSecret& cluster_secret) {
  const std::string access_key = s3::format_access_key(key);
  return {{"access_key", access_key}, {"secret_key", s3::derive_secret_key(cluster_secret.get_active(), access_key)}};
}

Json format_keys(const std::vector<bucket::KeyEntry>& entries) {
  Json keys = Json::array();
  for (const bucket::KeyEntry& entry : entries) {
    const AccessKey key = s3::parse_access_key(entry.access_key).value_or(AccessKey());
    keys.push_back({{"access_key", entry.access_key},
                    {"volume", nullptr},
                    {"tenant", nullptr},
                    {"read_only", key.is_read_only},
                    {"state", get_state_name(entry.state)},
                    {"created", s3::format_iso_date(entry.created_unix_ms)}});
    keys.back()[get_scope_name(key)] = key.name;
  }
  return {{"keys", std::move(keys)}};
}

}  // namespace fhv
