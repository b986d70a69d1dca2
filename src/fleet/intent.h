#pragma once

// Operator intent, which is stored on the nodes that it concerns.

#include "fleet/retirement.h"
#include "fleet/view.h"
#include "protocol/admin_messages.h"

namespace fhv {

// Returns the inventory entries of `rack` and of `host`, unless those are empty, and of `node_names`. Fails with
// `not_found` for a rack, a host or a name that is not in the inventory.
Result<std::vector<NodeEntry>> select_nodes(Transport& transport, const std::string& rack,
                                            const std::vector<std::string>& node_names, const std::string& host = {});

// Sends `request` to `entries` in parallel. A node of the result has no status if it may not have stored the change.
Task<NodeTable> set_intent(Transport& transport, std::vector<NodeEntry> entries, SetIntentRequest request);
SetIntentRequest make_drain_request(std::optional<std::uint64_t> rate_limit, bool keeps_racks_apart);
// Returns the request that uncordons a node and clears every setting of a drain.
SetIntentRequest make_drain_cancellation();
// Fails with `busy` if one of `node_names` answered the scan `nodes` without the intent of a drain, since it can have
// gained a role afterwards.
Status check_drain_intents(const NodeTable& nodes, const std::set<std::string>& node_names);
// Fails with `unreachable` if a node of `nodes` did not answer.
Status require_answers(const NodeTable& nodes);

// Returns the requests, with their receivers' names, that bring the outdated records of `volume` up to date.
std::vector<std::pair<std::string, InformRequest>> list_inform_requests(const VolumeView& volume,
                                                                        const NodeTable& nodes);

// True if `member` reported no record or only a residual one, as with a disk that predates its role. It then contacts
// no other member, so it recovers only once it is informed.
bool is_member_uninformed(const VolumeView& volume, const Member& member);

}  // namespace fhv
