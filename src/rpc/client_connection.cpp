#include "rpc/client_connection.h"

#include <atomic>

#include "base/log.h"
#include "io/background.h"
#include "io/saturation_meter.h"
#include "rpc/handshake_refusal.h"
#include "rpc/path_check.h"
#include "rpc/query_limiter.h"
#include "rpc/query_timeout.h"

namespace fhv {
namespace {

// How long calls wait for each step of the set-up. The step itself continues, since repeating it on an overloaded host
// would discard the work that waits in that host's queues (journal/decisions/slow-handshakes.md).
constexpr Duration kConnectTimeout = 4s;
static_assert(kConnectTimeout <= CongestionGate::kClosingRoundTrip);
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kMaxConnectDuration = 20s;
// A quicker handshake shows a path on which a connection is cheap to replace.
constexpr Duration kSlowHandshakeDuration = 1s;
constexpr Duration kMinIdleTimeout = 5s;
constexpr Duration kMaxIdleTimeout = 2min;
constexpr Duration kFirstConnectRetryDelay = 100ms;
// The kernel resends a SYN after a second. An attempt that runs beside the first ends before that.
constexpr Duration kSingleSynTimeout = 950ms;
// Of the whole process. More slow attempts than this indicate congestion, which further SYNs would sustain.
constexpr int kMaxExtraAttemptCount = 64;
// Of the whole process, for attempts that follow a timeout or outlast kConnectTimeout. The more nodes are unreachable,
// the less often each is tried.
constexpr int kMaxRepeatedAttemptCount = 256;
// Of the whole process, for the attempts that run beside those.
constexpr int kMaxSingleSynAttemptCount = 80;
// The same while the host is saturated. Its processes share one queue, in which their attempts would time out again.
constexpr int kMaxSaturatedAttemptCount = 16;
constexpr Duration kRepeatedAttemptPollInterval = 200ms;
// Each expiry scans all pending calls, so expiries that are closer together than this share one scan.
constexpr Duration kTimeoutResolution = 1ms;
constexpr Duration kPathCheckDelay = 1s;
constexpr Duration kPathCheckResolution = 500ms;  // The checks of all connections share one wake-up per this period.
constexpr std::size_t kMaxBacklogSize = 512 * kMiB;
constexpr const char* kTimeoutMessage = "the connection attempt timed out";

// Callers that ask many nodes treat a refusing node as an unresponsive one, so the cause would otherwise be lost.
void log_handshake_refusal(const Error& error) {
  thread_local Instant next_log_time;
  if (get_time() < next_log_time) return;
  next_log_time = get_time() + 10s;
  log_message(LogLevel::warning, "{}", error.message);
}

using ConnectResult = Future<Result<std::unique_ptr<Stream>>>;

Task<> run_connect_attempt(std::string address, ConnectResult first_result) {
  static Metric& attempt_count =
      get_metric(MetricType::counter, "fhv_rpc_connection_attempts_total", "Outgoing connections that were attempted");
  ++attempt_count;
  first_result.set_value(co_await connect_stream(std::move(address)));
}

// One connection's share of the process's `kLimit` attempts, which it holds until its destruction.
template <int kLimit>
class AttemptQuota {
 public:
  AttemptQuota() = default;
  AttemptQuota(const AttemptQuota&) = delete;
  AttemptQuota& operator=(const AttemptQuota&) = delete;
  ~AttemptQuota() { process_count_ -= own_count_; }

  static bool is_exhausted() {
    return process_count_ >= kLimit || (process_count_ >= kMaxSaturatedAttemptCount && is_host_saturated());
  }

  bool try_acquire() {
    if (is_exhausted()) return false;
    ++process_count_;
    ++own_count_;
    return true;
  }

