#pragma once

// Operations on the name index for callers that act on volumes.

#include <set>

#include "fleet/view.h"
#include "naming/name_index.h"

namespace fhv {

// Like query_names, and waits for a rebuild or performs it. request.roster may be outdated or have the epoch 0. Fails
// with `not_found` if the fleet has no index yet.
Task<Result<NameEntries>> query_current_index(Transport& transport, QueryNamesRequest request);

// Records `state` for the named volume `configuration`, if the fleet has an index. Only a tenant's bucket is listed
// from the index, so for any other volume a failure is only logged: the entry then overstates what exists, until its
// name is used again or an orchestrator's hourly rebuild.
Task<Status> record_name_state(Transport& transport, const NodeTable& nodes, Configuration configuration,
                               NameState state);

// Makes every creation of `name` fail until release_reserved_name, if the fleet has an index. It precedes the deletion
// of a disk whose NBD client can reconnect.
Task<Result<NameEntry>> reserve_name(Transport& transport, std::string name);
// Undoes the call of reserve_name that yielded `reservation`. Other reservations of the name remain.
Task<Status> cancel_reservation(Transport& transport, NameEntry reservation);
// Yields whether `name` was reserved.
Task<Result<bool>> release_reserved_name(Transport& transport, std::string name);

// Records that a tenant's `bucket` exists. Its creator may have failed to, so call it before the bucket's first use.
Task<Status> activate_name_entry(Transport& transport, Configuration bucket);

// Yields true if a volume that `view` lacks may have `name`. `view` is the result of a query for that name.
Task<bool> can_hide_named_volume(Transport& transport, const FleetView& view, std::string name);

// Removes the volumes that only former members report, and that the name index does not list. Those were deleted, even
// if no record of that is left. It removes none if the index cannot be read.
Task<> remove_unregistered_volumes(Transport& transport, FleetView& view);

// Yields the display names of the registered volumes, and of the shards, that the full scan `view` lacks. Fails unless
// a majority of the registrars answered it. It never rebuilds the index.
Task<Result<std::vector<std::string>>> list_unreported_volumes(Transport& transport, const FleetView& view);

// Awaits a rebuild of the name index that `nodes` show, or repeats one that was interrupted, since the index is
// unreadable until then. Yields true if it did. It does nothing without a quorum of the registrars, since a rebuild
// from a scan would register the copies that have missed their deletion.
Task<bool> complete_index_rebuild(Transport& transport, NodeTable nodes);

// Frees `name` if it is registered for a volume of which no node has a record. Yields whether it was. Fails with
// `unreachable` if a node that is not retired may have one. It calls reserve_name if the volume can have been a disk.
Task<Result<bool>> release_lost_name(Transport& transport, std::string name);

// What the name index would lose without some nodes and all draining ones, and keep if it were rebuilt.
enum class RegistrarLoss : std::uint8_t {
  none,
  tolerance,  // A majority during the outage of any one rack, or a quorum after a restart during that of any one host.
  quorum,     // A quorum after a restart.
};
// Yields `none` unless one of `node_names` is a registrar. Fails like fetch_latest_roster.
Task<Result<RegistrarLoss>> assess_registrar_loss(Transport& transport, std::set<std::string> node_names,
                                                  NodeTable nodes);

// Moves the name index off `node_names`, which have no role, so that they can be switched off.
Task<Status> release_registrars(Transport& transport, std::set<std::string> node_names, NodeTable nodes);

// Rebuilds the name index if `nodes` offer more registrars than it has, as after the end of a drain.
Task<Status> restore_registrars(Transport& transport, NodeTable nodes);

// Rebuilds the name index without its retired registrars, which count as failed ones until then. It does nothing if
// fewer than three hosts remain, and otherwise fails if one stays a registrar.
Task<Status> replace_retired_registrars(Transport& transport);

// Yields the buckets of `tenant`, sorted by their names in S3. It includes each that may exist, and fails rather than
// omit one. It asks the registrars, and the other nodes only about an unfinished creation or deletion. Without an index
// it scans.
Task<Result<std::vector<NameEntry>>> list_tenant_buckets(Transport& transport, std::string tenant);

// The same without those whose creation has not taken effect for any client, as ListBuckets needs.
Task<Result<std::vector<NameEntry>>> list_created_buckets(Transport& transport, std::string tenant);

}  // namespace fhv
