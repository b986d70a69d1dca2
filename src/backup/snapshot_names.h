#pragma once

#include <string_view>

namespace fhv::backup {

// True if `name` has the form of the snapshots that `fhv backup run` takes, with any tag. An import keeps the name, but
// no other sign of a backup.
bool is_backup_snapshot_name(std::string_view name);

}  // namespace fhv::backup
