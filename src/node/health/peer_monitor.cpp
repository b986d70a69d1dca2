#include "node/health/peer_monitor.h"

#include "base/log.h"
#include "base/metrics.h"
#include "io/timeouts.h"
#include "node/health/indirect_probe.h"
#include "node/health/rack_neighbours.h"

namespace fhv {
namespace {

constexpr Duration kSharedProbeTimeout = 500ms;
constexpr Duration kSharedProbeLifetime = 500ms;
// Timeouts are counted in ticks, so they stretch while the prober itself is frozen or waits for a CPU. Towards a
// silence that the witness must confirm anyway, one late wake-up counts as several.
constexpr Duration kTickInterval = 50ms;
constexpr int kMaxTicksPerWakeup = 4;
constexpr int kUnresponsiveTickLimit = kSilentPeerTimeout / kTickInterval;
// A probe that is answered sooner costs no echo request. They are sparse at first, since an answer may be on its way.
constexpr int kEchoTickInterval = 4;
constexpr int kDenseEchoTick = 16;
constexpr int kSparseEchoTickInterval = 6;
constexpr int kIndirectProbeTickInterval = 10;
// Bounds the delay by a third node that hears the peer, so that a partition between two copies still ends.
constexpr int kCongestedTickLimit = kCongestedPeerTimeout / kTickInterval;
constexpr int kSlowPeerTickLimit = kSlowPeerTimeout / kTickInterval;
// For a host that has announced its saturation. If it has failed, a client without a retry timeout must get no error.
constexpr Duration kSaturatedPeerTimeout = 3500ms;
static_assert(kLateRequestTimeout + kMaxOwnerReportDelay + kSaturatedPeerTimeout < kMinFailoverTimeout);
constexpr int kSaturatedTickLimit = kSaturatedPeerTimeout / kTickInterval;
// A rack counts as running for this long after an echo from another of its hosts.
constexpr Duration kRackEchoLifetime = (kUnresponsiveTickLimit - kIndirectProbeTickInterval) * kTickInterval;
// For a peer that is still silent since an earlier verdict. It covers a return that no probe has noticed yet.
constexpr int kRepeatedTickLimit = 5;
constexpr Duration kSilenceLifetime = 5min;
constexpr Duration kMinWatchInterval = 50ms, kMaxWatchInterval = 5s;
constexpr CallOptions kWatchCall{.timeout = 3s};
// An overloaded disk stalls for seconds too. A failover adds to its load, and gains nothing while no client waits.
constexpr Duration kIdleSyncStallLimit = 10s;
constexpr int kProbeTimesPerSync = 20;
constexpr int kMaxSendCount = 4;
constexpr std::size_t kPaddingSize = 9216;  // The largest common jumbo frame.
constexpr Duration kPaddedTickInterval = 1s;
constexpr int kPaddedTickLimit = 60, kLostTickLimit = 30, kPaddedBulkProbeTick = 5;
constexpr Duration kPaddedAnswerLifetime = 5s;
// Between the padded probes to all peers. Overload makes clients report every owner, and each probe costs 18 KiB.
constexpr Duration kPaddedProbeInterval = 250ms;

int get_silent_tick_limit(IndirectProbe::Finding finding) {
  // Without the witness no failover could succeed, so sealing would gain nothing.
  if (finding == IndirectProbe::Finding::unanswered) return kSlowPeerTickLimit;
  return finding == IndirectProbe::Finding::congested ? kCongestedTickLimit : kUnresponsiveTickLimit;
}

Task<> run_indirect_probe(Transport& transport, std::string peer_name, std::string third_name, IndirectProbe& latest) {
  const IndirectProbe probe = co_await probe_indirectly(transport, std::move(peer_name), std::move(third_name));
  if (probe.finding != IndirectProbe::Finding::unanswered) latest = probe;
}

// Keeps `running_until` in the future while another host in the rack of `node_name` answers, or if there is none.
Task<> watch_rack(Transport& transport, std::string node_name, Instant& running_until) {
  const std::vector<std::string> neighbour_names = choose_rack_neighbours(transport, node_name, draw_random());
  if (neighbour_names.empty()) running_until = Instant::max();
  for (Future<Done> echo; !neighbour_names.empty();) {
    for (const std::string& name : neighbour_names) transport.send_echo_request(name, echo);
    const Instant next_send_time = get_time() + kEchoTickInterval * kTickInterval;
    if (!co_await echo.wait_until(next_send_time)) continue;
    running_until = get_time() + kRackEchoLifetime;
    echo = {};
    co_await sleep_until(next_send_time);
  }
}

std::string describe_failure(const Future<Result<ProbeReply>>& answer) {
  if (!answer.is_ready()) return "it does not answer";
  const Result<ProbeReply>& reply = answer.get_value();
  if (!reply) return reply.error().message;
  return fmt::format("node {:016x} answers, and its log has stalled for {} ms", reply->node.id.value,
                     reply->sync_stall_ms);
}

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

void PeerMonitor::suspect_peer(const Member& peer, const Member& witness, bool has_waiting_client) {
  Check& check = start_check(peer, witness);
  check.is_anticipated = false;
  check.has_waiting_client |= has_waiting_client;
}

Task<bool> PeerMonitor::anticipate_verdict(Member peer, Member witness) {
  if (!is_silent(peer.id)) {
    const Future<Done> ended = start_check(peer, witness).ended;
    co_await ended.wait_until(Instant::max());
  }
  co_return is_silent(peer.id);
}

void PeerMonitor::record_saturation(NodeId peer) {
  if (saturation_ends_.insert_or_assign(peer, get_time() + kSaturationLifetime).second)
    std::erase_if(saturation_ends_, [](const auto& entry) { return entry.second <= get_time(); });
}

bool PeerMonitor::is_saturated(NodeId peer) const {
  const auto entry = saturation_ends_.find(peer);
  return entry != saturation_ends_.end() && get_time() < entry->second;
}

PeerMonitor::Check& PeerMonitor::start_check(const Member& peer, const Member& witness) {
  const auto [entry, is_new] = checks_.try_emplace(peer.id);
  Check& check = entry->second;
  if (std::ranges::count(check.witness_names, witness.name) == 0) check.witness_names.push_back(witness.name);
  if (is_new) scope_.spawn(run_check(peer, check));
  return check;
}

Task<> PeerMonitor::remember_silence(Member peer) {
  co_await wait_for_answer(peer, get_time() + kSilenceLifetime);
  silent_peers_.erase(peer.id);
}

Task<> PeerMonitor::run_check(Member peer, const Check& check) {
  co_await defer_until_idle();
  const Instant start_time = get_time();
  Future<Result<ProbeReply>> answer;
  for (int attempt = 0; attempt < kMaxSendCount; ++attempt) {
    answer = {};
    co_await wait_for_probe(peer, check, answer);
    if (!answer.is_ready() || answer.get_value()) break;
    // A host refuses connections at once. Slower failures can be handshakes that an overloaded peer has given up.
    if (get_time() < start_time + kTickInterval || !co_await is_echo_answered(transport_, peer.name)) break;
  }
  std::optional<BootId> boot;
  if (answer.is_ready()) {
    // A sync needs several turns of the peer's threads, so on a peer that waits for a CPU it takes longer than a probe.
    const Duration overload_allowance = kProbeTimesPerSync * (get_time() - start_time);
    const Duration stall_limit = check.has_waiting_client ? kSyncStallLimit : kIdleSyncStallLimit;
    boot = evaluate_reply(peer, answer.get_value(), stall_limit + overload_allowance);
  } else {
    // After a partition, new connections work sooner than the old ones' retransmissions.
    transport_.disconnect(peer.name);
  }
  const bool is_silent = !answer.is_ready(), is_anticipated = check.is_anticipated;
  check.ended.set_value({});
  checks_.erase(peer.id);
  if (!is_silent) silent_peers_.erase(peer.id);
  if (is_silent && silent_peers_.insert(peer.id).second) scope_.spawn(remember_silence(peer));
  ++get_metric(MetricType::counter, "fhv_peer_verdicts_total", "Completed checks of a suspected peer.",
               format_metric_label("verdict", boot ? "responsive" : "unresponsive"));
  if (boot) {
    unresponsive_peers_.erase(peer.id);
  } else if (unresponsive_peers_.insert(peer.id).second) {
    log_message(LogLevel::info, "node {} is unresponsive after {} ms: {}", peer.name, (get_time() - start_time) / 1ms,
                describe_failure(answer));
  }
  if (!is_anticipated) on_result_({peer, boot, is_silent});
}

Task<std::optional<BootId>> PeerMonitor::wait_for_answer(Member peer, Instant deadline) {
  const auto [entry, is_new] = watches_.try_emplace(peer.id, std::make_shared<Watch>());
  const std::shared_ptr<Watch> watch = entry->second;
  if (is_new) scope_.spawn(run_watch(std::move(peer), entry->second));
  if (!co_await watch->boot.wait_until(deadline)) co_return std::nullopt;
  co_return watch->boot.get_value();
}

Task<> PeerMonitor::run_watch(Member peer, const std::shared_ptr<Watch>& watch) {
  for (Duration interval = kMinWatchInterval;; interval = std::min(2 * interval, kMaxWatchInterval)) {
    co_await sleep_for(draw_jitter(interval));
    if (watch.use_count() == 1 || is_banned_(peer.id)) break;
    const Result<ProbeReply> reply = co_await transport_.call(peer.name, ProbeRequest{}, kWatchCall);
    if (reply || !is_connection_failure(reply.error().code)) {
      watch->boot.set_value(evaluate_reply(peer, reply, kSyncStallLimit));
      break;
    }
  }
  watch->boot.set_value(std::nullopt);
  watches_.erase(peer.id);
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
Future<Result<ProbeReply>> PeerMonitor::share_probe(const std::string& node_name) {
  const auto [entry, is_new] = shared_probes_.try_emplace(node_name);
  if (is_new) scope_.spawn(run_shared_probe(node_name, entry->second));
  return entry->second;
}

Task<> PeerMonitor::run_shared_probe(std::string node_name, Future<Result<ProbeReply>> answer) {
  answer.set_value(co_await transport_.call(node_name, ProbeRequest{}, {.timeout = kSharedProbeTimeout}));
  co_await sleep_for(kSharedProbeLifetime);
  shared_probes_.erase(node_name);
}

Task<> PeerMonitor::run_padded_probe(std::string node_name, Future<Result<ProbeReply>> answer) {
  const Instant start_time = std::max(get_time(), next_padded_probe_time_);
  next_padded_probe_time_ = start_time + kPaddedProbeInterval;
  co_await sleep_until(start_time);
  TaskScope data_probe, bulk_probe, small_probe;
  // A tick counts only if a small probe was answered in it. Otherwise the peer, this node or the path is overloaded.
  int lost_tick_count = 0;
  for (int tick_count = 0; tick_count < kPaddedTickLimit && lost_tick_count < kLostTickLimit; ++tick_count) {
    if (data_probe.is_empty()) data_probe.spawn(send_probe(transport_, node_name, Channel::data, answer, kPaddingSize));
    if (bulk_probe.is_empty() && lost_tick_count >= kPaddedBulkProbeTick)
      bulk_probe.spawn(send_probe(transport_, node_name, Channel::bulk, answer, kPaddingSize));
    const Future<Result<ProbeReply>> small_answer;
    if (small_probe.is_empty()) small_probe.spawn(send_probe(transport_, node_name, Channel::control, small_answer));
    if (co_await answer.wait_for(kPaddedTickInterval)) break;
    lost_tick_count += small_answer.is_ready() ? 1 : 0;
  }
  if (!answer.is_ready()) {
    answer.set_value(make_error(lost_tick_count == kLostTickLimit ? ErrorCode::timeout : ErrorCode::unknown,
                                "node {} answers no probe of {} bytes", node_name, kPaddingSize));
  }
  // A timeout is reused too, since the stall that it explains can have ended the generation that asked.
  co_await sleep_for(kPaddedAnswerLifetime);
  padded_probes_.erase(node_name);
}

// Only the probe's reply names the peer's boot and the state of its log. An echo merely restarts the timeout.
Task<> PeerMonitor::wait_for_probe(const Member& peer, const Check& check, Future<Result<ProbeReply>> answer) {
  IndirectProbe indirect;
  std::map<std::string, TaskScope> indirect_probes;  // By the third node.
  Instant rack_running_until = Instant::min();
  TaskScope probe, fallback_probes, rack_watch;
  probe.spawn(send_probe(transport_, peer.name, Channel::control, answer));
  Future<Done> echo;
  int min_tick_limit = 0;
  int silent_tick_count = 0;
  Instant tick_time = get_time();
  std::size_t indirect_probe_count = 0;
  for (int tick_count = 0; tick_count < kSlowPeerTickLimit; ++tick_count) {
    if (co_await answer.wait_until(tick_time + kTickInterval)) break;
    const auto elapsed_tick_count = (get_time() - tick_time) / kTickInterval;
    tick_time += elapsed_tick_count * kTickInterval;
    if (echo.is_ready()) {
      echo = {};
      silent_peers_.erase(peer.id);
      // A peer that runs and has not answered the probe for this long is saturated, so its echoes have gaps too.
      if (tick_count >= kUnresponsiveTickLimit) min_tick_limit = kCongestedTickLimit;
      // An overload can use up the attempts of a probe, and end before the check does.
      if (probe.is_empty()) probe.spawn(send_probe(transport_, peer.name, Channel::control, answer));
      silent_tick_count = 0;
      indirect_probes.clear();
      indirect = {};
      rack_watch.cancel();
    }
    const bool is_repeated = silent_peers_.contains(peer.id);
    const int tick_limit = is_repeated ? kRepeatedTickLimit : get_silent_tick_limit(indirect.finding);
    const int previous_count = silent_tick_count;
    const bool may_skip_ticks = silent_tick_count < kUnresponsiveTickLimit;
    silent_tick_count += may_skip_ticks ? std::clamp(static_cast<int>(elapsed_tick_count), 1, kMaxTicksPerWakeup) : 1;
    if (is_saturated(peer.id) && silent_tick_count >= kIndirectProbeTickInterval && rack_watch.is_empty())
      rack_watch.spawn(watch_rack(transport_, peer.name, rack_running_until));
    // If the witness hears the peer, the saturation of either host explains the silence.
    const bool is_explained = indirect.is_peer_heard() ? is_saturated(peer.id) || get_time() < own_saturation_end_
                                                       : is_saturated(peer.id) && get_time() < rack_running_until;
    const int saturated_tick_limit = is_explained && !is_repeated ? kSaturatedTickLimit : 0;
    if (silent_tick_count >= std::max({tick_limit, min_tick_limit, saturated_tick_limit})) break;
    const auto is_due = [&](int interval) { return silent_tick_count / interval > previous_count / interval; };
    const bool is_dense = silent_tick_count > kDenseEchoTick && silent_tick_count < kUnresponsiveTickLimit;
    // All peers of a saturated node check it at once, and their requests would overflow its socket.
    const bool is_sparse = is_saturated(peer.id) && !is_repeated;
    if (is_sparse ? is_due(kSparseEchoTickInterval) : is_repeated || is_dense || is_due(kEchoTickInterval))
      transport_.send_echo_request(peer.name, echo);
    if (tick_limit > kUnresponsiveTickLimit && is_due(kIndirectProbeTickInterval)) {
      const std::string& third_name = check.witness_names[indirect_probe_count++ % check.witness_names.size()];
      if (TaskScope& scope = indirect_probes[third_name]; scope.is_empty())
        scope.spawn(run_indirect_probe(transport_, peer.name, third_name, indirect));
    }
    // Without echoes, a connection that waits for a retransmission must not be the only path.
    if (indirect.is_udp_blocked && fallback_probes.is_empty()) {
      for (const Channel channel : {Channel::data, Channel::bulk})
        fallback_probes.spawn(send_probe(transport_, peer.name, channel, answer));
    }
  }
}

std::optional<BootId> PeerMonitor::evaluate_reply(const Member& peer, const Result<ProbeReply>& reply,
                                                  Duration stall_limit) const {
  if (!reply || reply->node.id != peer.id) return std::nullopt;
  // If this node's log is stalled as well, a failover cannot help.
  const bool is_stalled =
      reply->sync_stall_ms * 1ms > stall_limit && store_.get_usage().sync_stall < kSyncStallLimit / 3;
  return is_stalled ? std::nullopt : std::optional(reply->node.boot);
}

}  // namespace fhv