 private:
  static inline std::atomic<int> process_count_ = 0;
  int own_count_ = 0;
};

// The durations of this thread's last two successful connects. One slow peer lengthens only one of them.
thread_local std::array<Duration, 2> recent_connect_durations{};

// The kernel resends a lost SYN only after a second, so further attempts run beside a slow one until then. If all
// connects are slow, the cause is a queue, and they start later or not at all.
Task<> run_early_attempts(std::string address, ConnectResult first_result) {
  const Instant end_time = get_time() + kSingleSynTimeout;
  AttemptQuota<kMaxExtraAttemptCount> quota;
  TaskScope attempts;
  for (Duration delay = std::max(kFirstConnectRetryDelay, 2 * std::ranges::min(recent_connect_durations));
       get_time() + delay < end_time; delay *= 2) {
    co_await sleep_for(delay);
    co_await defer_until_idle();  // In a busy process, the attempt may have completed in the same pass as the timer.
    if (!first_result.is_ready() && quota.try_acquire()) attempts.spawn(run_connect_attempt(address, first_result));
  }
  co_await sleep_until(end_time);
  co_await defer_until_idle();
}

// Replaces the kernel's growing pauses between the SYNs of a long attempt, so that the end of a partition shows soon.
Task<> run_late_attempts(std::string address, ConnectResult first_result, std::function<bool()> is_needed) {
  while (true) {
    co_await sleep_for(draw_jitter(kMaxReconnectDelay));
    AttemptQuota<kMaxSingleSynAttemptCount> quota;
    TaskScope attempt;
    if (!is_needed() || !quota.try_acquire()) continue;
    attempt.spawn(run_connect_attempt(address, first_result));
    co_await sleep_for(kSingleSynTimeout);
    co_await defer_until_idle();
  }
}

}  // namespace

void ClientConnection::PendingCall::set_error(Error error) const {
  ++metrics->failure_count;
  result.set_value(std::unexpected(std::move(error)));
}

ClientConnection::ClientConnection(std::string node_name, Channel channel, NodeDirectory::Lookup lookup,
                                   const ClusterFiles& files, CongestionGate& gate, const ClientConnection* predecessor)
    : node_{.name = std::move(node_name)},
      channel_(channel),
      lookup_(std::move(lookup)),
      files_(files),
      gate_(gate),
      first_use_time_(get_time()) {
  if (predecessor != nullptr && first_use_time_ < predecessor->last_use_time_ + kMaxIdleTimeout) {
    first_use_time_ = predecessor->first_use_time_;
  }
  if (predecessor != nullptr) backoff_ = predecessor->backoff_;
}

ClientConnection::~ClientConnection() { close_connection("the transport was closed"); }

const Future<Done>& ClientConnection::start_use(Instant now) {
  last_use_time_ = now;
  if (!std::exchange(is_started_, true)) scope_.spawn(run_connection());
  return setup_ended_;
}

Future<Result<Bytes>> ClientConnection::start_call(std::uint16_t method, ByteChain body, Instant now,
                                                   CallOptions options) {
  const Duration timeout = options.timeout;
  Future<Result<Bytes>> result;
  if (link_ != nullptr && link_->get_backlog_size() > kMaxBacklogSize) {
    result.set_value(
        make_error(ErrorCode::busy, "more than {} bytes wait to be sent to node {}", kMaxBacklogSize, node_.name));
    return result;
  }
  const std::uint64_t call_id = options.is_query ? add_query_timeout(++last_call_id_, timeout) : ++last_call_id_;
  const Instant deadline = timeout < Instant::max() - now ? now + timeout : Instant::max();
  const CallMetrics& metrics = get_call_metrics(CallSide::client, method);
  ++metrics.call_count;
  metrics.request_bytes += static_cast<std::int64_t>(get_total_size(body));
  pending_.emplace(call_id, PendingCall{result, deadline, &metrics, options.is_query});
  if (deadline < timer_.get_deadline()) timer_.set_deadline(deadline);
  report_frame(options.channel, MessageEvent::request_sent);
  ByteChain frame = make_frame(
      {.kind = FrameKind::request, .channel = options.channel, .method = method, .call_id = call_id}, std::move(body));
  if (link_ != nullptr) {
    send_frame(std::move(frame));
    if (path_check_time_ == Instant::max()) schedule_path_check(now);
  } else {
    unsent_.push_back({call_id, std::move(frame)});
  }
  std::ignore = start_use(now);
  return result;
}

void ClientConnection::send_wakeup(Instant now) {
  if (link_ != nullptr && link_->get_backlog_size() == 0)
    send_frame(make_frame({.kind = FrameKind::request, .channel = channel_, .method = kWakeupMethod}, {}));
  std::ignore = start_use(now);
}

void ClientConnection::close_connection(const std::string& reason) {
  scope_.cancel();
  end_connection({ErrorCode::timeout, reason});
}

void ClientConnection::disconnect() {
  const Error cause{ErrorCode::timeout, "disconnected by the caller"};
  if (is_closed_ || get_time() >= progress_deadline_) return close_connection(cause.message);
  fail_calls(cause);
}

Task<> ClientConnection::run_connection() { end_connection(co_await exchange_frames()); }

Task<Result<std::unique_ptr<Stream>>> ClientConnection::connect_socket() {
  const bool follows_timeout = backoff_.follows_timeout();
  AttemptQuota<kMaxRepeatedAttemptCount> quota;
  while (follows_timeout && !quota.try_acquire()) co_await sleep_for(draw_jitter(kRepeatedAttemptPollInterval));
  const Instant start_time = get_time();
  progress_deadline_ = start_time + kMaxConnectDuration;
  const ConnectResult first_result;
  TaskScope attempts;
  attempts.spawn(run_connect_attempt(node_.address, first_result));
  if (!follows_timeout) attempts.spawn(run_early_attempts(node_.address, first_result));
  if (!co_await first_result.wait_for(kConnectTimeout)) co_await defer_until_idle();
  if (!first_result.is_ready()) {
    // Repeated attempts to hosts that show no sign of life must not keep those to others waiting.
    const bool continues =
        follows_timeout ? !decltype(quota)::is_exhausted() || gate_.is_congested(node_.address) : quota.try_acquire();
    if (!continues) co_return make_error(ErrorCode::timeout, "{}", kTimeoutMessage);
    if (!follows_timeout) attempts.spawn(gate_.watch_attempt(node_.address));
    attempts.spawn(run_late_attempts(node_.address, first_result, [this] {
      return !gate_.is_congested(node_.address) && (!pending_.empty() || get_time() < last_use_time_ + kMinIdleTimeout);
    }));
  }
  Result<std::unique_ptr<Stream>> socket = co_await first_result;
  if (socket) recent_connect_durations = {recent_connect_durations[1], get_time() - start_time};
  co_return socket;
}

Task<Error> ClientConnection::exchange_frames() {
  const Instant attempt_time = std::max(get_time(), backoff_.get_next_attempt_time());
  setup_deadline_ = attempt_time + kConnectTimeout;
  timer_.set_deadline(std::min(timer_.get_deadline(), setup_deadline_));
  co_await lookup_.wait_until(Instant::max());
  if (!lookup_.get_value())
    co_return Error{ErrorCode::unreachable, fmt::format("'{}' is not listed in {}", node_.name, kInventoryFileName)};
  node_ = *lookup_.get_value();
  if (get_time() < attempt_time) co_await sleep_until(attempt_time);
  attempt_time_ = get_time();
  co_await gate_.wait_for_path(node_.address);
  setup_deadline_ = get_time() + kConnectTimeout;
  TaskScope attempt_watch;
  if (backoff_.follows_timeout()) attempt_watch.spawn(gate_.watch_attempt(node_.address));
  Result<std::unique_ptr<Stream>> socket = co_await connect_socket();
  if (!socket) co_return socket.error();
  set_tcp_timeouts(**socket, CallSide::client);

  is_connected_ = true;
  const Instant hello_time = get_time();
  setup_deadline_ = hello_time + kHandshakeTimeout;
  progress_deadline_ = hello_time + kAuthenticationTimeout;
  const std::shared_ptr<const Credential> credential = files_.get_credential();
  Result<Session> session = co_await start_client_session(
      **socket, *credential, files_.requires_encryption(is_peer_local(**socket)), files_.get_min_node_level());
  if (!session) co_return session.error();
  attempt_watch.cancel();
  gate_.record_success(node_.address);
  setup_deadline_ = Instant::max();
  const Duration round_trip = get_time() - hello_time;
  progress_deadline_ = round_trip < kSlowHandshakeDuration ? Instant::min() : get_time() + 2 * round_trip;
  last_use_time_ = get_time();
  attempt_time_.reset();
  backoff_.record_success();

  TaskScope path_checks;
  const bool needs_thread = channel_ == Channel::bulk && !has_low_priority();
  // A socket that belongs to another thread cannot be checked.
  if (!needs_thread) path_checks.spawn(run_path_checks(**socket));

  const ReadPattern pattern = channel_ == Channel::bulk ? ReadPattern::large_messages : ReadPattern::small_messages;
  const std::unique_ptr<FrameLink> link = needs_thread
                                              ? create_bulk_link(std::move(*socket), *session)
                                              : std::make_unique<DirectLink>(session->get_stream(), nullptr, pattern);
  if (!link) co_return Error{ErrorCode::unreachable, "the process has no descriptors for a bulk connection"};
  session_ = &*session;
  link_ = link.get();
  setup_ended_.set_value({});
  send_frame({});  // Authenticates even if every call has expired.
  for (UnsentCall& call : std::exchange(unsent_, {})) send_frame(std::move(call.frame));
  while (true) {
    const Result<Frame> response = co_await link->receive_frame();
    if (!response) co_return response.error();
    complete_call(*response);
  }
}

Task<> ClientConnection::run_path_checks(Stream& socket) {
  for (bool is_dropped = false; !is_dropped; is_dropped = co_await is_connection_dropped(socket, node_.address))
    co_await path_check_due_.wait();
  log_message(LogLevel::info, "replacing a connection to node {}, whose packets the network drops", node_.name);
  socket.shut_down();
}

void ClientConnection::schedule_path_check(Instant now) {
  path_check_time_ = now - now.time_since_epoch() % kPathCheckResolution + kPathCheckResolution + kPathCheckDelay;
  if (path_check_time_ < timer_.get_deadline()) timer_.set_deadline(path_check_time_);
}

void ClientConnection::send_frame(ByteChain frame) {
  if (presented_credential_ != files_.get_credential()) {
    presented_credential_ = files_.get_credential();
    link_->send_frame(make_authentication_frame(*session_, *presented_credential_));
  }
  link_->send_frame(std::move(frame));
}

void ClientConnection::complete_call(const Frame& response) {
  report_frame(response.header.channel, MessageEvent::reply_received);
  if (response.header.kind == FrameKind::rejection) presented_credential_.reset();
  get_call_metrics(CallSide::client, response.header.method).reply_bytes += response.header.body_size;
  has_timed_out_call_ = false;
  const auto call = pending_.find(response.header.call_id);
  if (call == pending_.end()) return;  // It has timed out.
  if (response.header.kind == FrameKind::reply) {
    call->second.result.set_value(response.body);
  } else {
    // The copy keeps a stored Error::detail from holding on to the receive buffer.
    call->second.set_error(
        decode<Error>(response.body.view()).value_or(Error{ErrorCode::unknown, "malformed error response"}));
  }
  pending_.erase(call);
}

// Most pairs of nodes exchange a few messages once, as for a creation, and would hold memory and send keepalives for
// nothing. A path that is used again and again earns a timeout that outlasts its pauses.
Duration ClientConnection::get_idle_timeout() const {
  return std::clamp(2 * (last_use_time_ - first_use_time_), kMinIdleTimeout, kMaxIdleTimeout);
}

void ClientConnection::handle_deadline() {
  const Instant now = get_time();
  if (path_check_time_ <= now) {
    path_check_time_ = Instant::max();
    if (!pending_.empty() || has_timed_out_call_) {
      path_check_due_.notify_one();
      // The latest request has had no time for retransmissions yet.
      if (now < last_use_time_ + kPathCheckDelay) schedule_path_check(last_use_time_);
    }
  }
  Instant next_deadline = path_check_time_;
  boost::unordered::erase_if(pending_, [&](const auto& entry) {
    const PendingCall& call = entry.second;
    const Instant deadline = call.is_query && link_ != nullptr ? call.deadline + kOverdueQueryTimeout : call.deadline;
    if (deadline > now) {
      next_deadline = std::min(next_deadline, deadline);
      return false;
    }
    has_timed_out_call_ = true;
    call.set_error(
        {ErrorCode::timeout, fmt::format("node {} at {} did not answer in time", node_.name, node_.address)});
    return true;
  });
  std::erase_if(unsent_, [this](const UnsentCall& call) { return !pending_.contains(call.call_id); });
  if (setup_deadline_ <= now && now < progress_deadline_) {
    fail_calls({ErrorCode::timeout, kTimeoutMessage});
    setup_deadline_ = std::min(now + (is_connected_ ? kHandshakeTimeout : kConnectTimeout), progress_deadline_);
  }
  const Instant idle_deadline =
      std::max((pending_.empty() ? last_use_time_ : now) + get_idle_timeout(), progress_deadline_);
  if (setup_deadline_ <= now || idle_deadline <= now) {
    close_connection(kTimeoutMessage);  // An idle connection has no call to report this to.
  } else {
    timer_.set_deadline(std::max(std::min({next_deadline, setup_deadline_, idle_deadline}), now + kTimeoutResolution));
  }
}

void ClientConnection::fail_calls(const Error& cause) {
  Error error{ErrorCode::unknown, fmt::format("lost the connection to node {}: {}", node_.name, cause.message)};
  if (link_ == nullptr) {
    const bool is_denied = cause.code == ErrorCode::permission_denied;
    error = {is_denied ? cause.code : ErrorCode::unreachable, fmt::format("node {}: {}", node_.name, cause.message)};
    if (is_denied) error.detail = Bytes::copy_from(kHandshakeRefusalDetail);
    if (is_denied || cause.code == ErrorCode::unsupported) log_handshake_refusal(error);
  }
  for (const auto& [call_id, call] : std::exchange(pending_, {})) call.set_error(error);
  unsent_.clear();
  if (link_ == nullptr) std::exchange(setup_ended_, {}).set_value({});
}

void ClientConnection::end_connection(const Error& cause) {
  using enum ReconnectBackoff::Failure;
  if (attempt_time_)
    backoff_.record_failure(cause.code == ErrorCode::timeout ? timeout : refusal, *std::exchange(attempt_time_, {}));
  fail_calls(cause);
  is_closed_ = true;
  setup_ended_.set_value({});
  session_ = nullptr;
  link_ = nullptr;
  timer_.clear_deadline();
}

}  // namespace fhv
