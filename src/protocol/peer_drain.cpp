#include "protocol/peer_drain.h"

#include <algorithm>

namespace fhv {
namespace {

constexpr std::ptrdiff_t kMaxEndedPeerDrainCount = 64;  // They are part of every status.

bool is_latest_requested(const PeerDrain& drain, const PeerDrain* own_drain) {
  const PeerDrain& latest = own_drain != nullptr && own_drain->version > drain.version ? *own_drain : drain;
  return latest.state == PeerDrain::State::requested;
}

}  // namespace

const PeerDrain* find_peer_drain(const NodeIntent& intent, const std::string& node_name) {
  const auto drain = std::ranges::find(intent.draining_peers, node_name, &PeerDrain::node_name);
  return drain == intent.draining_peers.end() ? nullptr : &*drain;
}

bool is_requested_for(const PeerDrain& drain, const NodeStatus& status) {
  return is_latest_requested(drain, find_peer_drain(status.intent, drain.node_name));
}

bool has_new_disk(const PeerDrain& drain, const NodeStatus& status) {
  const PeerDrain* own_drain = find_peer_drain(status.intent, drain.node_name);
  const PeerDrain& latest = own_drain != nullptr && own_drain->version >= drain.version ? *own_drain : drain;
  return !latest.node_ids.empty() && std::ranges::count(latest.node_ids, status.node.id) == 0;
}

bool is_peer_drained(const NodeIntent& intent, const Member& peer, const PeerDrain* own_drain) {
  const PeerDrain* drain = find_peer_drain(intent, peer.name);
  if (drain == nullptr) drain = own_drain;
  return drain != nullptr && is_latest_requested(*drain, own_drain);
}

bool is_peer_drained(const NodeIntent& intent, const NodeStatus& peer) {
  return is_peer_drained(intent, peer.node, find_peer_drain(peer.intent, peer.node.name));
}

std::vector<PeerDrain> list_requested_drains(const NodeIntent& intent) {
  std::vector<PeerDrain> drains;
  std::ranges::copy_if(intent.draining_peers, std::back_inserter(drains),
                       [](const PeerDrain& drain) { return drain.state == PeerDrain::State::requested; });
  return drains;
}

bool has_missed_drain(const NodeIntent& intent, const std::vector<PeerDrain>& drains, const NodeStatus& peer) {
  const auto drain = std::ranges::find(drains, peer.node.name, &PeerDrain::node_name);
  if (drain == drains.end()) return false;
  const PeerDrain* stored = find_peer_drain(intent, peer.node.name);
  return (stored == nullptr || stored->version < drain->version) && is_requested_for(*drain, peer);
}

void merge_peer_drain(std::vector<PeerDrain>& drains, PeerDrain drain, const std::string& own_name) {
  if (const auto stored = std::ranges::find(drains, drain.node_name, &PeerDrain::node_name); stored != drains.end()) {
    if (stored->version >= drain.version) return;
    drains.erase(stored);
  }
  drains.push_back(std::move(drain));
  const auto has_ended = [&](const PeerDrain& entry) {
    return entry.state != PeerDrain::State::requested && entry.node_name != own_name;
  };
  if (std::ranges::count_if(drains, has_ended) > kMaxEndedPeerDrainCount)
    drains.erase(std::ranges::find_if(drains, has_ended));
}

bool adopt_peer_drains(NodeIntent& intent, const NodeIntent& source, const std::string& own_name, bool is_disk_new) {
  bool has_changed = false;
  for (PeerDrain drain : source.draining_peers) {
    const bool is_own = drain.node_name == own_name;
    const bool is_requested = drain.state == PeerDrain::State::requested;
    if (is_own && is_requested && is_disk_new && drain.node_ids.empty()) drain.node_ids = {NodeId()};
    const PeerDrain* stored = find_peer_drain(intent, drain.node_name);
    if (stored != nullptr ? stored->version >= drain.version : !is_own && !is_requested) continue;
    merge_peer_drain(intent.draining_peers, std::move(drain), own_name);
    has_changed = true;
  }
  return has_changed;
}

}  // namespace fhv
