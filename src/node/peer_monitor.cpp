#include "node/peer_monitor.h"

#include <array>

#include "base/log.h"

namespace fhv {
namespace {

// The timeout is counted in several waits, so that a prober that was itself frozen loses only one of them.
constexpr std::size_t kWaitCount = 7;
constexpr Duration kWaitInterval = 250ms;
constexpr Duration kSyncStallLimit = 3s;
constexpr int kMaxSendCount = 3;

Task<> send_probe(Transport& transport, std::string node_name, Channel channel, Future<Result<ProbeReply>> answer) {
  // A lost connection does not show whether a new one is accepted.
  for (int attempt = 0; attempt < kMaxSendCount; ++attempt) {
    Result<ProbeReply> reply = co_await transport.call(node_name, ProbeRequest{}, {channel, 1min});
    if (reply || !is_outcome_unknown(reply.error().code)) co_return answer.set_value(std::move(reply));
  }
}

}  // namespace

void PeerMonitor::suspect_peer(const Member& peer) {
  if (checks_in_progress_.insert(peer.id).second) scope_.spawn(run_check(peer));
}

Task<> PeerMonitor::run_check(Member peer) {
  co_await defer_until_idle();
  const std::optional<BootId> boot = co_await probe_peer(peer);
  checks_in_progress_.erase(peer.id);
  if (!boot) log_message(LogLevel::debug, "node {} is silent", peer.name);
  on_result_(peer.id, boot);
}

Task<std::optional<BootId>> PeerMonitor::probe_peer(const Member& peer) {
  const Future<Result<ProbeReply>> answer;
  TaskScope probes;
  // On a congested link, one connection can wait out several retransmission timeouts, so the others are tried too.
  constexpr std::array kChannels{Channel::control, Channel::data, Channel::bulk};
  for (std::size_t wait_index = 0; wait_index < kWaitCount && !answer.is_ready(); ++wait_index) {
    if (wait_index < kChannels.size()) probes.spawn(send_probe(transport_, peer.name, kChannels[wait_index], answer));
    co_await answer.wait_for(kWaitInterval);
  }
  if (!answer.is_ready()) {
    // After a partition, new connections work sooner than the old ones' retransmissions.
    transport_.disconnect(peer.name);
    co_return std::nullopt;
  }
  const Result<ProbeReply>& reply = answer.get_value();
  if (!reply || reply->node.id != peer.id) co_return std::nullopt;
  // If this node's log is stalled as well, a failover cannot help.
  const bool is_stalled =
      reply->sync_stall_ms * 1ms > kSyncStallLimit && store_.get_usage().sync_stall < kSyncStallLimit / 3;
  co_return is_stalled ? std::nullopt : std::optional(reply->node.boot);
}

}  // namespace fhv
