#include "node/peer_monitor.h"

#include "base/log.h"

namespace fhv {
namespace {

// The timeout is counted in several waits, so that a prober that was itself frozen loses only one of them.
constexpr int kWaitCount = 6;
constexpr Duration kWaitInterval = 250ms;
constexpr Duration kSyncStallLimit = 3s;

}  // namespace

void PeerMonitor::suspect_peer(const Member& peer) {
  if (checks_in_progress_.insert(peer.id).second) scope_.spawn(run_check(peer));
}

Task<> PeerMonitor::run_check(Member peer) {
  co_await defer_until_idle();
  const std::optional<BootId> boot = co_await probe_peer(peer);
  checks_in_progress_.erase(peer.id);
  if (!boot) log_message(LogLevel::debug, "node {} is silent", peer.name);
  on_verdict_(peer.id, boot);
}

Task<std::optional<BootId>> PeerMonitor::probe_peer(const Member& peer) {
  const auto send_probe = [&] { return transport_.start_request(peer.name, ProbeRequest{}, {.timeout = 1min}); };
  Future<Result<Bytes>> pending = send_probe();
  for (int wait_index = 0; wait_index < kWaitCount; ++wait_index) {
    if (!co_await pending.wait_for(kWaitInterval)) continue;
    const Result<ProbeReply> reply = co_await Transport::decode_reply<ProbeReply>(pending);
    if (!reply && is_outcome_unknown(reply.error().code)) {
      pending = send_probe();  // A lost connection does not show whether a new one is accepted.
      continue;
    }
    if (!reply || reply->node.id != peer.id) co_return std::nullopt;
    // If this node's log is stalled as well, a failover cannot help.
    const bool is_stalled =
        reply->sync_stall_ms * 1ms > kSyncStallLimit && store_.get_usage().sync_stall < kSyncStallLimit / 3;
    co_return is_stalled ? std::nullopt : std::optional(reply->node.boot);
  }
  // After a partition, new connections work sooner than the old ones' retransmissions.
  transport_.disconnect(peer.name);
  co_return std::nullopt;
}

}  // namespace fhv
