#include "gateway/s3/key_secrets.h"

namespace fhv::s3 {

std::optional<KeySecrets> find_key_secrets(const ClusterSecret& cluster_secret, std::string_view access_key) {
  const auto imported = cluster_secret.imported_keys.find(access_key);
  const bool is_imported = imported != cluster_secret.imported_keys.end();
  if (is_imported && imported->second.is_retired()) return std::nullopt;
  std::optional<AccessKey> key = parse_access_key(is_imported ? imported->second.own_access_key : access_key);
  if (!key) return std::nullopt;
  if (is_imported) return KeySecrets{std::move(*key), {imported->second.secret_key}};
  KeySecrets result{std::move(*key)};
  for (const std::string& secret : cluster_secret.secrets)
    result.secret_keys.push_back(derive_secret_key(secret, access_key));
  return result;
}

}  // namespace fhv::s3
