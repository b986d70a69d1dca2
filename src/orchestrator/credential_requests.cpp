#include "orchestrator/credential_requests.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "fleet/scan.h"
#include "ownership/shards.h"

namespace fhv {

Task<Result<std::vector<std::string>>> bind_volume_names(Transport& transport, std::vector<std::string> names) {
  if (names.empty()) co_return names;
  const FleetView view = co_await scan_fleet(transport, {.names = names, .waits_for_all = true});
  std::map<std::string_view, VolumeId> ids;
  for (const VolumeView* volume : list_live_volumes(view)) {
    const Configuration& configuration = volume->configuration;
    if (has_parent(configuration.properties)) continue;
    // An outdated record of a deleted volume can share the name, and is then `unknown`.
    VolumeId& id = ids[configuration.properties.name];
    if (!id || volume->state != VolumeState::unknown) id = configuration.volume;
  }
  for (std::string& name : names) {
    if (!ids.contains(name)) {
      co_return make_error(ErrorCode::not_found,
                           "no reachable volume is named {:?}: create it first, or pass --volume-name to cover every "
                           "volume that ever has this name",
                           name);
    }
    if (const VolumeView& volume = view.volumes.at(ids.at(name)); volume.state == VolumeState::unknown) {
      co_return make_error(ErrorCode::unreachable,
                           "the name {:?} may belong to a later volume on the unreachable nodes {}: start them", name,
                           fmt::join(volume.needed_nodes, ", "));
    }
    name = bind_volume_name(name, ids.at(name));
  }
  co_return names;
}

Json format_revocation(const std::string& name, const RevocationReport& report) {
  return {{"name", name},
          {"revoked", true},
          {"node_count", report.stored_count},
          {"unreachable", report.unreachable_names}};
}

}  // namespace fhv
