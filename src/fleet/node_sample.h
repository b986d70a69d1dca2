#pragma once

// Lets a creator place volumes and decide their names without contacting every node
// (journal/decisions/sampled-creation.md).

#include "fleet/scan.h"
#include "naming/name_index.h"

namespace fhv {

struct NodeSample {
  NodeTable nodes;  // The whole inventory. A node outside the sample has no status.
  NameRoster roster;
};

// Returns `node_count` random names of `entries`, from as many hosts and racks as possible.
std::set<std::string> draw_node_names(std::vector<NodeEntry> entries, std::size_t node_count);

// Returns the names of the inventory that are not in `node_names`, for ScanOptions::skipped_nodes.
std::set<std::string> list_other_names(Transport& transport, const std::set<std::string>& node_names);

// Queries `node_count` random nodes, the registrars and options.required_nodes for options.names. Yields nullopt if the
// creation needs the whole fleet instead: that is no larger, one of the names may be in use, or the name index is
// absent, unreadable or due for a rebuild. Fails with `busy` during another process's rebuild.
Task<Result<std::optional<NodeSample>>> query_node_sample(Transport& transport, std::size_t node_count,
                                                          ScanOptions options);

}  // namespace fhv
