#pragma once

// Reads administrative entries from the whole fleet.

#include <map>
#include <set>

#include "fleet/view.h"
#include "protocol/entry_messages.h"

namespace fhv {

struct FleetEntries {
  std::map<std::string, AdminEntry> entries;  // By key, each in the highest version that a node has.
  std::vector<std::string> unreachable_names;
  bool is_complete = true;  // False if the unreachable nodes can hold every copy of an entry.
};

// Yields the request.max_count selected entries with the highest keys, and possibly others. It also asks the nodes
// that only other nodes' inventories list. Fails if no node answers.
Task<Result<FleetEntries>> read_fleet_entries(Transport& transport, ReadEntriesRequest request);

// Succeeds once other nodes store the entries of those of `node_names` that have answered in `nodes`. Fails with
// `busy`.
Task<Status> hand_over_entries(Transport& transport, const NodeTable& nodes, const std::set<std::string>& node_names);

}  // namespace fhv
