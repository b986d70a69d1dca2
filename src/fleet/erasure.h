#pragma once

// Whether nodes can be switched off and erased. Drains, the API, the dashboard and the removal of a node all use this.
// Unless stated otherwise, `view` is from a full scan with ScanOptions::proves_absence.

#include "fleet/view.h"

namespace fhv {

std::set<std::string> get_node_names(const std::vector<NodeEntry>& nodes);

// True if `volume` has a member or a move on one of `node_names`, or is not redundant and may need what one of them
// holds. Any view will do.
bool depends_on_nodes(const FleetView& view, const VolumeView& volume, const std::set<std::string>& node_names);
// No verb can move or delete such a shard, and no volume needs its data.
bool is_stranded_orphan(const FleetView& view, const VolumeView& volume);

// Fails with `unreachable` if one of the unresponsive `missing_names` may hold data that both copies of a volume lack.
Task<Status> check_former_copies(Transport& transport, const FleetView& view, std::vector<std::string> missing_names);

// All the listed nodes of a rack or a host stand for that rack or host. Fails with `unreachable` if the inventory of
// any node has a further node there.
Status check_selection(const FleetView& view, const std::set<std::string>& node_names);
// Reads the nodes' inventories, and fails likewise if one has a node in `rack` or on `host` that `entries` lacks.
// Either name can be empty.
Task<Status> check_coverage(Transport& transport, std::vector<NodeEntry> entries, std::string rack, std::string host);

struct ErasureRequest {
  std::set<std::string> node_names;
  std::set<std::string> last_seen_draining_names;  // As for list_drain_members.
  bool is_removal = false;  // The nodes leave the inventory next, so they need no drain, and stand for no rack or host.
  auto operator<=>(const ErasureRequest&) const = default;
};

// The only decision that nodes are drained. Succeeds if they gain no role, and the fleet loses nothing by their
// erasure, even together with every draining node. A retired node counts as erased already. It changes no role. Fails
// like check_selection, or with:
// - `wrong_state` if a volume depends on the nodes;
// - `unreachable` if one does not answer, and may hold something that a volume needs or lack its drain;
// - `unreachable` or `busy` if only a peer reaches one, and does not find it cordoned and without a role;
// - `busy` if one answers without its drain, or has an incoming move, an unreleased copy of a damaged volume, or a
//   deletion record, an administrative entry or a part of the name index that the other nodes need;
// - the errors of check_keepers_of_absent_nodes, and of release_drained_nodes and update_voters, whose work it does.
Task<Status> check_erasable(Transport& transport, const FleetView& view, ErasureRequest request);

// Rebuilds the name index and copies the deletion records as far as check_erasable needs that, and yields its result.
Task<Status> prepare_erasure(Transport& transport, const FleetView& view, ErasureRequest request);

}  // namespace fhv
