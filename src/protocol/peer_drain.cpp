#include "protocol/peer_drain.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "base/codec.h"

namespace fhv {
namespace {

constexpr std::ptrdiff_t kMaxEndedPeerDrainCount = 64;  // They are part of every status.

}  // namespace

bool is_later(const PeerDrain& drain, const PeerDrain& other) {
  return std::tie(drain.version, drain.state, drain.keeper_epoch.number) >
         std::tie(other.version, other.state, other.keeper_epoch.number);
}

PeerDrain make_confirmed_drain(const Member& node, const NodeIntent& intent, std::uint64_t version) {
  return {.node_name = node.name,
          .version = version,
          .state = PeerDrain::State::confirmed,
          .node_ids = {node.id},
          .keeps_racks_apart = intent.keeps_racks_apart,
          .keeper_epoch = {node.id, intent.keeper_epoch}};
}

std::uint64_t compute_drain_digest(const PeerDrain& drain) {
  const Bytes ordered_fields =
      encode(PeerDrain{drain.node_name, drain.version, drain.state, {}, {}, false, {{}, drain.keeper_epoch.number}});
  return XXH64(ordered_fields.data(), ordered_fields.size(), 0);
}

bool is_latest_open(const PeerDrain* drain, const PeerDrain* own_drain) {
  if (drain == nullptr || (own_drain != nullptr && is_later(*own_drain, *drain))) drain = own_drain;
  return drain != nullptr && is_open(*drain);
}

const PeerDrain* find_peer_drain(const NodeIntent& intent, const std::string& node_name) {
  const auto drain = std::ranges::find(intent.draining_peers, node_name, &PeerDrain::node_name);
  return drain == intent.draining_peers.end() ? nullptr : &*drain;
}

bool is_requested_for(const PeerDrain& drain, const NodeStatus& status) {
  return is_latest_open(&drain, find_peer_drain(status.intent, drain.node_name));
}

bool has_new_disk(const PeerDrain& drain, const NodeStatus& status) {
  const PeerDrain* own_drain = find_peer_drain(status.intent, drain.node_name);
  const PeerDrain& latest = own_drain != nullptr && own_drain->version >= drain.version ? *own_drain : drain;
  return !latest.node_ids.empty() && std::ranges::count(latest.node_ids, status.node.id) == 0;
}

bool is_peer_drained(const NodeIntent& intent, const Member& peer, const PeerDrain* own_drain) {
  return is_latest_open(find_peer_drain(intent, peer.name), own_drain);
}

std::vector<PeerDrain> list_requested_drains(const NodeIntent& intent) {
  std::vector<PeerDrain> drains;
  std::ranges::copy_if(intent.draining_peers, std::back_inserter(drains),
                       [](const PeerDrain& drain) { return drain.state == PeerDrain::State::requested; });
  return drains;
}

bool merge_peer_drain(std::vector<PeerDrain>& drains, const PeerDrain& drain, const std::string& own_name) {
  const auto is_evictable = [&](const PeerDrain& entry) {
    return entry.state != PeerDrain::State::requested && entry.node_name != own_name;
  };
  if (const auto stored = std::ranges::find(drains, drain.node_name, &PeerDrain::node_name); stored != drains.end()) {
    if (!is_later(drain, *stored)) return false;
    drains.erase(stored);
  } else if (is_evictable(drain)) {
    return false;
  }
  drains.push_back(drain);
  if (std::ranges::count_if(drains, is_evictable) > kMaxEndedPeerDrainCount)
    drains.erase(std::ranges::find_if(drains, is_evictable));
  return true;
}

}  // namespace fhv
