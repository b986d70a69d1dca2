#pragma once

// Creates the name index, and moves it to other registrars (R24). Any number of processes may do so at once.

#include "fleet/view.h"
#include "naming/name_index.h"

namespace fhv {

struct NameIndexUpdate {
  // Drops unresponsive registrars even if that leaves fewer hosts or racks. Retired ones are always dropped.
  bool may_shrink = false;
  std::set<std::string> awaited_names;  // Unresponsive for a short time. A usable index waits for such a registrar.
  // From list_name_entries. If present, the index is rebuilt in any case, which also frees the deleted entries.
  std::optional<std::vector<NameEntry>> scanned_entries;
};

// Yields the current roster as the nodes that answered know it. Its epoch is 0 if they know none.
Task<NameRoster> fetch_roster(Transport& transport, const NodeTable& nodes);
// The same, but fails with `busy` unless it gets the latest roster that `nodes` show.
Task<Result<NameRoster>> fetch_latest_roster(Transport& transport, const NodeTable& nodes);

// Yields a roster that accepts updates, after a rebuild if there is none or `nodes` offers better registrars. Its epoch
// is 0 if the fleet has no index and cannot get one yet. Fails with `busy` during another process's rebuild, and with
// `unreachable` if neither a quorum nor a complete scan is possible. `nodes` is a recent query of the whole fleet.
Task<Result<NameRoster>> update_name_index(Transport& transport, NodeTable nodes, NameIndexUpdate update = {});

// Returns what `view` shows about the names. A volume that is not known to be deleted has the state `claimed`.
std::vector<NameEntry> list_name_entries(const FleetView& view, bool includes_unknown);

}  // namespace fhv
