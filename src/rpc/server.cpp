// Accepts connections, authenticates them and dispatches their requests.

#include <netinet/in.h>

#include "base/log.h"
#include "io/time_slice_queue.h"
#include "io/timeouts.h"
#include "rpc/call_metrics.h"
#include "rpc/echo.h"
#include "rpc/frame_link.h"
#include "rpc/outdated_callers.h"
#include "rpc/query_timeout.h"

namespace fhv {
namespace {

// Beyond this the oldest is closed, so stalled peers cannot lock others out. It exceeds three per node of a full fleet.
constexpr std::size_t kMaxUnauthenticatedCount = 4096;
// The hello follows TCP's handshake without a round trip, so only the client's own delay counts.
constexpr Duration kHelloTimeout = 15s;
constexpr Duration kRejectionLogInterval = 10s;

// A connection is not read while it exceeds one of these.
constexpr std::size_t kMaxRunningRequestCount = 16384;
constexpr std::size_t kMaxRunningRequestBytes = 128 * kMiB;
constexpr std::size_t kMaxUnsentReplyBytes = 64 * kMiB;
// After a request of this size, the pass ends, so that its next hop starts before the following request is read.
constexpr std::size_t kLargeRequestSize = 256 * kKiB;

// Lets priority queues in the host and in switches send tenants' packets first. Only the end that sends the data is
// marked: the requests and acknowledgements of the other must not queue behind its own host's transfers.
void mark_as_bulk_traffic(const Stream& socket) {
  constexpr int kTrafficClass = 0x20;  // DSCP CS1.
  constexpr int kPriority = 2;         // TC_PRIO_BULK. Setting IP_TOS resets it, so it comes last.
  ::setsockopt(socket.get_descriptor(), IPPROTO_IPV6, IPV6_TCLASS, &kTrafficClass, sizeof kTrafficClass);
  ::setsockopt(socket.get_descriptor(), IPPROTO_IP, IP_TOS, &kTrafficClass, sizeof kTrafficClass);
  ::setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_PRIORITY, &kPriority, sizeof kPriority);
}

class ServerConnection {
 public:
  ServerConnection(Session& session, DeadlineTimer& stall_timer, ClusterFiles& files, const Dispatcher& dispatcher,
                   TimeSliceQueue& queries)
      : session_(session),
        files_(files),
        dispatcher_(dispatcher),
        queries_(queries),
        direct_link_(std::in_place, session.get_stream(), &stall_timer) {}

  Task<Status> read_authentication() {
    const Result<Frame> frame = co_await read_frame(direct_link_->get_reader(), kMaxAuthenticationSize);
    if (!frame) co_return std::unexpected(frame.error());
    co_return authenticate_peer(*frame);
  }

  // Yields when the connection has ended and its handlers have finished. If the first request is on Channel::bulk, it
  // takes `socket`, which is that of the session.
  Task<> serve_requests(std::unique_ptr<Stream>& socket) {
    std::optional<OutdatedCallerEntry> outdated_caller;
    if (const Identity& identity = authentication_->identity; identity.feature_level < kFeatureLevel)
      outdated_caller.emplace(OutdatedCaller{identity.feature_level, identity.name, socket->get_peer_host()});
    for (bool has_request = false;;) {
      while (running_count_ >= kMaxRunningRequestCount || running_bytes_ > kMaxRunningRequestBytes) {
        co_await request_finished_.wait();
      }
      if (link_->get_backlog_size() > kMaxUnsentReplyBytes) co_await link_->wait_for_backlog(kMaxUnsentReplyBytes);
      Result<Frame> frame = co_await link_->receive_frame();
      if (!frame) break;
      if (frame->header.kind == FrameKind::request) {
        if (!std::exchange(has_request, true) && frame->header.channel == Channel::bulk) {
          switch_to_bulk_link(std::move(socket));
          if (link_ == nullptr) co_return;
        }
        const bool is_large = frame->body.size() >= kLargeRequestSize;
        start_request(std::move(*frame));
        if (is_large) co_await sleep_for(0s);
      } else if (frame->header.kind == FrameKind::authenticate) {
        std::ignore = authenticate_peer(*frame);  // The previous credential stays in force, as long as it is valid.
      } else {
        break;
      }
    }
    outdated_caller.reset();
    authentication_->identity.connection_closed.set_value({});
    is_closed_ = true;
    link_->shut_down();
    co_await handlers_.join();
  }

