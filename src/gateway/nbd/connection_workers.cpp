#include "gateway/nbd/connection_workers.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <atomic>
#include <mutex>

#include "base/log.h"
#include "fleet/volumes.h"
#include "io/event_loop.h"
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

}  // namespace

// Serves connections on one thread. The accepting thread uses only get_connection_count and submit_connection.
class ConnectionWorkers::Worker {
 public:
  std::size_t get_connection_count() const { return connection_count_; }

  void submit_connection(UniqueDescriptor socket, ConnectionHandler handler) {
    const std::lock_guard lock(mutex_);
    if (loop_ == nullptr) return;
    ++connection_count_;
    loop_->post([this, socket = std::move(socket), handler = std::move(handler)]() mutable {
      accepted_.emplace_back(std::move(socket), std::move(handler));
      socket_accepted_.notify_all();
    });
  }

  Task<Status> serve_connections(const WorkerOptions& options) {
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
      for (auto& [socket, handler] : std::exchange(accepted_, {})) {
        connections.spawn(serve_socket(context, adopt_socket(std::move(socket)), std::move(handler)));
      }
    }
  }

 private:
  void set_loop(EventLoop* loop) {
    const std::lock_guard lock(mutex_);
    loop_ = loop;
  }

  Task<> serve_socket(SessionContext& context, std::unique_ptr<Stream> stream, ConnectionHandler handler) {
    co_await handler(context, *stream);
    --connection_count_;
  }

  std::mutex mutex_;
  EventLoop* loop_ = nullptr;  // Guarded by mutex_; null once the thread stops.
  std::atomic<std::size_t> connection_count_ = 0;
  std::vector<std::pair<UniqueDescriptor, ConnectionHandler>> accepted_;
  Signal socket_accepted_;
};

ConnectionWorkers::ConnectionWorkers(const WorkerOptions& options) : options_(options) {
  while (workers_.size() < options.thread_count) workers_.push_back(std::make_unique<Worker>());
}

ConnectionWorkers::~ConnectionWorkers() = default;

Status ConnectionWorkers::run_with_listener(const std::function<Task<Status>()>& listen) {
  return run_on_threads(workers_.size() + 1, [&](std::size_t thread_index) {
    return thread_index < workers_.size() ? workers_[thread_index]->serve_connections(options_) : listen();
  });
}

void ConnectionWorkers::submit_connection(const Stream& stream, ConnectionHandler handler) {
  std::size_t connection_count = 0;
  for (const auto& worker : workers_) connection_count += worker->get_connection_count();
  if (connection_count >= options_.max_connection_count) {
    log_message(LogLevel::warning, "refusing a connection: --max-connections is {}", options_.max_connection_count);
  } else if (UniqueDescriptor socket(::fcntl(stream.get_descriptor(), F_DUPFD_CLOEXEC, 0)); socket) {
    // A host that loses power sends no FIN, and its connections must not count against the limit forever.
    const int is_enabled = 1;
    ::setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof is_enabled);
    Worker& worker = **std::ranges::min_element(workers_, {}, &Worker::get_connection_count);
    worker.submit_connection(std::move(socket), std::move(handler));
  } else {
    log_message(LogLevel::warning, "{}", make_system_error(errno, "duplicate a socket").error().message);
  }
}

}  // namespace fhv::nbd
