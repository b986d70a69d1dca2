#include "protocol/peer_drain.h"

#include <algorithm>

namespace fhv {
namespace {

bool is_latest_requested(const PeerDrain& drain, const PeerDrain* own_drain, NodeId node) {
  const PeerDrain& latest = own_drain != nullptr && own_drain->version > drain.version ? *own_drain : drain;
  return latest.state == PeerDrain::State::requested &&
         (latest.node_ids.empty() || std::ranges::count(latest.node_ids, node) > 0);
}

}  // namespace

const PeerDrain* find_peer_drain(const NodeIntent& intent, const std::string& node_name) {
  const auto drain = std::ranges::find(intent.draining_peers, node_name, &PeerDrain::node_name);
  return drain == intent.draining_peers.end() ? nullptr : &*drain;
}

bool is_requested_for(const PeerDrain& drain, const NodeStatus& status) {
  return is_latest_requested(drain, find_peer_drain(status.intent, drain.node_name), status.node.id);
}

bool is_peer_drained(const NodeIntent& intent, const Member& peer, const PeerDrain* own_drain) {
  const PeerDrain* drain = find_peer_drain(intent, peer.name);
  return drain != nullptr && is_latest_requested(*drain, own_drain, peer.id);
}

bool is_peer_drained(const NodeIntent& intent, const NodeStatus& peer) {
  return is_peer_drained(intent, peer.node, find_peer_drain(peer.intent, peer.node.name));
}

}  // namespace fhv
