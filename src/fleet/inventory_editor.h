#pragma once

// Publishes versions of the inventory. Any number of processes may do so at once (R36).

#include <functional>
#include <set>

#include "fleet/view.h"
#include "protocol/inventory_messages.h"

namespace fhv {

// Returns the nodes of the successor of `base`, whose version is 0 before the first publication. It is called again if
// another editor has published a version meanwhile.
using InventoryChange = std::function<Result<std::vector<NodeEntry>>(const PublishedInventory& base)>;

// Runs after a quorum's promise, before the editor proposes its own edit. A failure ends the publication. Other editors
// can void that promise meanwhile, so it must be brief.
using ProposalCheck = std::function<Task<Status>()>;

// Two quorums share two voters, or a tenth of them, so they agree although one has lost its vote with its disk.
std::size_t get_inventory_quorum(std::size_t voter_count);

// Yields a version that includes `change`, which the nodes that answer have stored. The voters of the first version are
// the nodes that `transport` lists. Fails with `unreachable` without a quorum, and with `unknown` if a later editor may
// still publish the change. With `ignores_missing_voters`, the nodes that answer are the voters, which is safe only if
// the others never run again.
Task<Result<PublishedInventory>> publish_inventory(Transport& transport, InventoryChange change,
                                                   bool ignores_missing_voters = false, ProposalCheck check = {});

// Must precede the return of `node_names` to service, since the next editor adopts the accepted edit of a stopped one,
// which may remove them. It must follow it too, since a running removal can have found them cordoned in between. If a
// ballot is open, it publishes a version. It fails without a quorum for that, or if the latest version lacks one of
// them. `nodes` is a recent query of the whole fleet.
Task<Status> complete_pending_edit(Transport& transport, const NodeTable& nodes, std::set<std::string> node_names);

// Publishes a version with the same nodes if drained voters raise the quorum, or if a node is no voter although its
// drain has ended. `nodes` is a recent query of the whole fleet. Fails like publish_inventory.
Task<Status> update_voters(Transport& transport, NodeTable nodes);

}  // namespace fhv
