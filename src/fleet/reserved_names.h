#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "ownership/configuration.h"

namespace fhv {

// A tenant's keys are listed in its key volume, an ordinary bucket volume whose name S3 cannot create or open. A bucket
// of the tenant learns a key from there on the key's first use.
inline constexpr std::string_view kKeyVolumePrefix = "tenant_keys.";

inline std::string get_key_volume_name(std::string_view tenant) { return std::string(kKeyVolumePrefix).append(tenant); }

// True for the volumes and shards of `tenant`, and for its key volume.
inline bool belongs_to_tenant(const VolumeProperties& properties, std::string_view tenant) {
  const std::string_view name = properties.name;
  return properties.tenant == tenant ||
         (name.starts_with(kKeyVolumePrefix) && name.substr(kKeyVolumePrefix.size()) == tenant);
}

// Fails for a name with that prefix.
inline Status check_unreserved_name(std::string_view name) {
  if (!name.starts_with(kKeyVolumePrefix)) return {};
  return make_error(ErrorCode::invalid_argument,
                    "name '{}' has the prefix '{}', which is reserved for the volumes that `fhv key` manages", name,
                    kKeyVolumePrefix);
}

}  // namespace fhv
