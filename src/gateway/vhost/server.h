#pragma once

#include "gateway/nbd/connection_workers.h"
#include "http/server.h"

namespace fhv::vhost {

struct ServerOptions {
  nbd::WorkerOptions workers;
  // With an `export_name`, the socket. Otherwise a directory, in which each file NAME.export has the socket NAME.sock.
  // The file contains the export's name, or is empty for NAME.
  std::filesystem::path path;
  std::string export_name;
  std::function<Result<std::unique_ptr<HttpServer>>()> start_metrics_server;  // Called on the listening thread.
};

// Serves vhost-user-blk until SIGINT or SIGTERM, and calls `report_start` once it listens. Precondition:
// block_termination_signals has run.
Status run_server(const ServerOptions& options, const std::function<void()>& report_start);

}  // namespace fhv::vhost
