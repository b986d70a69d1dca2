#pragma once

#include "protocol/status.h"

namespace fhv {

// Returns nullptr if `intent` stores no version of the drain of `node_name`.
const PeerDrain* find_peer_drain(const NodeIntent& intent, const std::string& node_name);

// True if `drain` is requested, and the node that reported `status` stores no later end of it. A drain covers every
// disk under its name, since it has permitted the erasure of whichever the node has.
bool is_requested_for(const PeerDrain& drain, const NodeStatus& status);
// True if the node that reported `status` has none of the disks that were known when `drain` was requested.
bool has_new_disk(const PeerDrain& drain, const NodeStatus& status);

// Like is_requested_for, with the drain that `intent` or `peer` stores. `own_drain` is the peer's version, or nullptr.
bool is_peer_drained(const NodeIntent& intent, const Member& peer, const PeerDrain* own_drain);
bool is_peer_drained(const NodeIntent& intent, const NodeStatus& peer);

std::vector<PeerDrain> list_requested_drains(const NodeIntent& intent);

// True if one of `drains`, which another node reports, is requested for `peer` and is later than `intent`'s version.
bool has_missed_drain(const NodeIntent& intent, const std::vector<PeerDrain>& drains, const NodeStatus& peer);

// Replaces a lower version. Never evicts the end of the drain of `own_name`, which overrides any holder that has missed
// it.
void merge_peer_drain(std::vector<PeerDrain>& drains, PeerDrain drain, const std::string& own_name);

// Copies from `source` the requested drains, the drain of `own_name`, and later versions of the stored ones. If the own
// drain lists no node id, it records `is_disk_new` for has_new_disk. Returns true if `intent` has changed.
bool adopt_peer_drains(NodeIntent& intent, const NodeIntent& source, const std::string& own_name, bool is_disk_new);

}  // namespace fhv
