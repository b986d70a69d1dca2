#include "fleet/completeness.h"

#include <fmt/ranges.h>

#include "base/try.h"

namespace fhv {

Status check_inventories(const FleetView& view) {
  for (const NodeView& node : view.nodes) {
    if (!node.status || node.differing_entries.empty()) continue;
    const NodeEntry& entry = node.differing_entries.front();
    return make_error(ErrorCode::wrong_state,
                      "unlike this cluster.toml, that of node {} has node '{}' on host {} in rack {}: copy the current "
                      "file to every host; 'fhv cluster check' lists the nodes that have another",
                      node.entry.name, entry.name, get_host_name(entry), entry.rack);
  }
  return {};
}

bool lacks_name_index(const FleetView& view) {
  const NodeTable& nodes = view.nodes;
  return !nodes.get_unreported_volumes() && (!nodes.list_missing_names().empty() || nodes.can_hide_all_members());
}

Status check_unreported_volumes(const FleetView& view) {
  if (!lacks_name_index(view) && !view.nodes.can_hide_all_members()) return {};
  const std::vector<std::string> node_names = view.nodes.list_unreachable();
  const std::optional<std::vector<std::string>>& volume_names = view.nodes.get_unreported_volumes();
  if (!volume_names) {
    return make_error(ErrorCode::unreachable,
                      "besides the visible volumes, others may exist on the unreachable nodes {}, and the name index "
                      "cannot be read: start them, or retire those that are lost",
                      fmt::join(node_names, ", "));
  }
  return make_error(ErrorCode::unreachable,
                    "besides the visible volumes and shards, {0} others may exist on the unreachable nodes {2}, such "
                    "as '{1}': start those; if they "
                    "are lost, retire them all, and remove such volumes with 'fhv volume delete'",
                    volume_names->size(), volume_names->front(), fmt::join(node_names, ", "));
}

Status check_complete_view(const FleetView& view) {
  FHV_TRY(return, view.nodes.require_any_answer());
  FHV_TRY(return, check_inventories(view));
  return check_unreported_volumes(view);
}

}  // namespace fhv