 private:
  // Precondition: nothing has been sent.
  void switch_to_bulk_link(std::unique_ptr<Stream> socket) {
    mark_as_bulk_traffic(*socket);
    Bytes read_ahead = direct_link_->get_reader().take_all_buffered();
    direct_link_.reset();
    bulk_link_ = create_bulk_link(std::move(socket), session_, std::move(read_ahead), dispatcher_.get_bulk_routes());
    link_ = bulk_link_.get();
  }

  Status authenticate_peer(const Frame& frame) {
    if (frame.header.kind != FrameKind::authenticate) {
      return make_error(ErrorCode::permission_denied, "the first frame is not an authentication");
    }
    if (authentication_) files_.refresh_files();
    Result<Authentication> authentication = verify_authentication(session_, *files_.get_credential(), frame.body);
    if (!authentication) return std::unexpected(std::move(authentication.error()));
    if (authentication_ && !authentication_->identity.connection_closed.is_ready())
      authentication->identity.connection_closed = authentication_->identity.connection_closed;
    authentication_ = std::make_shared<const Authentication>(std::move(*authentication));
    checked_credential_.reset();
    return {};
  }

  void start_request(Frame request) {
    report_frame(request.header.channel, MessageEvent::request_received);
    if (request.header.method == kWakeupMethod) return;
    const CallMetrics& metrics = get_call_metrics(CallSide::server, request.header.method);
    ++metrics.call_count;
    metrics.request_bytes += request.header.body_size;
    files_.refresh_files_if_due(get_time());
    if (checked_credential_ != files_.get_credential() || checked_revocations_ != dispatcher_.revoked_names) {
      if (const Status status =
              check_validity(*authentication_, *files_.get_credential(), dispatcher_.revoked_names.get());
          !status) {
        authentication_->identity.connection_closed.set_value({});
        link_->allow_bulk_routes(false);
        return send_response(request.header, FrameKind::rejection, encode_chain(status.error()));
      }
      checked_credential_ = files_.get_credential();
      link_->allow_bulk_routes(authentication_->identity.role == Identity::Role::administrator);
      checked_revocations_ = dispatcher_.revoked_names;
    }
    handlers_.spawn(run_request(std::move(request), authentication_));
  }

  Task<> run_request(Frame request, std::shared_ptr<const Authentication> authentication) {
    ++running_count_;
    running_bytes_ += request.header.body_size;
    Task<Result<ByteChain>> handler =
        get_query_timeout(request.header.call_id) > 0s
            ? dispatch_query(request.header, std::move(request.body), authentication->identity)
            : dispatcher_.dispatch(request.header.method, std::move(request.body), authentication->identity);
    Result<ByteChain> reply = co_await handler;
    if (const std::size_t size = reply ? get_total_size(*reply) : 0; size > kMaxFrameBodySize) {
      reply = make_error(ErrorCode::io_error, "reply of {} bytes exceeds the limit of {}", size, kMaxFrameBodySize);
    }
    if (reply) {
      send_response(request.header, FrameKind::reply, std::move(*reply));
    } else {
      send_response(request.header, FrameKind::error, encode_chain(reply.error()));
    }
    --running_count_;
    running_bytes_ -= request.header.body_size;
    request_finished_.notify_one();
  }

  Task<Result<ByteChain>> dispatch_query(FrameHeader header, Bytes body, const Identity& identity) {
    const Instant deadline = get_time() + get_query_timeout(header.call_id);
    co_await queries_.wait_for_slice();
    if (!is_closed_ && get_time() < deadline)
      co_return co_await dispatcher_.dispatch(header.method, std::move(body), identity);
    count_dropped_query(CallSide::server);
    co_return make_error(ErrorCode::timeout, "the query expired in the node's queue");
  }

  void send_response(const FrameHeader& request, FrameKind kind, ByteChain body) {
    report_frame(request.channel, MessageEvent::reply_sent);
    const CallMetrics& metrics = get_call_metrics(CallSide::server, request.method);
    metrics.reply_bytes += static_cast<std::int64_t>(get_total_size(body));
    if (kind != FrameKind::reply) ++metrics.failure_count;
    link_->send_frame(
        make_frame({.kind = kind, .channel = request.channel, .method = request.method, .call_id = request.call_id},
                   std::move(body)));
  }

  Session& session_;
  ClusterFiles& files_;
  const Dispatcher& dispatcher_;
  TimeSliceQueue& queries_;
  std::optional<DirectLink> direct_link_;
  std::unique_ptr<FrameLink> bulk_link_;
  FrameLink* link_ = &*direct_link_;  // Whichever of the two exists.
  std::shared_ptr<const Authentication> authentication_;
  std::shared_ptr<const Credential> checked_credential_;  // The server's, when authentication_ was last found valid.
  std::shared_ptr<const std::set<std::string>> checked_revocations_;
  bool is_closed_ = false;
  std::size_t running_count_ = 0;
  std::size_t running_bytes_ = 0;
  Signal request_finished_;
  TaskScope handlers_;
};

class SocketServer final : public RpcServer {
 public:
  SocketServer(ClusterFiles files, std::unique_ptr<Listener> listener, const Dispatcher& dispatcher)
      : files_(std::move(files)), listener_(std::move(listener)), dispatcher_(dispatcher) {
    scope_.spawn(accept_connections());
  }

