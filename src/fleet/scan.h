#pragma once

// Queries that build a FleetView from the nodes' records. They change nothing on any node.

#include <set>

#include "fleet/view.h"
#include "protocol/scan_cache.h"

namespace fhv {

using ScanCaches = std::map<std::string, ScanCache>;  // By node name.

struct ScanOptions {
  // If not empty, the result is complete only for volumes with these names, and the scan ends as soon as the nodes that
  // have not answered cannot change it.
  std::vector<std::string> names;
  std::set<std::string> required_nodes;  // With `names`: nodes to wait for regardless.
  std::set<std::string> skipped_nodes;   // Known to be unresponsive, and not asked.
  bool confirms_authority = false;       // Fills in VolumeView::authoritative.
  bool includes_residual = true;         // Residual records reveal a volume whose members are all unresponsive.
  bool includes_rack_shares = false;     // Fills in NodeStatus::rack_shares, for the placement of new volumes.
  // Reads every archived record. Otherwise they are read where they can change what is known about a live volume.
  bool includes_archived = false;
  // For the checks of fleet/completeness.h. Reads the inventory of every node that answers, and scans the nodes of all
  // those. While nodes are unresponsive, it also reads the archived records and the name index.
  bool proves_absence = false;
  bool waits_for_all = false;  // With `names`: does not end once the volume is found, for placement or to find orphans.
  // With `names`: if the fleet has a name index, the caller proves absence with that, so a majority of the nodes
  // suffices.
  bool relies_on_name_index = false;
  // How long a node may take to answer. It is extended while other nodes' replies still arrive, and while most nodes of
  // a large fleet have not answered. It restarts if the caller's process stalls.
  Duration timeout = 2500ms;
  ScanCaches* caches = nullptr;  // For a caller that repeats its scans. It must outlive them.
  std::string tenant;  // Unless empty, the result is complete only for that tenant's volumes and its key volume.
  bool selects_buckets = false;  // The result is complete only for buckets.
};

// Asks every node in parallel, and asks again about the volumes on which the answers disagree.
Task<FleetView> scan_fleet(Transport& transport, ScanOptions options = {});

// Asks the nodes involved with `volumes` again, except those that `view` has as unreachable. Generations only advance.
// Precondition: `view` contains each of `volumes`, and has no other writer until the task ends.
Task<> refresh_volumes(Transport& transport, FleetView& view, std::vector<VolumeId> volumes, ScanOptions options = {});

// Updates the progress of the moves of `volumes` from their destinations alone, which costs a quarter of a refresh.
// Yields the volumes that need a refresh, because their moves have ended or their destinations did not answer.
Task<std::vector<VolumeId>> poll_moves(Transport& transport, FleetView& view, std::vector<VolumeId> volumes);

// Yields the status of every node that the inventory, or that of a node that answers, lists.
Task<NodeTable> discover_nodes(Transport& transport, Duration timeout = 5s);

// Sends a request whose reply is a NodeStatus to the nodes in `entries`.
Task<NodeTable> broadcast_request(Transport& transport, std::vector<NodeEntry> entries, Method method, ByteChain body,
                                  Duration timeout);
// Asks the nodes in `entries` for their status only.
Task<NodeTable> query_nodes(Transport& transport, std::vector<NodeEntry> entries, Duration timeout = 2500ms);

}  // namespace fhv
