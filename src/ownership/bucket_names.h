#pragma once

// A tenant chooses the names of its buckets, so one can have the name that the operator needs for a disk or a file
// tree. Creating that volume displaces the bucket: its volume is renamed, and S3 still finds it under its bucket name
// (R25).

#include "ownership/configuration.h"

namespace fhv {

// No bucket name of S3 has an underscore.
inline constexpr std::string_view kDisplacedNamePrefix = "tenant_bucket.";

inline bool is_displaced_name(std::string_view name) { return name.starts_with(kDisplacedNamePrefix); }
inline std::string make_displaced_name(std::string_view name) { return std::string(kDisplacedNamePrefix).append(name); }

// Returns `name` as it was before any displacement. Nodes and registrars index by it, so a query for either name finds
// the outdated records too.
inline std::string_view get_original_name(std::string_view name) {
  return is_displaced_name(name) ? name.substr(kDisplacedNamePrefix.size()) : name;
}

inline bool can_displace(const VolumeProperties& properties) {
  return properties.kind == VolumeKind::bucket && !properties.tenant.empty() && !is_displaced_name(properties.name) &&
         kDisplacedNamePrefix.size() + properties.name.size() <= kMaxVolumeNameLength;
}

// True if a volume with `used_name` prevents the creation of `created`. A displaced bucket keeps its name among
// buckets.
inline bool is_name_conflict(const VolumeProperties& created, std::string_view used_name) {
  return created.name == (created.kind == VolumeKind::bucket ? get_original_name(used_name) : used_name);
}

}  // namespace fhv
