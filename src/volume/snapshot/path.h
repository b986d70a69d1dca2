#pragma once

#include <string>

#include "base/error.h"
#include "base/ids.h"

namespace fhv::snapshot {

// What a user writes as NAME@SNAPSHOT.
struct SnapshotPath {
  std::string volume_name;
  std::string snapshot_name;
  VolumeId volume_id;  // Unless 0, another volume with the name counts as absent.
};

// Fails with `not_found` if `path` excludes the volume `id`.
Status check_volume_id(const SnapshotPath& path, VolumeId id);

// No volume name contains '@'.
inline bool is_snapshot_path(std::string_view text) { return text.contains('@'); }
Result<SnapshotPath> parse_snapshot_path(std::string_view text);
std::string format_snapshot_path(const SnapshotPath& path);

// A name has 1 to 128 ASCII letters, digits, '.', '_', '-' and ':', and starts with a letter or digit.
Status validate_snapshot_name(std::string_view name);

}  // namespace fhv::snapshot
