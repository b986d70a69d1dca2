#include "protocol/peer_drain.h"

#include <algorithm>

namespace fhv {

const PeerDrain* find_peer_drain(const NodeIntent& intent, const std::string& node_name) {
  const auto drain = std::ranges::find(intent.draining_peers, node_name, &PeerDrain::node_name);
  return drain == intent.draining_peers.end() ? nullptr : &*drain;
}

bool is_requested_for(const PeerDrain& drain, const NodeStatus& status) {
  const PeerDrain* own_drain = find_peer_drain(status.intent, drain.node_name);
  const PeerDrain& latest = own_drain != nullptr && own_drain->version > drain.version ? *own_drain : drain;
  return latest.state == PeerDrain::State::requested &&
         (latest.node_ids.empty() || std::ranges::count(latest.node_ids, status.node.id) > 0);
}

}  // namespace fhv
