#pragma once

#include "protocol/status.h"

namespace fhv {

// Returns nullptr if `intent` stores no version of the drain of `node_name`.
const PeerDrain* find_peer_drain(const NodeIntent& intent, const std::string& node_name);

// True if `drain` is requested, and the node that reported `status` has neither a new disk nor a later end of it.
bool is_requested_for(const PeerDrain& drain, const NodeStatus& status);

// Like is_requested_for, with the drain that `intent` stores for `peer`. `own_drain` is the peer's version, or nullptr.
bool is_peer_drained(const NodeIntent& intent, const Member& peer, const PeerDrain* own_drain);
bool is_peer_drained(const NodeIntent& intent, const NodeStatus& peer);

}  // namespace fhv
