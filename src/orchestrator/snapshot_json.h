#pragma once

// The documents of snapshots that the command line and the HTTP API share. Scripts rely on their keys.

#include "orchestrator/json.h"
#include "volume/snapshot/commands.h"

namespace fhv {

// "creating", "ready", or "restoring" for the source of a restore that has not finished.
std::string_view get_snapshot_state_name(const snapshot::SnapshotInfo& snapshot, const snapshot::CatalogState& state);

// {"name", "id", "state", "size", "created_unix_ms"}.
Json format_snapshot(const snapshot::SnapshotInfo& snapshot, const snapshot::CatalogState& state = {});
// {"volume", "snapshots", "restore"}, with the oldest snapshot first.
Json format_catalog(const std::string& volume_name, const snapshot::Catalog& catalog);

}  // namespace fhv
