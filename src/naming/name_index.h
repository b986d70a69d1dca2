#pragma once

// Reads and updates the name index through a quorum of its registrars (R24).

#include <map>

#include "protocol/name_index_messages.h"
#include "rpc/transport.h"

namespace fhv {

using NameEntries = std::map<VolumeId, NameEntry>;

// Precondition: `configuration` is not that of a shard with a parent.
NameEntry make_name_entry(const Configuration& configuration, NameState state);
// An entry learns of a displacement only after it has happened.
bool may_have_name(const NameEntry& entry, std::string_view name);
// Adds what `update` knows to `entry`, which is for the same volume.
void advance_entry(NameEntry& entry, const NameEntry& update);
void merge_entries(NameEntries& entries, const std::vector<NameEntry>& updates);

// True if `nodes` include a majority of the registrars. One that has restarted may have an old disk, so a quorum that
// needs it shares two registrars with every other quorum.
bool has_quorum(const NameRoster& roster, const std::vector<Member>& nodes);
// True if any `registrar_count` registrars are a quorum, whichever of them have restarted.
bool is_quorum_after_restarts(const NameRoster& roster, std::size_t registrar_count);

// Asks up to eight of `node_names` for the roster. Its epoch is 0 if the first three that answer know none.
Task<NameRoster> discover_roster(Transport& transport, std::vector<std::string> node_names);
Task<NameRoster> discover_roster(Transport& transport);

// Sends `request` to the registrars of request.roster, or of the later roster that they name, and yields the selected
// entries that are not deleted. They include every entry whose update succeeded earlier. Fails with `not_found` if the
// roster's epoch is 0, with `busy` if a rebuild has begun, and with `unreachable` without a quorum.
Task<Result<NameEntries>> query_names(Transport& transport, QueryNamesRequest request);

}  // namespace fhv
