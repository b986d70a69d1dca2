#pragma once

#include "protocol/methods.h"
#include "protocol/status.h"

namespace fhv {

struct SyncDrainsReply {
  std::uint64_t digest = 0;
  std::vector<PeerDrain> drains;  // The whole table, unless its digest is the known one.
};

// Merges `drains` into the receiver's DrainTable.
struct SyncDrainsRequest {
  static constexpr Method kMethod = Method::sync_drains;
  using Reply = SyncDrainsReply;
  std::uint64_t known_digest = 0;
  std::vector<PeerDrain> drains;
};

// True if the disks under the name of `drain` may be erased once it has ended, and so must gain no role.
inline bool is_open(const PeerDrain& drain) {
  return drain.state == PeerDrain::State::requested || drain.state == PeerDrain::State::confirmed;
}

// Orders by version, and orders concurrent changes with one version alike on every node.
bool is_later(const PeerDrain& drain, const PeerDrain& other);

// Returns the `confirmed` drain of `node`. Precondition: intent.is_draining.
PeerDrain make_confirmed_drain(const Member& node, const NodeIntent& intent, std::uint64_t version);

// The digest of a table is the sum of those of its drains.
std::uint64_t compute_drain_digest(const PeerDrain& drain);

// Returns nullptr if `intent` stores no version of the drain of `node_name`.
const PeerDrain* find_peer_drain(const NodeIntent& intent, const std::string& node_name);

// True if `drain` is open, and the node that reported `status` stores no later end of it. A drain covers every
// disk under its name, since it has permitted the erasure of whichever the node has.
bool is_requested_for(const PeerDrain& drain, const NodeStatus& status);
// True if the node that reported `status` has none of the disks that were known when `drain` was requested.
bool has_new_disk(const PeerDrain& drain, const NodeStatus& status);

// True if the later of two versions of a drain is open. Either may be nullptr.
bool is_latest_open(const PeerDrain* drain, const PeerDrain* own_drain);
// The same for the drain of `peer` that `intent` stores. `own_drain` is the peer's version, or nullptr.
bool is_peer_drained(const NodeIntent& intent, const Member& peer, const PeerDrain* own_drain);

std::vector<PeerDrain> list_requested_drains(const NodeIntent& intent);

// Replaces an earlier version in NodeIntent::draining_peers, or adds `drain` if it is requested or that of `own_name`.
// Returns true if that has changed `drains`.
bool merge_peer_drain(std::vector<PeerDrain>& drains, const PeerDrain& drain, const std::string& own_name);

}  // namespace fhv
