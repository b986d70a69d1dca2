#include "orchestrator/snapshot_json.h"

#include <nlohmann/json.hpp>

namespace fhv {

std::string_view get_snapshot_state_name(const snapshot::SnapshotInfo& snapshot, const snapshot::CatalogState& state) {
  if (!is_complete(snapshot)) return "creating";
  return state.restore && state.restore->source.id == snapshot.id ? "restoring" : "ready";
}

Json format_snapshot(const snapshot::SnapshotInfo& snapshot, const snapshot::CatalogState& state) {
  return {{"name", snapshot.name},
          {"id", fmt::format("{:016x}", snapshot.id.value)},
          {"state", get_snapshot_state_name(snapshot, state)},
          {"size", snapshot.size_bytes},
          {"created_unix_ms", snapshot.created_unix_ms}};
}

Json format_catalog(const std::string& volume_name, const snapshot::Catalog& catalog) {
  Json document{{"volume", volume_name}, {"snapshots", Json::array()}, {"restore", nullptr}};
  for (const snapshot::SnapshotInfo& snapshot : catalog.snapshots)
    document["snapshots"].push_back(format_snapshot(snapshot, catalog.state));
  if (const std::optional<snapshot::PendingRestore>& restore = catalog.state.restore) {
    document["restore"] = {{"snapshot", restore->source.name},
                           {"blocked_by", restore->failure ? Json(restore->failure->message) : Json()}};
  } else if (catalog.state.is_last_restore_refused) {
    document["restore_refusal"] = catalog.state.restore_refusal.message;
  }
  return document;
}

}  // namespace fhv
