#pragma once

#include "protocol/status.h"

namespace fhv {

// Returns nullptr if `intent` stores no version of the drain of `node_name`.
const PeerDrain* find_peer_drain(const NodeIntent& intent, const std::string& node_name);

// True if `drain` is requested, and the node that reported `status` has neither a new disk nor a later end of it.
bool is_requested_for(const PeerDrain& drain, const NodeStatus& status);

}  // namespace fhv
