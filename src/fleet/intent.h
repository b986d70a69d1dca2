#pragma once

// Operator intent, which is stored on the nodes that it concerns.

#include "fleet/view.h"
#include "protocol/admin_messages.h"

namespace fhv {

// Returns the inventory entries of `rack` and of `host`, unless those are empty, and of `node_names`. Fails with
// `not_found` for a rack, a host or a name that is not in the inventory.
Result<std::vector<NodeEntry>> select_nodes(Transport& transport, const std::string& rack,
                                            const std::vector<std::string>& node_names, const std::string& host = {});

// Sends `request` to `entries` in parallel. A node of the result has no status if it may not have stored the change.
Task<NodeTable> set_intent(Transport& transport, std::vector<NodeEntry> entries, SetIntentRequest request);
// Returns the request that uncordons a node and clears every setting of a drain.
SetIntentRequest make_drain_cancellation();
// Fails with `unreachable` if a node of `nodes` did not answer.
Status require_answers(const NodeTable& nodes);

// Returns the requests, with their receivers' names, that bring the outdated records of `volume` up to date.
std::vector<std::pair<std::string, InformRequest>> list_inform_requests(const VolumeView& volume,
                                                                        const NodeTable& nodes);

struct AffectedVolume {
  std::string name;
  Generation generation = 0;
  std::vector<std::string> surviving_copies;
  // False if fewer than two members survive, so that nothing can show whether the survivor's disk is outdated.
  bool is_cross_checked = false;
  // No surviving copy is known to be complete, and a retired node may hold what they lack. Clears is_cross_checked.
  bool may_lose_backfill = false;
  std::size_t survivor_count = 0;  // Of the three members.
};

struct Retirement {
  std::vector<NodeId> node_ids;
  std::vector<AffectedVolume> volumes;  // Those that are not cross-checked come first.
  std::vector<NodeEntry> survivors;
  std::vector<std::string> vacant_names;
  std::vector<std::string> missed_nodes;  // Unreachable and not retired. If there are any, no member continues alone.
};

// The first phase of retiring nodes that will never return: bans their ids on every other node, and only then scans
// for later generations. `node_names` selects each id that a volume lists under that name and that does not answer.
// Fails if another node reaches one of them, or if other nodes are unreachable and a volume would keep fewer than two
// members. With `is_dry_run`, nothing is banned.
Task<Result<Retirement>> prepare_retirement(Transport& transport, std::vector<std::string> node_names, bool is_dry_run);
// The second phase: lets the survivors continue without the banned nodes.
Task<Status> commit_retirement(Transport& transport, const Retirement& retirement);

// True if `member` reported no record or only a residual one, as with a disk that predates its role. It then contacts
// no other member, so it recovers only once it is informed.
bool is_member_uninformed(const VolumeView& volume, const Member& member);

}  // namespace fhv
