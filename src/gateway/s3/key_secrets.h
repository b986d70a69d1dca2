#pragma once

#include "gateway/s3/access_key.h"
#include "rpc/cluster_secret.h"

namespace fhv::s3 {

struct KeySecrets {
  AccessKey key;                         // For an imported access key, the one whose rights it has.
  std::vector<std::string> secret_keys;  // Each is accepted.
};

// Returns nullopt if `access_key` is neither well-formed nor imported.
std::optional<KeySecrets> find_key_secrets(const ClusterSecret& cluster_secret, std::string_view access_key);

}  // namespace fhv::s3
