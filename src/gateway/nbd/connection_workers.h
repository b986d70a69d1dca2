#pragma once

#include <filesystem>

#include "gateway/nbd/session.h"

namespace fhv::nbd {

struct WorkerOptions {
  std::filesystem::path cluster_directory;
  ExportOptions exports;
  ClientOptions client;
  std::size_t thread_count = 1;
  std::size_t max_connection_count = 0;  // Further connections are closed at once.
};

using ConnectionHandler = std::function<Task<>(SessionContext&, Stream&)>;

// The threads that serve a disk gateway's connections, each with its own client of the cluster.
class ConnectionWorkers {
 public:
  // `options` must outlive this.
  explicit ConnectionWorkers(const WorkerOptions& options);
  ~ConnectionWorkers();

  // Runs the workers, and `listen` on a further thread, until SIGINT or SIGTERM or the end of that task.
  // Precondition: block_termination_signals has run.
  Status run_with_listener(const std::function<Task<Status>()>& listen);
  // For the listening thread. Passes a duplicate of the socket to the worker that has the fewest connections.
  void submit_connection(const Stream& stream, ConnectionHandler handler);

 private:
  class Worker;

  const WorkerOptions& options_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace fhv::nbd