  std::string get_address() const override { return listener_->get_address(); }

 private:
  // An element of unauthenticated_. It unlinks itself on destruction.
  struct UnauthenticatedPeer : boost::intrusive::list_base_hook<Waiter::AutoUnlink> {
    Stream* socket = nullptr;
  };

  // Excess connections wait in the kernel's queue, where their authentication timeout has not started.
  Task<> accept_connections() {
    TimeSliceQueue handshakes;
    while (true) {
      scope_.spawn(serve_connection(co_await listener_->accept_stream()));
      co_await handshakes.wait_for_slice();
    }
  }

  Task<> serve_connection(std::unique_ptr<Stream> socket) {
    ++accepted_count_;
    set_tcp_timeouts(*socket, CallSide::server);
    DeadlineTimer timer([&socket] { socket->shut_down(); });
    timer.set_timeout(kHelloTimeout);
    UnauthenticatedPeer peer{.socket = socket.get()};
    add_unauthenticated(peer);
    const Result<ClientHello> hello = co_await read_client_hello(*socket);
    timer.set_timeout(kAuthenticationTimeout);
    Result<Session> session =
        hello ? co_await start_server_session(*socket, *hello, files_) : std::unexpected(hello.error());
    std::optional<ServerConnection> connection;
    const Status status =
        session ? co_await connection.emplace(*session, timer, files_, dispatcher_, queries_).read_authentication()
                : std::unexpected(session.error());
    remove_unauthenticated(peer);
    if (!status) co_return report_rejection(*socket, status.error());
    timer.clear_deadline();
    ++connection_count_;
    co_await connection->serve_requests(socket);
    --connection_count_;
  }

  void add_unauthenticated(UnauthenticatedPeer& peer) {
    unauthenticated_.push_back(peer);
    if (++unauthenticated_count_ <= kMaxUnauthenticatedCount) return;
    unauthenticated_.front().socket->shut_down();
    remove_unauthenticated(unauthenticated_.front());
  }

  void remove_unauthenticated(UnauthenticatedPeer& peer) {
    if (peer.is_linked()) --unauthenticated_count_;
    peer.unlink();
  }

  void report_rejection(const Stream& socket, const Error& error) {
    if (error.code == ErrorCode::io_error) return;  // A port check, or a client that gave up.
    ++rejection_count_;
    if (get_time() < next_rejection_log_time_) return;
    next_rejection_log_time_ = get_time() + kRejectionLogInterval;
    log_message(LogLevel::warning, "rejected a connection from '{}': {}", socket.get_peer_host(), error.message);
  }

  ClusterFiles files_;
  std::unique_ptr<Listener> listener_;
  const Dispatcher& dispatcher_;
  EchoServer echo_server_{listener_->get_address(), files_,
                          [this](NodeId sender) { dispatcher_.handle_saturation_notice(sender); }};
  boost::intrusive::list<UnauthenticatedPeer, boost::intrusive::constant_time_size<false>> unauthenticated_;
  std::size_t unauthenticated_count_ = 0;
  Instant next_rejection_log_time_;
  Metric& connection_count_ =
      get_metric(MetricType::gauge, "fhv_rpc_connections", "Authenticated incoming connections");
  Metric& accepted_count_ =
      get_metric(MetricType::counter, "fhv_rpc_accepted_connections_total", "Incoming connections");
  Metric& rejection_count_ = get_metric(MetricType::counter, "fhv_rpc_rejected_connections_total",
                                        "Incoming connections refused for their protocol or credential");
  TimeSliceQueue queries_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<RpcServer>> start_rpc_server(const std::filesystem::path& cluster_directory,
                                                    const std::string& address, const Dispatcher& dispatcher) {
  Result<ClusterFiles> files = ClusterFiles::load(cluster_directory, ClusterFiles::Use::server);
  if (!files) return std::unexpected(std::move(files.error()));
  Result<std::unique_ptr<Listener>> listener = open_listener(address);
  if (!listener) return std::unexpected(std::move(listener.error()));
  return std::make_unique<SocketServer>(std::move(*files), std::move(*listener), dispatcher);
}

}  // namespace fhv
