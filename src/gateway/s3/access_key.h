#pragma once

// An access key names its own scope, and its secret is derived from the cluster secret, so a gateway verifies a
// signature without a lookup. Whether the key is still valid is recorded in each bucket that it opens, and checked in
// the transaction of the request.

#include "fleet/reserved_names.h"
#include "volume/bucket/commands.h"

namespace fhv::s3 {

struct AccessKey {
  enum class Scope : char { bucket = 'B', tenant = 'T' };
  Scope scope = Scope::bucket;
  bucket::KeyId id;
  std::string name;           // Of the bucket or the tenant.
  bool is_read_only = false;  // The secret is derived from this too, and gateways enforce it.

  // The default value stands for a request without a signature.
  bool is_anonymous() const { return name.empty(); }
};

// "FHV", the scope's letter (in lower case if read-only), 16 hexadecimal digits of the id, "-" and the name.
std::string format_access_key(const AccessKey& key);
std::optional<AccessKey> parse_access_key(std::string_view text);
std::string derive_secret_key(std::string_view cluster_secret, std::string_view access_key);

using fhv::check_unreserved_name;

// The volume that lists `key`: its bucket, or its tenant's key volume.
inline std::string get_home_volume(const AccessKey& key) {
  return key.scope == AccessKey::Scope::tenant ? std::string(kKeyVolumePrefix) + key.name : key.name;
}

}  // namespace fhv::s3
