#pragma once

#include <filesystem>

#include "gateway/nbd/session.h"
#include "http/server.h"
#include "volume/file/export_rules.h"

namespace fhv::nbd {

struct ServerOptions {
  std::filesystem::path cluster_directory;
  std::string address;
  std::function<Result<std::unique_ptr<HttpServer>>()> start_metrics_server;  // Called on the listening thread.
  std::vector<file::ExportRule> allowed_networks;  // Root and the gateway's user need none on loopback.
  ExportOptions exports;
  ClientOptions client;
  std::size_t thread_count = 1;
  std::size_t max_connection_count = 0;  // Further connections are closed at once.
};

// Serves NBD until SIGINT or SIGTERM, and calls `report_address` once it listens. Each connection is served by the
// thread that has the fewest. Precondition: block_termination_signals has run.
Status run_server(const ServerOptions& options, const std::function<void(const std::string&)>& report_address);

}  // namespace fhv::nbd
