#include "gateway/nbd/server.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <deque>
#include <mutex>

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "fleet/volumes.h"
#include "http/server.h"
#include "io/event_loop.h"
#include "io/peer_user.h"
#include "io/socket_address.h"
#include "io/threads.h"
#include "rpc/cluster.h"

namespace fhv::nbd {
namespace {

Task<Result<std::vector<std::string>>> list_block_volumes(Transport& transport) {
  const Result<std::vector<Configuration>> volumes = co_await list_volumes(transport);
  if (!volumes) co_return std::unexpected(volumes.error());
  std::vector<std::string> names;
  for (const Configuration& volume : *volumes) {
    if (volume.properties.kind == VolumeKind::block) names.push_back(volume.properties.name);
  }
  co_return names;
}

// Serves connections on one thread. The accepting thread uses only get_connection_count and submit_connection.
class Worker {
 public:
  std::size_t get_connection_count() const { return connection_count_; }

  void submit_connection(UniqueDescriptor socket) {
    const std::lock_guard lock(mutex_);
    if (loop_ == nullptr) return;
    ++connection_count_;
    loop_->post([this, socket = std::move(socket)]() mutable {
      accepted_.push_back(std::move(socket));
      socket_accepted_.notify_all();
    });
  }

  Task<Status> serve_connections(const ServerOptions& options) {
    const Result<std::unique_ptr<Transport>> transport = open_transport(options.cluster_directory);
    if (!transport) co_return std::unexpected(transport.error());
    const std::unique_ptr<Client> client = create_gateway_client(**transport, options.client);
    SessionContext context{options.exports, *client, [&transport] { return list_block_volumes(**transport); }};
    const auto clear_loop = [](Worker* worker) { worker->set_loop(nullptr); };
    const std::unique_ptr<Worker, decltype(clear_loop)> guard(this);
    set_loop(&EventLoop::get_current());
    TaskScope connections;
    while (true) {
      co_await socket_accepted_.wait();
      for (UniqueDescriptor& socket : std::exchange(accepted_, {})) {
        connections.spawn(serve_socket(context, adopt_socket(std::move(socket))));
      }
    }
  }

 private:
  void set_loop(EventLoop* loop) {
    const std::lock_guard lock(mutex_);
    loop_ = loop;
  }

  Task<> serve_socket(SessionContext& context, std::unique_ptr<Stream> stream) {
    static Metric& open_count = get_metric(MetricType::gauge, "fhv_nbd_connections", "Open NBD connections.");
    ++open_count;
    co_await serve_connection(context, *stream);
    --open_count;
    --connection_count_;
  }

  std::mutex mutex_;
  EventLoop* loop_ = nullptr;  // Guarded by mutex_; null once the thread stops.
  std::atomic<std::size_t> connection_count_ = 0;
  std::vector<UniqueDescriptor> accepted_;
  Signal socket_accepted_;
};

// The mode of a Unix socket restricts its peers. On loopback, root and the gateway's user can read its credential
// anyway.
Status check_peer_allowed(const ServerOptions& options, const Stream& stream) {
  const std::string host = stream.get_peer_host();
  const std::string address = file::parse_export_address(host).value_or("");
  const auto has_address = [&](const file::ExportRule& network) { return file::matches_address(network, address); };
  if (std::ranges::any_of(options.allowed_networks, has_address)) return {};
  if (!is_peer_local(stream)) return make_error(ErrorCode::permission_denied, "it is not local");
  if (host.empty()) return {};
  FHV_TRY_VALUE(return, user, find_peer_user(stream));
  if (user == 0 || user == ::geteuid()) return {};
  return make_error(ErrorCode::permission_denied, "uid {} is neither root nor the gateway's user", user);
}

void dispatch_connection(const ServerOptions& options, std::deque<Worker>& workers, const Stream& stream) {
  std::size_t connection_count = 0;
  for (const Worker& worker : workers) connection_count += worker.get_connection_count();
  if (const Status allowed = check_peer_allowed(options, stream); !allowed) {
    log_message(LogLevel::warning, "refusing NBD connection from {}: not in --allow, and {}", stream.get_peer_host(),
                allowed.error().message);
  } else if (connection_count >= options.max_connection_count) {
    log_message(LogLevel::warning, "refusing NBD connection: --max-connections is {}", options.max_connection_count);
  } else if (UniqueDescriptor socket(::fcntl(stream.get_descriptor(), F_DUPFD_CLOEXEC, 0)); socket) {
    // A host that loses power sends no FIN, and its connections must not count against the limit forever.
    const int is_enabled = 1;
    ::setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof is_enabled);
    std::ranges::min_element(workers, {}, &Worker::get_connection_count)->submit_connection(std::move(socket));
  } else {
    log_message(LogLevel::warning, "{}", make_system_error(errno, "duplicate an NBD socket").error().message);
  }
}

Task<Status> accept_connections(const ServerOptions& options, std::deque<Worker>& workers,
                                const std::function<void(const std::string&)>& report_address) {
  const Result<std::vector<SocketAddress>> addresses = resolve_address(options.address, true);
  if (!addresses) co_return std::unexpected(addresses.error());
  if (!std::ranges::all_of(*addresses, &SocketAddress::is_local) && options.allowed_networks.empty()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "--listen {} is not a loopback address and NBD has no authentication, so --allow is required",
                         options.address);
  }
  const Result<std::unique_ptr<Listener>> listener = open_listener(options.address);
  if (!listener) co_return std::unexpected(listener.error());
  const Result<std::unique_ptr<HttpServer>> metrics_server = options.start_metrics_server();
  if (!metrics_server) co_return std::unexpected(metrics_server.error());
  report_address((*listener)->get_address());
  while (true) dispatch_connection(options, workers, *co_await (*listener)->accept_stream());
}

}  // namespace

Status run_server(const ServerOptions& options, const std::function<void(const std::string&)>& report_address) {
  std::deque<Worker> workers(options.thread_count);
  return run_on_threads(workers.size() + 1, [&](std::size_t thread_index) {
    return thread_index < workers.size() ? workers[thread_index].serve_connections(options)
                                         : accept_connections(options, workers, report_address);
  });
}

}  // namespace fhv::nbd
