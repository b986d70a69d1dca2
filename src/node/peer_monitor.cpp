#include "node/peer_monitor.h"

#include "base/log.h"

namespace fhv {
namespace {

// The timeout is counted in ticks, so that a prober that was itself frozen loses only one of them.
constexpr Duration kTickInterval = 50ms;
constexpr int kUnresponsiveTickLimit = 35;
// A probe that is answered sooner costs no echo request. They are sparse at first, since an answer may be on its way.
constexpr int kEchoTickInterval = 4;
constexpr int kDenseEchoTick = 16;
// Where UDP is blocked, a connection that waits for a retransmission must not be the only path.
constexpr int kDataProbeTick = 12, kBulkProbeTick = 16;
constexpr Duration kSyncStallLimit = 3s;
// An overloaded disk stalls for seconds too. A failover adds to its load, and gains nothing while no client waits.
constexpr Duration kIdleSyncStallLimit = 10s;
constexpr int kMaxSendCount = 4;
constexpr std::size_t kPaddingSize = 9216;  // The largest common jumbo frame.
constexpr Duration kPaddedTickInterval = 1s;
constexpr int kPaddedTickLimit = 30, kPaddedBulkProbeTick = 5;
constexpr Duration kPaddedAnswerLifetime = 5s;

Task<> send_probe(Transport& transport, std::string node_name, Channel channel, Future<Result<ProbeReply>> answer,
                  std::size_t padding_size = 0) {
  const ProbeRequest request{.padding = std::string(padding_size, '\0')};
  // A reset during the handshake fails like a refused connection, but only once.
  bool was_refused = false;
  for (int attempt = 0; attempt < kMaxSendCount; ++attempt) {
    const Instant send_time = get_time();
    Result<ProbeReply> reply = co_await transport.call(node_name, request, {channel, 1min});
    if (reply || (!is_transient_failure(reply.error(), get_time() - send_time) && std::exchange(was_refused, true))) {
      co_return answer.set_value(std::move(reply));
    }
  }
}

}  // namespace

bool is_transient_failure(const Error& error, Duration call_duration) {
  return is_outcome_unknown(error.code) ||
         (error.code == ErrorCode::unreachable && call_duration > kUnresponsiveTickLimit * kTickInterval);
}

void PeerMonitor::suspect_peer(const Member& peer, bool has_waiting_client) {
  const auto [entry, is_new] = sync_stall_limits_.try_emplace(peer.id, kIdleSyncStallLimit);
  if (has_waiting_client) entry->second = kSyncStallLimit;
  if (is_new) scope_.spawn(run_check(peer));
}

Task<> PeerMonitor::run_check(Member peer) {
  co_await defer_until_idle();
  const std::optional<BootId> boot = co_await probe_peer(peer);
  sync_stall_limits_.erase(peer.id);
  if (!boot) log_message(LogLevel::debug, "node {} is unresponsive", peer.name);
  on_result_(peer.id, boot);
}

Task<Result<ProbeReply>> PeerMonitor::probe_with_padding(std::string node_name) {
  const auto [entry, is_new] = padded_probes_.try_emplace(node_name);
  const Future<Result<ProbeReply>> answer = entry->second;
  if (is_new) scope_.spawn(run_padded_probe(std::move(node_name), answer));
  co_await answer.wait_until(Instant::max());
  co_return answer.get_value();
}

// A dropped packet blocks its connection, so Channel::control, which carries the ballots, is not used. Channel::bulk
// bypasses a backlog of mutations.
Task<> PeerMonitor::run_padded_probe(std::string node_name, Future<Result<ProbeReply>> answer) {
  TaskScope data_probe, bulk_probe;
  for (int tick_count = 0; tick_count < kPaddedTickLimit && !answer.is_ready(); ++tick_count) {
    if (data_probe.is_empty()) data_probe.spawn(send_probe(transport_, node_name, Channel::data, answer, kPaddingSize));
    if (bulk_probe.is_empty() && tick_count >= kPaddedBulkProbeTick)
      bulk_probe.spawn(send_probe(transport_, node_name, Channel::bulk, answer, kPaddingSize));
    co_await answer.wait_for(kPaddedTickInterval);
  }
  if (answer.is_ready()) {
    co_await sleep_for(kPaddedAnswerLifetime);
  } else {
    answer.set_value(make_error(ErrorCode::timeout, "node {} answers no probe of {} bytes", node_name, kPaddingSize));
  }
  padded_probes_.erase(node_name);
}

// Only the probe's reply names the peer's boot and the state of its log. An echo merely restarts the timeout.
Task<> PeerMonitor::wait_for_probe(const Member& peer, Future<Result<ProbeReply>> answer) {
  TaskScope probes;
  probes.spawn(send_probe(transport_, peer.name, Channel::control, answer));
  Future<Done> echo;
  int unresponsive_tick_count = 0;
  for (int tick_count = 0; tick_count < kSlowPeerTimeout / kTickInterval; ++tick_count) {
    if (co_await answer.wait_for(kTickInterval)) break;
    if (echo.is_ready()) {
      echo = {};
      unresponsive_tick_count = 0;
    }
    if (++unresponsive_tick_count == kUnresponsiveTickLimit) break;
    if (unresponsive_tick_count % kEchoTickInterval == 0 || unresponsive_tick_count > kDenseEchoTick) {
      transport_.send_echo_request(peer.name, echo);
    }
    if (unresponsive_tick_count == kDataProbeTick || unresponsive_tick_count == kBulkProbeTick) {
      const Channel channel = unresponsive_tick_count == kDataProbeTick ? Channel::data : Channel::bulk;
      probes.spawn(send_probe(transport_, peer.name, channel, answer));
    }
  }
}

Task<std::optional<BootId>> PeerMonitor::probe_peer(const Member& peer) {
  const Future<Result<ProbeReply>> answer;
  co_await wait_for_probe(peer, answer);
  if (!answer.is_ready()) {
    // After a partition, new connections work sooner than the old ones' retransmissions.
    transport_.disconnect(peer.name);
    co_return std::nullopt;
  }
  const Result<ProbeReply>& reply = answer.get_value();
  if (!reply || reply->node.id != peer.id) co_return std::nullopt;
  // If this node's log is stalled as well, a failover cannot help.
  const bool is_stalled = reply->sync_stall_ms * 1ms > sync_stall_limits_.at(peer.id) &&
                          store_.get_usage().sync_stall < kSyncStallLimit / 3;
  co_return is_stalled ? std::nullopt : std::optional(reply->node.boot);
}

}  // namespace fhv
