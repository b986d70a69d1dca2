#pragma once

#include <algorithm>
#include <set>

#include "node/admission.h"
#include "node/generations/successor_search.h"
#include "node/health/health_meter.h"
#include "node/health/peer_monitor.h"
#include "node/identity/ban_fetcher.h"
#include "node/identity/disk_check.h"
#include "node/identity/keeper.h"
#include "node/metadata.h"
#include "node/node.h"
#include "node/registry/registrar.h"
#include "node/roles/position_signer.h"
#include "replication/fair_share.h"
#include "replication/peer_link.h"
#include "replication/transfer/engine.h"
#include "replication/write_queue.h"

namespace fhv {

// How long a handoff waits for the connections that it opens in advance.
inline constexpr Duration kConnectWaitLimit = 1s;

// What all volumes of a node share.
struct NodeContext {
  NodeOptions options;
  Store& store;
  Transport& transport;
  Member self;
  NodeIntent intent;
  PeerMonitor monitor;
  BanFetcher ban_fetcher;
  TransferEngine transfers;
  Registrar registrar;
  SuccessorSearch successor_search{transport, [this](NodeId node) { return is_banned(node); }};
  Admission admission;
  // For the catch-ups after a restart. It gets no latencies, so it keeps its window
  // (journal/decisions/restart-order.md).
  Admission catch_up_admission{/*max_window=*/8};
  // For the returns of roles, and the calls that measure the round trips before them. It keeps its window too.
  Admission return_admission{/*max_window=*/4};
  std::uint64_t failover_count = 0;
  std::size_t mirror_count = 0;  // Of the instances of MirrorCredit.
  NeighbourTracker neighbours;
  PeerLinks links{transport};
  WriteQueue write_queue;  // For the mutations that other nodes send.
  bool may_lack_records = true;
  Signal intent_changed;
  std::vector<std::function<void(const Configuration&)>> install_observers;  // They must not call the volume.
  std::set<VolumeId> seeded_volumes;                                         // Those that have an incoming move.
  std::vector<Member> known_peers;                                           // As in NodeMetadata, like the next.
  std::vector<std::string> root_key_ids;
  std::vector<std::string> spread_revoked_names;  // Of credentials. FleetState sets them.
  PositionSigner signer;
  Keeper keeper{*this};
  DiskCheck disk_check{*this};
  HealthMeter health{*this};

  // Logs `intent` and the rest of NodeMetadata. It is durable after the next sync of the store.
  void save_intent() {
    save_node_metadata(
        store,
        {.id = self.id, .name = self.name, .intent = intent, .known_peers = known_peers, .root_key_ids = root_key_ids});
    intent_changed.notify_all();
  }
  // Yields the node that answers under `name`, unless another one has its address.
  Task<std::optional<Member>> probe_node(std::string name, Duration timeout) const {
    const Result<ProbeReply> reply = co_await transport.call(name, ProbeRequest{}, {.timeout = timeout});
    co_return reply && reply->node.name == name ? std::optional(reply->node) : std::nullopt;
  }
  bool is_banned(NodeId node) const { return std::ranges::count(intent.banned_nodes, node) > 0; }
  bool is_self_banned() const { return is_banned(self.id); }
  // Fails if either node is banned. A node takes no configuration and no vote from a peer that fails this.
  Status check_peer(const Member& peer) const {
    if (!is_banned(peer.id) && !is_self_banned()) return {};
    return make_error(ErrorCode::permission_denied, "node {} is retired", is_self_banned() ? self.name : peer.name);
  }
  bool is_retired(NodeId node) const { return std::ranges::count(intent.retired_nodes, node) > 0; }
  bool is_excluded(NodeId node) const { return std::ranges::count(intent.excluded_nodes, node) > 0; }
  bool is_cordoned() const {
    return intent.is_cordoned || intent.is_draining || intent.is_in_maintenance || is_self_banned();
  }
  bool refuses_copies() const { return is_cordoned() || is_slow(intent); }
  bool must_evacuate_copies() const { return intent.is_in_maintenance || is_slow(intent); }
  std::uint64_t get_disk_stall_ms() const {
    const Duration probe_stall = options.get_probe_stall ? options.get_probe_stall() : Duration();
    return std::max(store.get_usage().sync_stall, probe_stall) / 1ms;
  }
  bool has_hung_disk() const { return get_disk_stall_ms() >= kHungDiskStallMs; }
  bool has_space_for_copy() const {
    const StoreUsage usage = store.get_usage();
    return usage.free_bytes > std::min(usage.capacity_bytes / 50, kGiB);
  }
  bool can_host_copy() const { return !refuses_copies() && !has_hung_disk() && has_space_for_copy(); }
  void observe_step(std::string_view step) const {
    if (options.step_observer) options.step_observer(step);
  }
};

// Delays that double from `initial` to `limit`, with jitter.
class Backoff {
 public:
  Backoff(Duration initial, Duration limit) : next_(initial), limit_(limit) {}
  Duration draw_delay() { return draw_jitter(std::exchange(next_, std::min(next_ * 2, limit_))); }

 private:
  Duration next_;
  Duration limit_;
};

}  // namespace fhv
